// With ?at=TIME in its address, in milliseconds or as a date in UTC, the whole page is as it was
// then. With &play that time runs on.
import { byId, element, linkTo, refresh, searchWith } from './dom.js';
import { span, timeOfDay } from './words.js';

const JUMP_MS = 5000;
const STEP_MS = 1000;
const LATEST_MS = 4e12;
const BETWEEN_TRIES_MS = 150;
const TRIES = 5;

const askedFor = () => new URLSearchParams(location.search).get('at') ?? '';
const isPlaying = () => new URLSearchParams(location.search).has('play');

export function wantedMs() {
  const date = /^(\d{4}-\d\d-\d\dT[\d:.]+)Z?$/.exec(askedFor());
  const ms = date ? Date.parse(`${date[1]}Z`) : Math.trunc(Number(askedFor()));
  return ms > 0 && ms < LATEST_MS ? ms : 0;
}

/** @param {number} ms 0 for the present. */
const searchFor = (ms, plays = false) =>
  searchWith({ at: ms ? `${ms}` : null, play: plays ? '' : null });

/** @param {number} ms 0 for the present. @param {string} text */
export const linkToTime = (ms, text) => linkTo(searchFor(ms), location.hash, text);

/**
 * Null while the recording is being read.
 * @param {import('./source.js').Source} source @param {Overview} present
 * @param {Overview | null} shown @returns {Promise<Overview | null>}
 */
export async function fetchPast(source, present, shown) {
  const [wanted, search] = [wantedMs(), location.search];
  const steps = isPlaying() && shown?.cluster.time_ms === wanted &&
    wanted + JUMP_MS < present.cluster.time_ms;
  const ms = steps ? wanted + STEP_MS : wanted;
  for (let tries = 0; tries < TRIES && search === location.search; ++tries) {
    /** @type {Overview | null} */
    const recorded = await source.get(`recorded/${ms}/overview`);
    if (!source.answers || search !== location.search) {
      break;
    }
    if (recorded) {
      history.replaceState(null, '', `/${searchFor(ms, isPlaying())}${location.hash}`);
      return { ...present, ...recorded };
    }
    await new Promise((resolve) => { setTimeout(resolve, BETWEEN_TRIES_MS); });
  }
  return null;
}

/** Where the other documents of its time are. @param {Overview} overview */
export const folderOf = ({ recorded, cluster }) => (recorded ? `recorded/${cluster.time_ms}/` : '');

/** @param {Overview} past @param {Cluster | null} present */
function headline({ cluster: { time_ms: ms }, recorded }, present) {
  const when = `${new Date(ms).toISOString().slice(0, 10)} ${timeOfDay(ms)} UTC`;
  const ago = present ? `, ${span(present.time_ms - ms)} ago` : '';
  const title = present && ms > present.time_ms ? `THE FUTURE: ${when}` : `THE PAST: ${when}${ago}`;
  return `${title}. ${recorded?.why_empty}`;
}

/** @param {Overview | null} shown @param {Cluster | null} present Null if no node answers. */
export function showPastBanner(shown, present) {
  const back =
    linkToTime(0, `back to the present, which is ${present?.verdict?.fitness ?? 'unknown'}`);
  const reading = 'Reading the recording…';
  byId('past').hidden = !askedFor() && !shown?.recorded;
  if (!shown?.recorded) {
    const text = wantedMs() ? reading : `“${askedFor()}” is not a time, so this is the present.`;
    refresh(byId('past'), [element('b', {}, text), back]);
    return;
  }
  const ms = wantedMs() || shown.cluster.time_ms;
  const awaited = present && ms !== shown.cluster.time_ms;
  refresh(byId('past'), [
    element('b', {}, headline(shown, present) + (awaited ? ` ${reading}` : '')),
    linkToTime(ms - JUMP_MS, '◀ earlier'),
    linkToTime(ms + JUMP_MS, 'later ▶'),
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
      go(searchFor(wantedMs(), !isPlaying()));
    }
  });
  byId('when').addEventListener('submit', (event) => {
    event.preventDefault();
    go(searchFor(byId('when').querySelector('input')?.valueAsNumber ?? 0));
  });
}
