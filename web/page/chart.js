// One figure of a station over time, as a small line chart.
import { element, toned } from './dom.js';
import { amount, timeOfDay } from './words.js';

const BETWEEN_SAMPLES_MS = 5000;

/**
 * @param {StationSample[]} samples @param {keyof StationFigures} key
 * @param {string} title @param {string} unit @param {number} places
 */
export function chart(samples, key, title, unit, places = 0) {
  const values = samples.flatMap((sample) => sample[key] ?? []);
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const start = samples[0].time_ms;
  const length = samples[samples.length - 1].time_ms - start;
  const steps = samples.map((sample, index) => {
    const value = sample[key];
    if (value === null) {
      return '';
    }
    const joined = index > 0 && samples[index - 1][key] !== null &&
      sample.time_ms - samples[index - 1].time_ms < 2 * BETWEEN_SAMPLES_MS;
    const height = high > low ? (value - low) / (high - low) : 0.5;
    const point = `${2 + 96 * (sample.time_ms - start) / length} ${90 - 80 * height}`;
    return joined ? `L${point}` : `M${point}h0`; // So that a lone sample shows as a dot.
  });
  const range = values.length > 0
    ? `${amount(low, '', places)} to ${amount(high, unit, places)}`
    : 'not known';
  const shape = { viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': 'true' };
  return element('figure', { class: 'chart' },
    element('figcaption', {}, title, toned('dim', range)),
    element('svg', shape, element('path', { d: steps.join('') })),
    element('small', {}, ...[0, 0.5, 1].map((at) => toned('dim', timeOfDay(start + at * length)))));
}
