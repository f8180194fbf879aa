// With ?at=TIME in its address, in milliseconds, the whole page is as it was then. With &play that
// time runs on.
import { byId, element, linkTo, refresh } from './dom.js';
import { span, timeOfDay } from './words.js';

export const BETWEEN_SAMPLES_MS = 5000;
const STEP_MS = 1000;
const LATEST_MS = 4e12;

export function wantedMs() {
  const ms = Math.trunc(Number(new URLSearchParams(location.search).get('at')));
  return ms > 0 && ms < LATEST_MS ? ms : 0;
}

const isPlaying = () => new URLSearchParams(location.search).has('play');

/** @param {number} ms 0 for the present. @param {string} text */
export const linkToTime = (ms, text) => linkTo(ms ? `?at=${ms}` : '', location.hash, text);

/**
 * From the node's memory, which has more to tell, or else from its recording. Null while that is
 * being read.
 * @param {import('./source.js').Source} source @param {Overview} present
 * @returns {Promise<Overview | null>}
 */
export async function fetchPast(source, present) {
  const [ms, search] = [wantedMs(), location.search];
  /** @type {Overview | null} */
  const kept = isPlaying() ? null : await source.get(`past/${ms}`);
  if (kept?.picture && Math.abs(kept.picture.time_ms - ms) <= BETWEEN_SAMPLES_MS + STEP_MS &&
      kept.picture.health.network_key === present.picture?.health.network_key) {
    return kept;
  }
  /** @type {Overview | null} */
  const recorded = await source.get(`recorded/${ms}/overview`);
  if (recorded && isPlaying() && search === location.search) {
    const next = ms + BETWEEN_SAMPLES_MS < present.cluster.time_ms ? ms + STEP_MS : ms;
    history.replaceState(null, '', `/?at=${next}&play${location.hash}`);
  }
  return recorded && { ...present, ...recorded };
}

/** Where the other documents of its time are. @param {Overview} overview */
export const folderOf = ({ recorded, cluster }) => (recorded ? `recorded/${cluster.time_ms}/` : '');

/** @param {Overview | null} past Null while it is awaited. @param {Cluster} present */
export function showPastBanner(past, present) {
  const back =
    linkToTime(0, `back to the present, which is ${present.verdict?.fitness ?? 'unknown'}`);
  byId('past').hidden = wantedMs() === 0;
  if (!past?.picture) {
    refresh(byId('past'), [element('b', {}, 'Reading the recording…'), back]);
    return;
  }
  const shownMs = past.picture.time_ms;
  const ms = shownMs - shownMs % BETWEEN_SAMPLES_MS;
  const when = `${new Date(shownMs).toISOString().slice(0, 10)} ${timeOfDay(shownMs)}`;
  const ago = span(Math.max(0, present.time_ms - shownMs));
  refresh(byId('past'), [
    element('b', {}, `THE PAST: ${when} UTC, ${ago} ago. ${past.recorded?.why_empty ?? ''}`),
    linkToTime(Math.min(ms, wantedMs()) - BETWEEN_SAMPLES_MS, '◀ earlier'),
    linkToTime(ms + BETWEEN_SAMPLES_MS, 'later ▶'),
    element('button', { id: 'play' }, isPlaying() ? 'pause' : 'play'),
    back,
  ]);
}

/** @param {() => void} onChange Called when the user has chosen another time, or to play. */
export function offerTimes(onChange) {
  /** @param {string} search */
  const go = (search) => {
    history.pushState(null, '', `/${search}${location.hash}`);
    onChange();
  };
  byId('past').addEventListener('click', ({ target }) => {
    if (target === byId('play')) {
      go(`?at=${wantedMs()}${isPlaying() ? '' : '&play'}`);
    }
  });
  byId('when').addEventListener('submit', (event) => {
    event.preventDefault();
    go(`?at=${byId('when').querySelector('input')?.valueAsNumber}`);
  });
}
