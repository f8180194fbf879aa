// The verdict on the service: a word in the top line, a banner, and its reasons in full.
import { byId, element, heading, link, sentence, toned } from './dom.js';
import { since } from './words.js';

/** @type {Record<Verdict['fitness'], [Tone, string]>} */
const WORDS = { fit: ['good', 'Fit'], degraded: ['warn', 'DEGRADED'], unfit: ['bad', 'UNFIT'] };

const MOST_IN_BANNER = 3;
const MOST_LINKED = 40;

/** @param {string} title @param {string[]} texts */
const titled = (title, texts) => (texts.length > 0 ? `${title}: ${texts.join('; ')}. ` : '');

/** @param {Cluster} cluster @returns {{tone: Tone, word: string, caption: string}} */
export function verdictOn({ verdict, serving, time_ms: nowMs }) {
  if (!verdict) {
    return { tone: 'warn', word: 'UNKNOWN', caption: 'no publisher is in reach' };
  }
  const [tone, word] = WORDS[verdict.fitness];
  const caption = `since ${since(verdict.since_ns / 1e6, nowMs)}`;
  return { tone, word: serving ? word : `${word}: NOT SERVING`, caption };
}

/** @param {Verdict | null} verdict */
export const blindAreasOf = (verdict) => verdict?.reasons.flatMap((it) => it.areas) ?? [];

/** @type {Interference['kind'][]} */
const GRAVEST_FIRST = ['spoofing', 'jamming', 'false_transmitter'];

/** @param {Verdict | null} verdict */
const gravestFirst = (verdict) => [...verdict?.interference ?? []]
  .sort((a, b) => GRAVEST_FIRST.indexOf(a.kind) - GRAVEST_FIRST.indexOf(b.kind));

/** The gravest on each one's GNSS. @param {Verdict | null} verdict */
export const attacksByStation = (verdict) => new Map(gravestFirst(verdict).reverse()
  .flatMap((it) => (it.kind === 'false_transmitter' ? [] : it.stations.map((id) => [id, it]))));

/** @param {Verdict | null} verdict */
export function showBanner(verdict) {
  const banner = byId('verdict');
  const unfit = verdict?.fitness === 'unfit';
  const reasons = verdict?.reasons.map((it) => it.text) ?? [];
  const events = gravestFirst(verdict).map((it) => it.text);
  if (events.length > MOST_IN_BANNER) {
    events.splice(MOST_IN_BANNER, Infinity, `and ${events.length - MOST_IN_BANNER} more`);
  }
  const text = (titled(unfit ? 'Controllers cannot rely on the picture' : 'Degraded', reasons) +
    titled('Interference', events)).trimEnd();
  banner.hidden = text === '';
  banner.className = unfit ? 'unfit' : '';
  if (banner.textContent !== text) {
    banner.textContent = text;
  }
}

/** @param {'aircraft' | 'stations'} view @param {(string | number)[]} keys */
const struck = (view, keys) => (keys.length === 0 ? [] : [element('p', {}, toned('dim', `${view}:`),
  ...keys.slice(0, MOST_LINKED).flatMap((key) => [' ', link(view, key, `${key}`)]),
  keys.length > MOST_LINKED ? ' …' : '')]);

/** @param {Cluster} cluster */
function interferenceView({ verdict, time_ms: nowMs }) {
  return gravestFirst(verdict).flatMap((it, index) => [
    ...(index === 0 ? [heading('Interference')] : []),
    element('p', {}, toned('odd', it.text),
      toned('dim', `, since ${since(it.since_ns / 1e6, nowMs)}`)),
    ...struck('stations', it.stations),
    ...struck('aircraft', it.aircraft),
  ]);
}

/** @param {Cluster} cluster */
export function verdictView(cluster) {
  const { tone, word, caption } = verdictOn(cluster);
  return [
    element('h2', { class: tone }, word),
    sentence(caption),
    ...(cluster.verdict?.reasons ?? []).map((it) => element('p', {},
      toned(tone, it.text), toned('dim', `, since ${since(it.since_ns / 1e6, cluster.time_ms)}`))),
    ...interferenceView(cluster),
  ];
}
