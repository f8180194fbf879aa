// The side panel. The address's fragment says what it shows: #stations, or #aircraft/4CA1B2.
import { aircraftList, aircraftView } from './aircraft_view.js';
import { clusterView } from './cluster_view.js';
import { byId, element, refresh, sentence } from './dom.js';
import { beaconList, stationList, stationView } from './station_view.js';
import { SteadyRows } from './steady_rows.js';
import { verdictView } from './verdict_view.js';

/**
 * `folder` is empty unless the picture comes from the recording.
 * @typedef {{cluster: Cluster, picture: Picture | null, folder: string, unrecorded: boolean}} Known
 */
/**
 * @typedef {object} View
 * @property {Node[]} content
 * @property {import('./draw.js').Scene['chosen']} [chosen]
 * @property {{lat: number, lon: number} | null} [place]
 */

function route() {
  // A mail program may have escaped the ~ of a Mode A/C target, or changed the case.
  const [tab, key = ''] = location.hash.slice(1).replace(/%7e/gi, '~').toLowerCase().split('/');
  return { tab: ['stations', 'beacons', 'cluster'].includes(tab) ? tab : 'aircraft', key };
}

export class Panel {
  #search = /** @type {HTMLInputElement} */ (byId('search'));
  #source;
  #map;
  /** @type {Known | undefined} */
  #known;
  #tab = route().tab;
  #turn = 0;
  #mayMoveMap = true;
  #rows = new SteadyRows(byId('panel'));

  /** @param {import('./source.js').Source} source @param {import('./map.js').LiveMap} map */
  constructor(source, map) {
    this.#source = source;
    this.#map = map;
    addEventListener('hashchange', () => {
      byId('panel').scrollTop = 0;
      // What comes from a list or a link has to be found on the map. What is picked on it has not.
      this.#mayMoveMap = location.hash !== map.takePick();
      this.#render();
    });
    this.#search.addEventListener('keydown', (event) => {
      if (event.key === 'Enter') {
        this.#openSoleResult();
      }
    });
    document.querySelector('nav')?.addEventListener('click', () => {
      this.#search.value = '';
    });
    this.#search.addEventListener('input', () => {
      location.hash = route().tab;
      this.#render();
    });
  }

  /** @param {Known} known */
  show(known) {
    this.#known = known;
    this.#render();
  }

  async #openSoleResult() {
    const view = this.#known && await this.#view(route().tab, '', this.#known);
    const links = element('div', {}, ...view?.content ?? []).querySelectorAll('a');
    if (links.length === 1) {
      location.hash = links[0].hash;
    }
  }

  async #render() {
    const { tab, key } = route();
    for (const link of document.querySelectorAll('nav a')) {
      link.setAttribute('aria-current', String(link.getAttribute('href')?.endsWith(`#${tab}`)));
    }
    if (tab !== this.#tab) {
      [this.#tab, this.#search.value] = [tab, ''];
    }
    this.#search.hidden = tab === 'cluster';
    this.#search.placeholder = tab === 'aircraft' ? 'Address, callsign or squawk' : 'Id or name';
    const turn = ++this.#turn;
    const view = this.#known && await this.#view(tab, key, this.#known);
    if (!view || turn !== this.#turn) {
      return;
    }
    const kind = tab === 'cluster' ? '' : 'of-picture';
    const focused = document.querySelector('#panel a:focus')?.getAttribute('href');
    refresh(byId('panel'), [element('div', { class: kind }, ...view.content)]);
    [...byId('panel').querySelectorAll('a')].find((it) => it.getAttribute('href') === focused)
      ?.focus({ preventScroll: true });
    this.#map.scene.chosen = view.chosen ?? {};
    if (view.place && this.#mayMoveMap) {
      this.#map.goTo(view.place);
      this.#mayMoveMap = false;
    }
    this.#map.redraw();
  }

  /** @param {string} tab @param {string} key @param {Known} known @returns {Promise<View>} */
  async #view(tab, key, { cluster, picture, folder, unrecorded }) {
    if (unrecorded) {
      return { content:
        cluster.verdict ? verdictView(cluster) : [sentence('Nothing is recorded of that time.')] };
    }
    if (tab === 'cluster') {
      const hasNodes = !folder || picture?.figures;
      return { content: hasNodes ? clusterView(cluster, picture) : verdictView(cluster) };
    }
    const query = this.#search.value.trim();
    if (picture && tab === 'beacons') {
      return { content: beaconList(this.#map.scene.ground, query) };
    }
    const view = picture && await (tab === 'stations'
      ? this.#stations(key, query)
      : this.#aircraft(key, query, picture, cluster.verdict, folder));
    const why = this.#source.answers ? 'knows nothing of it' : 'did not answer';
    return view ?? { content: [sentence(`This node ${why}.`)] };
  }

  /**
   * @param {string} key @param {string} query
   * @returns {Promise<View | undefined>}
   */
  async #stations(key, query) {
    const { ground } = this.#map.scene;
    if (!key) {
      return { content: stationList(ground, query,
        (rows) => this.#rows.arrange(`stations/${query}`, rows, (it) => it.id)) };
    }
    const station = ground.stations.get(Number(key));
    /** @type {StationSample[] | null} */
    const samples = station?.since_ms ? await this.#source.get(`history/${station.id}`) : null;
    return station && {
      content: stationView(station, samples?.filter((it) => it.time_ms <= ground.time_ms) ?? [],
        ground),
      chosen: { station: station.id },
      place: station,
    };
  }

  /**
   * @param {string} key @param {string} query @param {Picture} picture
   * @param {Verdict | null} verdict @param {string} folder @returns {Promise<View | null>}
   */
  async #aircraft(key, query, picture, verdict, folder) {
    if (!key) {
      // An address cannot carry dots alone, and no name has any.
      /** @type {Found | null} */
      const found = query.includes('.')
        ? { total: 0, aircraft: [] }
        : await this.#source.get(`${folder}search/${encodeURIComponent(query)}`);
      if (!found) {
        return null;
      }
      const aircraft = this.#rows.arrange(`aircraft/${query}`, found.aircraft, (it) => it.name);
      return { content: aircraftList({ ...found, aircraft }, query, picture, verdict) };
    }
    /** @type {AircraftDetail | null} */
    const aircraft = await this.#source.get(`${folder}aircraft/${encodeURIComponent(key)}`);
    return aircraft && {
      content: aircraftView(aircraft, this.#map.scene.ground, picture),
      chosen: { aircraft: aircraft.name, behind: aircraft.report?.stations, at: aircraft.report },
      place: aircraft.report,
    };
  }
}
