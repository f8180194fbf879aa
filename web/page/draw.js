// What moves or changes on the map: aircraft, stations, beacons and the lines between them.
import { conditions, isLost, verdictOf } from './words.js';

/** @typedef {import('./pen.js').Pen} Pen */
/** @typedef {import('./tracks.js').Track} Track */
/**
 * @typedef {object} Scene
 * @property {Map<string, Track>} tracks
 * @property {Ground} ground
 * @property {Place[]} airports
 * @property {BlindArea[]} blindAreas
 * @property {BlindArea[]} struckAreas By interference.
 * @property {(place: {lat: number, lon: number}) => L.Point} pointOf
 * @property {{aircraft?: string, station?: number, behind?: number[],
 *   at?: FeedReport | null}} chosen
 * @property {{labels: boolean, trails: boolean, links: boolean}} layers
 */

// With more than this in view, labels would hide the picture, and only those that matter get one.
const MOST_LABELLED = 350;
const MOST_STATIONS_NAMED = 30;
const SHORT_TRAIL_POINTS = 4;
const FAR_M_PER_PX = 600;
const LEAST_AREA_PX = 18;
const LEADER_S = 20;
const STANDING_OUT = ['ident', 'false_adsb', 'emergency', 'lost_emergency']; // In rising order.

/** @param {Pen} pen @param {Scene} scene */
function drawLinks(pen, { ground, pointOf, chosen, layers, tracks }) {
  /** @param {L.Point} from @param {number[]} ids */
  const join = (from, ids) => ids.flatMap((id) => ground.stations.get(id) ?? [])
    .forEach((station) => pen.line([from, pointOf(station)]));
  for (const beacon of ground.beacons) {
    pen.use('good', 0.22);
    join(pointOf(beacon), layers.links ? beacon.heard_by : []);
    pen.use('chosen', 0.8);
    join(pointOf(beacon), beacon.heard_by.filter((id) => id === chosen.station));
  }
  const track = tracks.get(chosen.aircraft ?? '');
  if (track) {
    pen.use('chosen', 0.6);
    join(track.point, chosen.behind ?? []);
  }
}

/** @param {Pen} pen @param {Scene} scene */
function drawGround(pen, { ground, pointOf, chosen }) {
  for (const beacon of ground.beacons) {
    const [x, y] = pen.at(pointOf(beacon));
    pen.use(verdictOf(beacon).tone, 0.8);
    pen.path([[x, y - 4], [x + 4, y], [x, y + 4], [x - 4, y], [x, y - 4]]).stroke();
  }
  for (const station of ground.stations.values()) {
    const point = pointOf(station);
    const [x, y] = pen.at(point);
    const [half, opacity] = station.verdict === 'sound' ? [4, 0.7] : [6, 1];
    pen.use(verdictOf(station).tone, opacity);
    pen.path([[x, y - half], [x + half, y + 0.7 * half], [x - half, y + 0.7 * half]]).fill();
    if (station.id === chosen.station) {
      pen.use('chosen');
      pen.ring(point, 9);
    }
  }
}

/** @param {Pen} pen @param {Scene} scene */
function nameGround(pen, { ground, pointOf, chosen, layers, airports }) {
  const stations = [...ground.stations.values()].filter((it) => pen.sees(pointOf(it)));
  for (const station of stations) {
    const matters = station.id === chosen.station || chosen.behind?.includes(station.id);
    if (matters || (layers.labels && stations.length <= MOST_STATIONS_NAMED)) {
      pen.use(verdictOf(station).tone, 0.85);
      pen.label(pointOf(station), [station.name], matters);
    }
  }
  pen.use('dim');
  const named = layers.labels && ground.stations.size > 0 && stations.length <= MOST_STATIONS_NAMED;
  for (const airport of named ? airports : []) {
    pen.label(pointOf(airport), [airport.name], true);
  }
}

/** @param {Plot} plot */
function labelOf([name, callsign, squawk, condition, , , , altitudeFt, , , , , , onGround]) {
  const level = altitudeFt === null ? '---' : String(Math.round(altitudeFt / 100)).padStart(3, '0');
  const lines = [callsign || name, `${onGround ? 'GND' : level} ${squawk}`];
  return STANDING_OUT.includes(condition) ? [...lines, conditions[condition].text] : lines;
}

/** @param {Pen} pen @param {L.Point} point */
function drawCross(pen, point) {
  const [x, y] = pen.at(point);
  pen.path([[x - 3, y - 3], [x + 3, y + 3]]).stroke();
  pen.path([[x - 3, y + 3], [x + 3, y - 3]]).stroke();
}

/** @param {Pen} pen @param {Scene} scene @param {BlindArea[]} areas @param {Tone} tone */
function drawAreas(pen, { pointOf }, areas, tone) {
  for (const area of areas) {
    // The map's scale grows with latitude, so it is taken at the area.
    const edge = pointOf({ lat: area.lat + 0.01, lon: area.lon });
    const pixelsPerKm = edge.distanceTo(pointOf(area)) * pen.scale / 1.112;
    pen.use(tone, 0.8);
    pen.ring(pointOf(area), Math.max(area.radius_km * pixelsPerKm, LEAST_AREA_PX));
    pen.use(tone, 0.07);
    pen.ink.fill();
  }
}

/** @param {Pen} pen @param {Track} track @param {boolean} crowded */
function drawSymbol(pen, { plot, point }, crowded) {
  if (isLost(plot[3])) {
    drawCross(pen, point);
    return;
  }
  const [, , , , , , , , east, north, majorDm, minorDm, bearingDeg] = plot;
  const [x, y] = pen.at(point);
  const half = crowded && pen.metresPerPixel > FAR_M_PER_PX ? 1 : 2;
  pen.ink.fillRect(x - half, y - half, 2 * half, 2 * half);
  if (!crowded) {
    const ahead = Math.min(LEADER_S / pen.metresPerPixel, 0.2);
    pen.path([[x, y], [x + east * ahead, y - north * ahead]]).stroke();
  }
  const pixelsPerDm = 0.1 / pen.metresPerPixel;
  if (majorDm * pixelsPerDm > 3) {
    const turn = (bearingDeg - 90) * Math.PI / 180;
    pen.ring(point, majorDm * pixelsPerDm, minorDm * pixelsPerDm, turn);
  }
}

/** @param {Pen} pen @param {Scene} scene */
export function drawScene(pen, scene) {
  const { chosen, layers } = scene;
  const inView = [...scene.tracks.values()].filter((track) => pen.sees(track.point));
  const crowded = inView.length > MOST_LABELLED;
  drawAreas(pen, scene, scene.blindAreas, 'bad');
  drawAreas(pen, scene, scene.struckAreas, 'odd');
  pen.use('dim', crowded ? 0.35 : 0.5);
  for (const { trail, point } of layers.trails ? inView : []) {
    pen.line([...(crowded ? trail.slice(-SHORT_TRAIL_POINTS) : trail), point]);
  }
  for (const track of inView) {
    pen.use(conditions[track.plot[3]].tone, crowded ? 0.75 : 1);
    drawSymbol(pen, track, crowded);
  }
  drawLinks(pen, scene);
  drawGround(pen, scene);
  // The first label in a place wins it.
  /** @param {Track} track */
  const rank = ({ plot }) => (plot[0] === chosen.aircraft ? 9 : STANDING_OUT.indexOf(plot[3]) + 1);
  /** @param {Track} track */
  const toneOf = ({ plot }) => (plot[0] === chosen.aircraft ? 'chosen' : conditions[plot[3]].tone);
  const notable = inView.filter((it) => rank(it) > 0).sort((a, b) => rank(b) - rank(a));
  for (const track of notable) {
    pen.use(toneOf(track));
    pen.label(track.point, labelOf(track.plot), true);
  }
  nameGround(pen, scene);
  for (const track of layers.labels && !crowded ? inView : []) {
    pen.use(conditions[track.plot[3]].tone, 0.8);
    pen.label(track.point, labelOf(track.plot));
  }
  // Last, so that no label hides them.
  for (const track of notable) {
    pen.use(toneOf(track));
    pen.line([...track.trail, track.point]);
    drawSymbol(pen, track, false);
    pen.ring(track.point, 7);
  }
  if (chosen.at && !scene.tracks.has(chosen.aircraft ?? '')) {
    pen.use('chosen');
    drawCross(pen, scene.pointOf(chosen.at));
    pen.ring(scene.pointOf(chosen.at), 7);
    pen.label(scene.pointOf(chosen.at), [chosen.aircraft ?? '', 'last seen here'], true);
  }
}
