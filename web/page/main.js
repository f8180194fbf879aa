// Fetches the picture each second, hands it to the map and the panel, and says when it is stale.
import { summary } from './cluster_view.js';
import { CoverageLayer } from './coverage.js';
import { byId, pointLinksAt, refresh, searchWith } from './dom.js';
import { askForLogin } from './login.js';
import { LiveMap } from './map.js';
import { Panel } from './panel.js';
import { fetchPast, folderOf, offerTimes, showPastBanner, wantedMs } from './past_view.js';
import { LoginNeeded, Source } from './source.js';
import { attacksByStation, blindAreasOf, showBanner } from './verdict_view.js';
import { span } from './words.js';

const POLL_MS = 1000;
const STALE_MS = 3000;

const source = new Source();
const map = new LiveMap(byId('map'));
const panel = new Panel(source, map);
const coverage = new CoverageLayer(source, map);

/** @type {Network | null} */
let network = null;
/** @type {Overview | null} */
let overview = null;
/** @type {Picture | null} */
let picture = null;
// By this page's own steady clock, so that no wall clock need be right.
let pictureAt = performance.now();
let answeredAt = performance.now();
/** @type {Cluster | null} */
let present = null;
let isPast = false;
let wake = () => {};

/** @param {Network} places @param {Picture} fresh Of that network. @returns {Ground} */
function groundOf(places, { health, time_ms }) {
  const attacks = attacksByStation(overview?.cluster.verdict ?? null);
  return {
    time_ms,
    stations: new Map(health.stations.map((it, i) =>
      [it.id, { ...places.stations[i], ...it, attack: attacks.get(it.id) }])),
    beacons: health.beacons.map((it, i) => ({ ...places.beacons[i], ...it })),
  };
}

/** @param {Picture} fresh @param {number} takenAt @param {string} folder */
async function takePicture(fresh, takenAt, folder) {
  if (network?.key !== fresh.health.network_key) {
    network = await source.get(`${folder}network`);
    if (network?.key !== fresh.health.network_key) {
      return;
    }
    map.showNetwork(network);
  }
  map.showPicture(fresh, groundOf(network, fresh));
  picture = fresh;
  pictureAt = takenAt;
}

async function poll() {
  const answer = await source.overview();
  if (!answer) {
    return;
  }
  pointLinksAt(source.origin);
  present = answer.overview.cluster;
  answeredAt = performance.now();
  const past = wantedMs() > 0 ? await fetchPast(source, answer.overview, overview) : null;
  if (wantedMs() > 0 && !past) {
    pictureAt = isPast ? answeredAt : pictureAt;
    return;
  }
  if (isPast || past) {
    const stepMs = (past?.picture?.time_ms ?? 0) - (picture?.time_ms ?? 0);
    map.scene.tracks = stepMs >= 0 && stepMs <= POLL_MS ? map.scene.tracks : new Map();
    picture = null;
  }
  isPast = past !== null;
  overview = past ?? answer.overview;
  const { cluster, picture: offered } = overview;
  if (offered && (!picture || answer.askedAt - offered.age_ms > pictureAt)) {
    await takePicture(offered, answer.askedAt - offered.age_ms, folderOf(overview));
  }
  if (!picture && map.scene.ground.stations.size > 0) {
    map.showNothing();
    pictureAt = -Infinity;
  }
  map.scene.blindAreas = blindAreasOf(cluster.verdict);
  map.scene.struckAreas = cluster.verdict?.interference.map((it) => it.area) ?? [];
  const unrecorded = Boolean(overview.recorded?.why_empty);
  panel.show({ cluster, picture, folder: folderOf(overview), unrecorded });
  applyLayers();
  showFreshness();
}

function showFreshness() {
  const ageMs = performance.now() - pictureAt;
  const reached = performance.now() - answeredAt < STALE_MS;
  const cause = reached ? 'No node in reach is publishing.' : 'No node answers.';
  const banner = byId('stale');
  banner.hidden = ageMs < STALE_MS;
  banner.textContent =
    picture ? `STALE: this picture is ${span(ageMs)} old. ${cause}` : `No picture. ${cause}`;
  const verdict = reached ? overview?.cluster.verdict ?? null : null;
  const word = banner.hidden ? (isPast && 'PAST') || verdict?.fitness.toUpperCase() : 'STALE';
  document.title = word && word !== 'FIT' ? `${word} · wam` : 'wam';
  showBanner(verdict);
  showPastBanner(overview, reached ? present : null);
  document.body.classList.toggle('stale', !banner.hidden);
  document.body.classList.toggle('unreached', !reached);
  if (overview) {
    refresh(byId('summary'), summary(overview, picture, reached));
  }
}

function applyLayers() {
  const wanted = new FormData(/** @type {HTMLFormElement} */ (byId('layers')));
  map.scene.layers =
    { labels: wanted.has('labels'), trails: wanted.has('trails'), links: wanted.has('links') };
  map.redraw();
  byId('recorded-legend').hidden = !picture?.only_reports;
  byId('no-past-coverage').hidden = !isPast || !wanted.get('coverage');
  coverage.show(isPast ? '' : String(wanted.get('coverage') ?? ''), picture?.coverage_key ?? '');
}

const coverageChoice = /** @type {HTMLSelectElement} */ (document.querySelector('[name=coverage]'));
coverageChoice.value = new URLSearchParams(location.search).get('coverage') ?? '';
coverageChoice.value ||= '';
byId('layers').addEventListener('change', () => {
  const search = searchWith({ coverage: coverageChoice.value || null });
  history.replaceState(null, '', `${location.pathname}${search}${location.hash}`);
  applyLayers();
});
// A plain click stays on this page, which has the login.
addEventListener('click', (event) => {
  const to = event.target instanceof Element && event.target.closest('a');
  if (to && !event.defaultPrevented && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    if (to.search === location.search) {
      location.hash = to.hash;
    } else {
      history.pushState(null, '', `/${to.search}${to.hash}`);
      showFreshness();
      wake();
    }
  }
});
offerTimes(() => wake());
setInterval(showFreshness, POLL_MS / 4);

for (;;) {
  const rested = new Promise((resolve) => {
    wake = () => resolve(null);
    setTimeout(wake, POLL_MS);
  });
  try {
    await poll();
  } catch (error) {
    if (error instanceof LoginNeeded) {
      source.logIn(...await askForLogin());
      answeredAt = performance.now();
      pictureAt = picture ? pictureAt : answeredAt;
      showFreshness();
    } else {
      reportError(error);
    }
  }
  await rested;
}
