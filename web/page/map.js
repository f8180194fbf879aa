// The live map. Leaflet pans, zooms and draws what stands still; one canvas above it has the rest.
import { drawScene } from './draw.js';
import { landAround } from './land.js';
import { colour, Pen } from './pen.js';
import { advanceTracks } from './tracks.js';

const REACH_PX = 14;
const CLOSE_ZOOM = 9.5;

export class LiveMap {
  #canvas = L.DomUtil.create('canvas', 'sky');
  #airports = L.layerGroup();
  /** @type {number | undefined} */
  #centreLon;
  #frameAsked = false;
  #picked = '';

  /** @type {import('./draw.js').Scene} */
  scene = {
    tracks: new Map(),
    ground: { time_ms: 0, stations: new Map(), beacons: [] },
    airports: [],
    blindAreas: [],
    struckAreas: [],
    pointOf: (place) => this.#project(place.lat, place.lon),
    chosen: {},
    layers: { labels: true, trails: true, links: false },
  };

  /** @param {HTMLElement} container */
  constructor(container) {
    this.leaflet = L.map(container, {
      preferCanvas: true, zoomAnimation: false, zoomSnap: 0.25, minZoom: 3, maxZoom: 18,
    }).setView([0, 0], 3);
    this.leaflet.attributionControl.setPrefix('Leaflet');
    L.control.scale({ position: 'bottomright', imperial: false }).addTo(this.leaflet);
    container.append(this.#canvas);
    this.#airports.addTo(this.leaflet);
    // The banner of the verdict comes and goes.
    new ResizeObserver(() => this.leaflet.invalidateSize({ pan: false })).observe(container);
    this.leaflet.on('move zoom resize', () => this.redraw());
    this.leaflet.on('click', (/** @type {L.LeafletMouseEvent} */ event) => {
      const picked = this.#nearest(event.latlng) ?? location.hash.split('/')[0];
      this.#picked = picked === location.hash ? '' : picked;
      location.hash = picked;
    });
  }

  /** The address that a click on the map has just opened, once. */
  takePick() {
    const picked = this.#picked;
    this.#picked = '';
    return picked;
  }

  /**
   * Keeps a network that spans longitude 180 in one piece.
   * @param {number} lat @param {number} lon
   */
  latLng(lat, lon) {
    return L.latLng(lat, lon - 360 * Math.round((lon - (this.#centreLon ?? lon)) / 360));
  }

  /** @param {number} lat @param {number} lon */
  #project(lat, lon) {
    return this.leaflet.project(this.latLng(lat, lon), 0);
  }

  /** @param {Network} network */
  showNetwork({ stations, airports }) {
    if (this.#centreLon === undefined && stations.length > 0) {
      this.#centreLon = stations[0].lon;
      const bounds = L.latLngBounds(stations.map(({ lat, lon }) => this.latLng(lat, lon)));
      this.leaflet.fitBounds(bounds.pad(0.02), { animate: false });
      landAround(bounds).then((land) => land.addTo(this.leaflet).bringToBack());
    }
    this.scene.airports = airports;
    this.#airports.clearLayers();
    for (const { lat, lon, radius_km: radiusKm } of airports) {
      L.circle(this.latLng(lat, lon), {
        radius: radiusKm * 1000, color: colour('dim'), opacity: 0.7, weight: 1, dashArray: '3 4',
        fill: false, interactive: false,
      }).addTo(this.#airports);
    }
  }

  /** @param {Picture} picture @param {Ground} ground */
  showPicture(picture, ground) {
    this.scene.ground = ground;
    this.scene.tracks =
      advanceTracks(this.scene.tracks, picture, (lat, lon) => this.#project(lat, lon));
    this.redraw();
  }

  showNothing() {
    this.scene.ground = { time_ms: 0, stations: new Map(), beacons: [] };
    this.scene.tracks = new Map();
    this.redraw();
  }

  /** @param {{lat: number, lon: number}} place */
  goTo({ lat, lon }) {
    const zoom = Math.max(this.leaflet.getZoom(), CLOSE_ZOOM);
    this.leaflet.setView(this.latLng(lat, lon), zoom, { animate: false });
  }

  redraw() {
    if (!this.#frameAsked) {
      this.#frameAsked = true;
      requestAnimationFrame(() => {
        this.#frameAsked = false;
        drawScene(new Pen(this.#canvas, this.leaflet), this.scene);
      });
    }
  }

  /** The address of the view of what was clicked. @param {L.LatLng} where */
  #nearest(where) {
    const { tracks, ground, pointOf } = this.scene;
    const clicked = this.leaflet.project(where, 0);
    let reach = REACH_PX / 2 ** this.leaflet.getZoom();
    /** @type {string | undefined} */
    let nearest;
    /** @param {L.Point} point @param {string} address */
    const consider = (point, address) => {
      if (point.distanceTo(clicked) < reach) {
        [reach, nearest] = [point.distanceTo(clicked), address];
      }
    };
    tracks.forEach(({ point }, name) => consider(point, `#aircraft/${name}`));
    ground.stations.forEach((station, id) => consider(pointOf(station), `#stations/${id}`));
    return nearest;
  }
}
