// What has gone wrong lately. Each start is a link to that time.
import { element, heading, sentence, toned } from './dom.js';
import { linkToTime } from './past_view.js';
import { moment, span } from './words.js';

/** @param {Cluster} cluster */
export const eventView = ({ events = [], time_ms: nowMs }) => [
  heading('Recent events'),
  ...(events.length === 0 ? [sentence('None since this node started.')] : []),
  ...events.map(({ text, from_ms: fromMs, to_ms: toMs }) => element('p', { class: 'event' },
    linkToTime(fromMs, moment(fromMs, nowMs)),
    toned('dim', toMs === null
      ? ' and still: ' : ` to ${moment(toMs, nowMs)} (${span(Math.max(0, toMs - fromMs))}): `),
    toned(toMs === null ? 'warn' : 'plain', text))),
];
