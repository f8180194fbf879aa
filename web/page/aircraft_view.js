// The list of aircraft, and one aircraft with the reasons for its gaps.
import { element, facts, heading, link, sentence, table, toned } from './dom.js';
import { linkToTime, wantedMs } from './past_view.js';
import { stationTable } from './station_view.js';
import { blindAreasOf } from './verdict_view.js';
import { amount, conditions, isLost, position, span, timeOfDay } from './words.js';

const EMERGENCY_REMEMBERED_MS = 3_600_000;
const KNOTS_PER_M_PER_S = 3600 / 1852;

/** @param {AircraftSummary} aircraft @param {number} nowMs */
function stateOf({ condition, status, reason, reported_ms: reportedMs }, nowMs) {
  const { tone, text } = conditions[condition];
  const gone = reportedMs !== null && (isLost(condition) || condition === 'ended');
  return {
    word: toned(tone, text),
    detail: [gone && `${span(Math.max(0, nowMs - reportedMs))} ago`, status, reason]
      .filter(Boolean).join('; '),
  };
}

/** @param {AircraftSummary & {old?: boolean}} it @param {string} query @param {number} nowMs */
function aircraftRow(it, query, nowMs) {
  const { word, detail } = stateOf(it, nowMs);
  const former = query && it.former_squawks.find(({ squawk }) => squawk.startsWith(query));
  const note = [former && `was ${former.squawk}`, detail].filter(Boolean).join('; ');
  const state = element('div', { class: it.old ? 'old' : '', title: note },
    word, element('small', { class: 'dim' }, note));
  return [link('aircraft', it.name, it.name), it.callsign, it.squawk, state];
}

/** @param {Picture} picture */
const unknownOfThePast = ({ only_reports: onlyReports, seen_ms: seenMs }) => [
  onlyReports && 'The recording does not say which aircraft were heard and not reported.',
  seenMs < EMERGENCY_REMEMBERED_MS && `Any that were lost over ${span(seenMs)} before are unknown.`,
].filter(Boolean).join(' ');

/**
 * @param {Found} found @param {string} query @param {Picture} picture
 * @param {Verdict | null} verdict
 */
export function aircraftList({ total, aircraft }, query, picture, verdict) {
  const rows = aircraft.map((it) => aircraftRow(it, query, picture.time_ms));
  const sees = verdict && verdict.fitness !== 'unfit' && blindAreasOf(verdict).length === 0;
  const none = query
    ? `No such aircraft has been ${picture.only_reports ? 'reported' : 'heard'} in the last ` +
      `${span(picture.memory_ms)}.`
    : 'Every aircraft that is heard is being reported.';
  return [
    heading(`${query ? 'Found' : 'Worth a look'}: ${amount(total)}`),
    sentence(wantedMs() > 0 ? unknownOfThePast(picture) : ''),
    element('div', { class: 'steady aircraft' },
      table(['Target', 'Callsign', 'Squawk', 'State'], rows)),
    sentence(total === 0 && ((sees && !picture.only_reports) || query) ? none : ''),
    sentence(sees ? '' : 'The network is blind, at least in part, so aircraft may be missing here.',
      'warn'),
    sentence(total > rows.length ? `Search for the other ${amount(total - rows.length)}.` : ''),
  ];
}

/** @param {FeedReport} report */
function motionOf({ east_m_per_s: east, north_m_per_s: north }) {
  if (east === null || north === null) {
    return '–';
  }
  const course = (Math.atan2(east, north) * 180 / Math.PI + 360) % 360;
  return `${amount(Math.hypot(east, north) * KNOTS_PER_M_PER_S, 'kt')}, ${amount(course)}°`;
}

/** @param {FeedReport} report @param {Ground} ground @param {number} nowMs */
function lastReport(report, ground, nowMs) {
  const timeMs = report.time_ns / 1e6;
  const adsb = report.adsb
    ? `${report.adsb}, ${amount(report.adsb_distance_m, 'm')} from our position`
    : (report.adsb_lost && 'lost') || 'not heard';
  return [
    sentence(report.shared_address ? 'Another aircraft sends the same address.' : '', 'warn'),
    heading('Last report'),
    facts([
      ['Time', `${timeOfDay(timeMs)}, ${span(Math.max(0, nowMs - timeMs))} ago`],
      ['Position', position(report)],
      ['95% error', `±${amount(report.error_major_m)} × ±${amount(report.error_minor_m, 'm')}`],
      [report.altitude_stale ? 'Altitude, stale' : 'Pressure altitude',
        amount(report.pressure_alt_ft, 'ft')],
      [report.height_unchecked ? 'Height, unchecked' : 'Height', amount(report.height_m, 'm')],
      ['Speed, course', motionOf(report)],
      ['ADS-B', toned(report.adsb === 'false' ? 'odd' : 'plain', adsb)],
      ['Oldest calibration', amount(report.calibration_age_ms, 'ms')],
    ]),
    heading(`The ${report.stations.length} stations behind it, at ${timeOfDay(nowMs)}`),
    stationTable(report.stations.flatMap((id) => ground.stations.get(id) ?? []), nowMs),
  ];
}

/** @param {AircraftDetail['misses'][0]} run */
function missRow({ first_due_ms: firstMs, due_ms: lastMs, count, reason }) {
  const more = count > 1 ? `; ${amount(count)} in a row, until ${timeOfDay(lastMs)}` : '';
  return [linkToTime(Math.round((firstMs + lastMs) / 2), timeOfDay(firstMs)),
    toned('warn', reason + more)];
}

/** @param {AircraftDetail} aircraft */
const withheldUpdates = ({ made, missed, misses }) => [
  heading('Withheld updates'),
  sentence(`${amount(made)} made and ${amount(missed)} withheld.`),
  sentence(misses.length > 0 ? 'A time opens the picture as it was then.' : ''),
  table([], misses.map(missRow).reverse()),
];

/** @param {AircraftDetail} aircraft @param {Ground} ground @param {Picture} picture */
export function aircraftView(aircraft, ground, { time_ms: nowMs }) {
  const { name, callsign, squawk, report } = aircraft;
  const { word, detail } = stateOf(aircraft, nowMs);
  return [
    element('h2', {}, [callsign, name, squawk].filter(Boolean).join(' · ')),
    element('p', {}, word),
    sentence(detail),
    ...aircraft.former_squawks.map((it) =>
      sentence(`Squawked ${it.squawk} until ${timeOfDay(it.until_ms)}.`)).reverse(),
    ...(report ? lastReport(report, ground, nowMs) : []),
    ...(wantedMs() > 0 ? [] : withheldUpdates(aircraft)),
  ];
}
