// The aircraft on the map, with the trails that this page has seen them fly.

const TRAIL_POINTS = 12;
const TRAIL_SPACING_MS = 4000;
const LONGEST_TRAIL_GAP_MS = 16_000;

/**
 * @typedef {object} Track
 * @property {Plot} plot
 * @property {L.Point} point Where it is, in the map's pixels at zoom 0.
 * @property {L.Point[]} trail Oldest first.
 * @property {number} trailTime
 */

/**
 * @param {Map<string, Track>} before @param {Picture} picture
 * @param {(lat: number, lon: number) => L.Point} project
 */
export function advanceTracks(before, picture, project) {
  /** @type {Map<string, Track>} */
  const tracks = new Map();
  for (const plot of picture.plots) {
    const [name, , , , ageMs, latE6, lonE6] = plot;
    const time = picture.time_ms - ageMs;
    const point = project(latE6 / 1e6, lonE6 / 1e6);
    const track = before.get(name) ?? { plot, point, trail: [], trailTime: 0 };
    if (time - track.trailTime > LONGEST_TRAIL_GAP_MS) {
      track.trail = [];
    }
    if (time - track.trailTime >= TRAIL_SPACING_MS) {
      track.trail = [...track.trail.slice(1 - TRAIL_POINTS), point];
      track.trailTime = time;
    }
    tracks.set(name, Object.assign(track, { plot, point }));
  }
  return tracks;
}
