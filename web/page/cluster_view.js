// The cluster: the line of figures above the map, and the view of its nodes.
import { element, facts, heading, sentence, table, toned } from './dom.js';
import { eventView } from './event_view.js';
import { loadView, wordsOnLoad } from './load_view.js';
import { otherCentreView, wordOn } from './other_centre_view.js';
import { wantedMs } from './past_view.js';
import { verdictOn, verdictView } from './verdict_view.js';
import { amount, bytes, isLost, span, timeOfDay } from './words.js';

/** @param {Cluster} cluster */
const margin = (cluster) => (cluster.serving
  ? `would ${cluster.survives_one_failure ? '' : 'not '}survive one more failure`
  : 'is not publishing reports on time');

/** @param {Figures} figures */
const updatesDue = ({ made, missed }) => missed.reduce((sum, { count }) => sum + count, made);

/** @param {string} value @param {string} caption @param {Tone} tone @param {string} kind */
const figure = (value, caption, tone = 'plain', kind = 'of-picture') =>
  element('div', { class: `figure ${kind}` },
    element('b', { class: tone }, value), element('small', {}, caption));

/** @param {Figures} figures */
function outputFigures(figures) {
  const due = updatesDue(figures);
  return [
    figure(amount(due > 0 ? 100 * figures.made / due : null, '%', 1), 'of due updates made'),
    figure(amount(figures.age_p99_ms, 'ms'), 'age, p99'),
    figure(amount(figures.adsb_p95_m, 'm'), 'from sound ADS-B, p95'),
  ];
}

/** @param {Picture} picture */
function pictureFigures({ plots, health, figures }) {
  const usable = health.stations.filter((station) => station.usable).length;
  const enabled = health.stations.filter((station) => station.verdict !== 'disabled').length;
  const tracked = plots.filter((plot) => !isLost(plot[3])).length;
  /** @param {Condition} condition @param {string} caption @param {Tone} tone */
  const ifAny = (condition, caption, tone) => {
    const count = plots.filter((plot) => plot[3] === condition).length;
    return count > 0 ? [figure(amount(count), caption, tone)] : [];
  };
  return [
    figure(amount(tracked), 'aircraft'),
    ...ifAny('lost', 'lost', 'warn'),
    ...ifAny('lost_or_gone', 'lost or gone', 'dim'),
    figure(`${amount(usable)} of ${amount(enabled)}`, 'stations usable'),
    ...(figures ? outputFigures(figures) : []),
    ...ifAny('emergency', 'squawking an emergency', 'bad'),
    ...ifAny('lost_emergency', 'lost in an emergency', 'bad'),
  ];
}

/** @param {Overview} overview @param {Picture | null} picture @param {boolean} reached */
export function summary({ cluster, node, recorded }, picture, reached) {
  const { tone, word, caption } = verdictOn(cluster);
  // What was recorded stays true while the present is out of reach.
  if (recorded && (reached || cluster.time_ms === wantedMs())) {
    return [figure(word, cluster.verdict ? caption : 'no record', tone, ''),
      ...(picture && !recorded.why_empty ? pictureFigures(picture) : []),
      figure(`${timeOfDay(cluster.time_ms)} UTC`, `as ${node} recorded it`)];
  }
  const other = reached && cluster.other_centre && wordOn(cluster.other_centre);
  const up = cluster.nodes.filter((it) => it.state === 'live').length;
  const running = cluster.nodes.filter((it) => it.state !== 'down').length;
  const nodes =
    `${up || running} of ${cluster.nodes.length} nodes ${up ? 'live' : 'up, none live'}`;
  const sound = cluster.survives_one_failure && cluster.problems.length === 0;
  const problems = cluster.problems.length > 0 ? `; problems: ${cluster.problems.length}` : '';
  return [
    ...(reached
      ? [figure(word, caption, tone, ''),
        figure(nodes, margin(cluster) + problems, sound ? 'plain' : 'warn', '')]
      : [figure('UNKNOWN', 'no node answers', 'bad', '')]),
    ...(reached ? wordsOnLoad(cluster.load).map((words) => figure(...words, '')) : []),
    ...(other ? [figure(other.word, other.caption, other.tone, '')] : []),
    ...(picture ? pictureFigures(picture) : []),
    figure(picture ? `${timeOfDay(picture.time_ms)} UTC` : '–', `from ${node}`),
  ];
}

/** @param {ClusterNode} node */
function nodeRow(node) {
  const name = node.zone === node.name ? node.name : `${node.name} (${node.zone})`;
  if (node.state === 'down') {
    return [name, toned('bad', node.state), '', '', '', ''];
  }
  const duties = [node.voting && 'votes', node.publishing && 'publishes',
    node.storing && 'stores', node.repairing && 'repairs'].filter(Boolean).join(', ');
  const lasts = node.disk_lasts_ms === null ? 'never' : toned('warn', span(node.disk_lasts_ms));
  return [
    element('span', {}, name, element('br', {}), element('small', { class: 'dim' }, duties)),
    toned(node.state === 'live' ? 'good' : 'warn', node.state), amount(node.lanes),
    bytes(node.disk_used_bytes), bytes(node.disk_free_bytes), lasts,
  ];
}

/** @param {CountedReason[]} reasons */
const reasonTable = (reasons) => (reasons.length === 0 ? sentence('None.') : table([],
  [...reasons].sort((a, b) => b.count - a.count).map((it) => [it.reason, amount(it.count)])));

/** @param {Picture} picture */
function output({ figures, health }) {
  if (!figures) {
    return sentence('');
  }
  /** @param {number | null} a @param {number | null} b @param {string} unit */
  const pair = (a, b, unit) => `${amount(a)} / ${amount(b, unit)}`;
  return element('div', { class: 'of-picture' },
    heading(`The last ${figures.seconds} s`),
    facts([
      ['Updates made / due', pair(figures.made, updatesDue(figures), '')],
      ['Age when published, p50 / p99', pair(figures.age_p50_ms, figures.age_p99_ms, 'ms')],
      ['From sound ADS-B, p50 / p95', pair(figures.adsb_p50_m, figures.adsb_p95_m, 'm')],
      ['Reports compared with ADS-B', amount(figures.adsb_reports)],
      ['Time scales', `${health.islands}, ${health.tied_to_utc ? '' : 'not '}tied to UTC`],
    ]),
    heading('Updates withheld'), reasonTable(figures.missed),
    heading('Receptions and replies declined'), reasonTable(figures.refusals));
}

/** @param {Cluster} cluster @param {Picture | null} picture */
export function clusterView(cluster, picture) {
  const alone = `${amount(cluster.results_taken_alone)} of ${amount(cluster.results_taken)}`;
  const differed = `${amount(cluster.seconds_differed)} of ${amount(cluster.seconds_compared)}`;
  return [
    ...verdictView(cluster),
    ...(cluster.other_centre ? otherCentreView(cluster.other_centre) : []),
    heading('Nodes'),
    sentence(`The cluster ${margin(cluster)}${cluster.weakness ? `: ${cluster.weakness}` : ''}.`,
      cluster.survives_one_failure ? 'dim' : 'warn'),
    ...cluster.problems.map((problem) => sentence(problem, 'warn')),
    table(['Node', 'State', 'Lanes', 'Used', 'Free', 'Full in'], cluster.nodes.map(nodeRow)),
    facts([
      ['Fewest live copies of a lane', `${cluster.fewest_live_copies} of ${cluster.lane_copies}`],
      ['Results with no second copy', alone],
      ['Seconds unlike other publishers\'',
        toned(cluster.seconds_differed ? 'bad' : 'plain', differed)],
      ['Receptions are kept for', span(cluster.retention_ms)],
      ['The last good archive lacks', cluster.archived_until_ms === null
        ? 'none is known' : span(Math.max(0, cluster.time_ms - cluster.archived_until_ms))],
      ['Engine version', amount(cluster.engine_version)],
    ]),
    ...loadView(cluster),
    ...(picture ? [output(picture)] : []),
    ...eventView(cluster),
  ];
}
