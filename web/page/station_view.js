// The list of stations and beacons, and one station with its clock's history.
import { chart } from './chart.js';
import { element, facts, heading, link, sentence, table, toned } from './dom.js';
import { amount, isolated, position, since, span, surveyError, verdictOf } from './words.js';

const MOST_LISTED = 250;
const WORST_FIRST = ['bad', 'warn', 'odd', 'dim', 'plain', 'good'];

/** A silent station has been so since it was last heard. @param {Station | Beacon} site */
const startOf = (site) =>
  (site.verdict === 'silent' && 'heard_ms' in site && site.heard_ms) || site.since_ms;

/** @param {Station | Beacon} site @param {number} nowMs */
const stateOf = (site, nowMs) => toned(verdictOf(site).tone, verdictOf(site).text +
  (site.verdict === 'sound' || !site.since_ms
    ? '' : ` ${span(Math.max(0, nowMs - startOf(site)))}`));

/** @param {Station | Beacon} site */
const harmOf = (site) => ('harm' in site ? site.harm : 0);

/** @param {Station | Beacon} site */
const isUsed = (site) =>
  ('usable' in site ? site.usable : site.verdict === 'sound' || site.verdict === 'misplaced');

/** @param {Station | Beacon} site */
const isMissed = (site) => Number(!isUsed(site) && site.verdict !== 'disabled');

/** @template {Station | Beacon} T @param {T[]} sites */
const worstFirst = (sites) => [...sites].sort((a, b) => harmOf(b) - harmOf(a) ||
  isMissed(b) - isMissed(a) ||
  WORST_FIRST.indexOf(verdictOf(a).tone) - WORST_FIRST.indexOf(verdictOf(b).tone));

/** What is no longer measured is left out. @param {Station[]} stations @param {number} nowMs */
export const stationTable = (stations, nowMs) => element('div', { class: 'steady sites' },
  table(['Station', 'State', 'Link', 'Residual'], stations.map((it) => [
    link('stations', it.id, `${it.id} ${isolated(it.name)}`), stateOf(it, nowMs),
    amount(it.verdict === 'silent' ? null : it.link_delay_ms, 'ms'),
    amount(it.usable ? it.residual_ns : null, 'ns'),
  ])));

/** @param {Beacon[]} beacons @param {number} nowMs */
const beaconTable = (beacons, nowMs) => table(['Beacon', 'State', 'Heard by'], beacons.map((it) => [
  `${it.address} ${isolated(it.name)}` +
    (it.survey_error ? ` (${surveyError(it.survey_error)})` : ''),
  stateOf(it, nowMs), amount(it.since_ms ? it.heard_by.length : null),
]));

/** @param {string} text */
const plain = (text) => text.normalize('NFKD').replace(/\p{Mn}/gu, '').toLowerCase();

/** @param {string} text @param {string} query */
const matches = (text, query) => plain(text).includes(plain(query));

/** @param {number} count */
const theRest = (count) =>
  sentence(count > MOST_LISTED ? `Search for the other ${amount(count - MOST_LISTED)}.` : '');

/** @param {Ground} ground @param {string} query @param {(rows: Station[]) => Station[]} arrange */
export function stationList({ stations, beacons, time_ms: nowMs }, query, arrange) {
  const found = [...stations.values()].filter((it) => matches(`${it.id} ${it.name}`, query));
  const unused = beacons.filter((it) => !isUsed(it)).length;
  return [
    heading(`Stations: ${amount(found.length)}`),
    sentence(`Those most missed come first. Beacons out of use: ${amount(unused)}.`),
    stationTable(arrange(worstFirst(found).slice(0, MOST_LISTED)), nowMs),
    theRest(found.length),
  ];
}

/** @param {Ground} ground @param {string} query */
export function beaconList({ beacons, time_ms: nowMs }, query) {
  const found = beacons.filter((it) => matches(`${it.address} ${it.name}`, query));
  return [
    heading(`Beacons: ${amount(found.length)}`),
    beaconTable(worstFirst(found).slice(0, MOST_LISTED), nowMs),
    theRest(found.length),
  ];
}

/** @param {StationSample[]} history */
function charts(history) {
  if (history.length < 2) {
    return [];
  }
  return [
    heading(`The last ${span(history[history.length - 1].time_ms - history[0].time_ms)}`),
    chart(history, 'link_delay_ms', 'Link delay', 'ms'),
    chart(history, 'clock_offset_ms', 'Clock offset from the network', 'ms', 4),
    chart(history, 'drift_ns_per_s', 'Drift', 'ns/s', 1),
    chart(history, 'calibration_age_ms', 'Calibration age', 'ms'),
    chart(history, 'residual_ns', 'Residual', 'ns'),
  ];
}

/** @param {Station} station @param {StationSample[]} history @param {Ground} ground */
export function stationView(station, history, ground) {
  const { tone, meaning } = verdictOf(station);
  const { attack } = station;
  const struck = attack
    ? [sentence(`${attack.text}, since ${since(attack.since_ns / 1e6, ground.time_ms)}.`, 'odd')]
    : [];
  if (!station.since_ms) {
    return [element('h2', {}, `${station.id} · ${station.name}`), sentence(meaning, tone),
      ...struck,
      sentence('The recording has no more of it. wam explain works out its clock at that time.')];
  }
  const { survey_error: error, heard_ms: heardMs, calibration_age_ms: calibrationAgeMs } = station;
  const nowMs = ground.time_ms;
  /** @param {string} reading @param {number | null} ageMs Null if it is current. */
  const dated = (reading, ageMs) => (ageMs === null || reading === '–'
    ? reading
    : element('span', { class: 'old' }, `${reading}, ${span(ageMs)} ago`));
  const linkAgeMs = station.verdict === 'silent' && heardMs ? nowMs - heardMs : null;
  /** @param {number | null} value @param {string} unit */
  const ofClock = (value, unit, places = 0) => dated(amount(value, unit, places),
    station.usable ? null : Math.max(calibrationAgeMs ?? 0, nowMs - startOf(station)));
  return [
    element('h2', {}, `${station.id} · ${station.name}`),
    sentence(attack && station.verdict === 'sound'
      ? meaning : `${meaning} Since ${since(startOf(station), nowMs)}.`, tone),
    ...struck,
    facts([
      ['Used in reports', station.usable ? 'yes' : toned('warn', 'no')],
      ['Position', `${position(station)}, ${amount(station.height_m, 'm')}`],
      ['Survey error', toned(error ? 'bad' : 'plain', surveyError(error))],
      ['Link delay', dated(amount(station.link_delay_ms, 'ms'), linkAgeMs)],
      ['Calibration age', amount(calibrationAgeMs, 'ms')],
      ['Clock less UTC', ofClock(station.clock_offset_ms, 'ms', 3)],
      ['Drift', ofClock(station.drift_ns_per_s, 'ns/s', 1)],
      ['Clock jumps', amount(station.clock_jumps)],
      ['Noise on beacons', ofClock(station.noise_ns, 'ns')],
      ['Residual on aircraft', ofClock(station.residual_ns, 'ns')],
      ['Bias taken out', amount(station.bias_ns, 'ns')],
      ['Time scale', station.island === 0 ? 'the main one' : `island ${station.island}`],
    ]),
    ...charts(history),
    heading('Beacons that it hears'),
    beaconTable(ground.beacons.filter((beacon) => beacon.heard_by.includes(station.id)), nowMs),
  ];
}
