// The verdict on the service: a word in the top line, a banner, and its reasons in full.
import { byId, element, sentence, toned } from './dom.js';
import { since } from './words.js';

/** @type {Record<Verdict['fitness'], [Tone, string]>} */
const WORDS = { fit: ['good', 'Fit'], degraded: ['warn', 'DEGRADED'], unfit: ['bad', 'UNFIT'] };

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

/** @param {Verdict | null} verdict */
export function showBanner(verdict) {
  const banner = byId('verdict');
  const unfit = verdict?.fitness === 'unfit';
  const reasons = verdict?.reasons.map((it) => it.text) ?? [];
  const text = `${unfit ? 'Controllers cannot rely on the picture' : 'Degraded'}: ` +
    `${reasons.join('; ')}.`;
  banner.hidden = reasons.length === 0;
  banner.className = unfit ? 'unfit' : '';
  if (banner.textContent !== text) {
    banner.textContent = text;
  }
}

/** @param {Cluster} cluster */
export function verdictView(cluster) {
  const { tone, word, caption } = verdictOn(cluster);
  return [
    element('h2', { class: tone }, word),
    sentence(caption),
    ...(cluster.verdict?.reasons ?? []).map((it) => element('p', {},
      toned(tone, it.text), toned('dim', `, since ${since(it.since_ns / 1e6, cluster.time_ms)}`))),
  ];
}
