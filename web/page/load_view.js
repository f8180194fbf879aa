// How loaded the nodes are, and what they are short of.
import { facts, heading, sentence, table, toned } from './dom.js';
import { amount, bytes } from './words.js';

const TOO_FULL_PCT = 70;

/** @param {number | null} pct @returns {Tone} */
const toneOf = (pct) => (pct !== null && pct >= TOO_FULL_PCT ? 'warn' : 'plain');

/** For the top line. @param {ClusterLoad} load @returns {[string, string, Tone][]} */
export function wordsOnLoad(load) {
  const [short] = load.shortages;
  if (short) {
    const more = load.shortages.length > 1 ? `, and ${load.shortages.length - 1} more` : '';
    return [[short.node, short.text.slice(short.node.length + 1) + more, 'warn']];
  }
  const withOneLost = load.capacity_used_with_one_lost_pct;
  const pct = withOneLost ?? load.capacity_used_pct;
  const caption = withOneLost === null ? 'load' : 'load, one node lost';
  return pct === null ? [] : [[amount(pct, '%'), caption, toneOf(pct)]];
}

/** @param {Cluster} cluster */
export function loadView({ load, nodes }) {
  const measured = nodes.flatMap((it) => (it.load ? [{ name: it.name, ...it.load }] : []));
  if (measured.length === 0) {
    return [];
  }
  /** @param {number | null} pct */
  const capacity = (pct) => toned(toneOf(pct), amount(pct, '%'));
  return [
    heading('Load'),
    ...load.shortages.map((it) => sentence(it.text, 'warn')),
    facts([
      ['Receptions saved', amount(load.receptions_per_s, 'a second')],
      ['Put off', toned(load.put_off_pct > 0 ? 'warn' : 'plain', amount(load.put_off_pct, '%'))],
      ['Capacity used', capacity(load.capacity_used_pct)],
      ['With one node lost', capacity(load.capacity_used_with_one_lost_pct)],
    ]),
    table(['Node', 'Cores', 'Held up', 'Memory', 'Sync', 'Link queue'], measured.map((it) => [
      it.name, `${amount(it.cores_used, '', 2)} of ${it.cores}`,
      amount(it.kept_from_running_pct, '%'), bytes(it.memory_bytes), amount(it.sync_ms, 'ms', 1),
      amount(it.link_queue_ms, 'ms'),
    ])),
    heading('Time by step'),
    table(['Node', ...Object.keys(measured[0].step_ms)], measured.map((it) =>
      [it.name, ...Object.values(it.step_ms).map((ms) => amount(ms, 'ms', 1))])),
  ];
}
