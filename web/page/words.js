// Numbers and verdicts as an operator reads them.

/** @param {number | null | undefined} value @param {string} unit @param {number} places */
export function amount(value, unit = '', places = 0) {
  if (value === null || value === undefined) {
    return '–';
  }
  const [whole, fraction] = (Number(value.toFixed(places)) + 0).toFixed(places).split('.');
  const digits = whole.replace(/\B(?=(\d{3})+$)/g, ',') + (fraction ? `.${fraction}` : '');
  return unit ? `${digits}\u00a0${unit}` : digits;
}

/** @param {number} ms */
export function span(ms) {
  /** @type {[number, string][]} */
  const units = [[86_400_000, 'days'], [3_600_000, 'h'], [60_000, 'min']];
  const [size, unit] = units.find(([length]) => ms >= 2 * length) ?? [1000, 's'];
  return amount(ms / size, unit);
}

/** A name from right to left must not turn its neighbours round. @param {string} name */
export const isolated = (name) => name && `\u2068${name}\u2069`;

/** @param {number} count */
export const bytes = (count) =>
  (count < 1e9 ? amount(count / 1e6, 'MB') : amount(count / 1e9, 'GB', 1));

/** @param {number} ms */
export const timeOfDay = (ms) => new Date(ms).toISOString().slice(11, 19);

/** With its day, if that is in doubt. @param {number} thenMs @param {number} nowMs */
export function moment(thenMs, nowMs) {
  const day = nowMs - thenMs >= 43_200_000 ? `${new Date(thenMs).toISOString().slice(0, 10)} ` : '';
  return `${day}${timeOfDay(thenMs)}`;
}

/** As "07:10:02 (4 min)". @param {number} thenMs @param {number} nowMs */
export const since = (thenMs, nowMs) =>
  `${moment(thenMs, nowMs)} (${span(Math.max(0, nowMs - thenMs))})`;

/** @param {Place | FeedReport} place */
export const position = ({ lat, lon }) => `${lat.toFixed(5)}, ${lon.toFixed(5)}`;

/** @param {SurveyError | null} error */
export const surveyError = (error) => (error
  ? `${amount(error.east_m, 'm')} east, ${amount(error.north_m, 'm')} north, ` +
    `${amount(error.up_m, 'm')} up`
  : 'none suspected');

/** @type {Record<Condition, {tone: Tone, text: string}>} */
export const conditions = {
  normal: { tone: 'plain', text: 'reported' },
  withheld: { tone: 'warn', text: 'withheld' },
  lost: { tone: 'warn', text: 'lost' },
  lost_or_gone: { tone: 'dim', text: 'lost or gone' },
  ident: { tone: 'good', text: 'IDENT' },
  lost_emergency: { tone: 'bad', text: 'EMERGENCY, LOST' },
  false_adsb: { tone: 'odd', text: 'false ADS-B' },
  emergency: { tone: 'bad', text: 'EMERGENCY' },
  ended: { tone: 'dim', text: 'track ended' },
  unplaced: { tone: 'dim', text: 'heard, not placed' },
};

/** @param {Condition} condition */
export const isLost = (condition) => condition.startsWith('lost');

/** @type {Record<string, [Tone, string]>} */
const verdicts = {
  sound: ['good', 'No fault is known.'],
  usable: ['plain', 'It could be used. Whether it had a fault is unknown.'],
  unusable: ['bad', 'It was heard, and could not be used.'],
  disabled: ['dim', 'Its receptions are saved, and not used.'],
  silent: ['bad', 'Nothing fresh comes from it, though a backlog may.'],
  jammed: ['odd', 'Its GNSS is jammed.'],
  spoofed: ['odd', 'Its GNSS is spoofed.'],
  late: ['warn', 'Its link is more than 1 s behind.'],
  no_beacon: ['bad', 'It shares no live beacon with another station.'],
  settling: ['warn', 'It hears a beacon, and its clock is being found.'],
  recalibrating: ['warn', 'Left out: aircraft contradict its calibration, or that of its area.'],
  clock_jumped: ['warn', 'Its clock stepped or changed rate in the last 10 s.'],
  clock_unstable: ['bad', 'No steady clock explains when it hears the beacons.'],
  misplaced: ['bad', 'It is not where the network description says.'],
  timing_fault: ['bad', 'Left out: its timing does not fit the place where it is said to be.'],
};

/** @param {{verdict: string, attack?: Interference}} site A station or a beacon. */
export function verdictOf(site) {
  const struck = site.attack?.kind === 'jamming' ? 'jammed' : 'spoofed';
  const verdict = site.attack && ['sound', 'usable'].includes(site.verdict) ? struck : site.verdict;
  const [tone, meaning] = verdicts[verdict] ?? ['warn', ''];
  return { tone, meaning, text: verdict.replace('_', '\u00a0') };
}
