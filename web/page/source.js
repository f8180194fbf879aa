// Fetches from one node at a time, and moves to another when that one has no fresh picture, or
// has been restarted and so remembers less.

const DOCUMENTS_VERSION = 7;
const PATIENCE_MS = 2000;
const GRACE_MS = 500;
const OLDEST_PICTURE_MS = 1500;
const OLDEST_STATUS_MS = 2000;
const FULL_MEMORY_MS = 3_600_000;
const LONGER_BY_MS = 10_000;
const BETWEEN_SURVEYS_MS = 20_000;

/**
 * The picture's age counts from `askedAt`, since the answer may have been held up on its way.
 * @typedef {{overview: Overview, origin: string, askedAt: number}} Answer
 */

/** @param {Picture | null} picture */
const isFresh = (picture) => picture !== null && picture.age_ms < OLDEST_PICTURE_MS;

/** @param {Promise<Answer | null>[]} answers @param {(answer: Answer) => boolean} suits */
const firstOf = (answers, suits) => Promise.any(answers.map(async (pending) => {
  const answer = await pending;
  return answer && suits(answer) ? answer : Promise.reject(new Error('of no use'));
})).catch(() => null);

export class LoginNeeded extends Error {}

export class Source {
  /** Whether the last question to the present node had any answer. */
  answers = true;
  #origin = location.origin;
  #consoles = [location.origin];
  /** @type {Record<string, string>} */
  #headers = {};
  #surveyedAt = -Infinity;

  get origin() {
    return this.#origin;
  }

  /** Kept in memory only. @param {string} user @param {string} password */
  logIn(user, password) {
    const login = new TextEncoder().encode(`${user}:${password}`);
    this.#headers = { Authorization: `Basic ${btoa(String.fromCharCode(...login))}` };
  }

  /**
   * Null if the node has no such document, or does not answer.
   * @param {string} path @param {string} origin @returns {Promise<any>}
   */
  async get(path, origin = this.#origin) {
    const response = await fetch(`${origin}/api/${path}`, {
      headers: this.#headers,
      credentials: 'omit',
      signal: AbortSignal.timeout(PATIENCE_MS),
    }).catch(() => null);
    this.answers = origin === this.#origin ? response !== null : this.answers;
    if (response?.status === 401 && origin === this.#origin) {
      throw new LoginNeeded();
    }
    return response?.status === 200 ? response.json().catch(() => null) : null;
  }

  /**
   * From a node with a fresh picture, or failing that from any that answers.
   * @returns {Promise<Answer | null>}
   */
  async overview() {
    const asked = this.#origin;
    const first = await this.#ask(asked);
    if (first && isFresh(first.overview.picture)) {
      this.#seekLongerMemory(first.overview.picture?.seen_ms ?? 0);
      return first;
    }
    this.#surveyedAt = -Infinity;
    const others = [...new Set(this.#consoles)].filter((origin) => origin !== asked)
      .map((origin) => this.#ask(origin).catch(() => null));
    // A hung node must not hold back the answer of one that is in reach.
    const fresh = firstOf(others, (it) => isFresh(it.overview.picture)).then((it) => {
      this.#origin = it && this.#origin === asked ? it.origin : this.#origin;
      return it;
    });
    const grace = new Promise((resolve) => { setTimeout(resolve, GRACE_MS, null); });
    const answer = await Promise.race([fresh, grace]) ?? first ?? await firstOf(others, () => true);
    this.#origin = answer && this.#origin === asked ? answer.origin : this.#origin;
    return answer;
  }

  /** @param {string} origin @returns {Promise<Answer | null>} */
  async #ask(origin) {
    const askedAt = performance.now();
    /** @type {Overview | null} */
    const overview = await this.get('overview', origin);
    // A node that resumes from a pause still has its old all-clear.
    if (overview?.version !== DOCUMENTS_VERSION || overview.status_age_ms > OLDEST_STATUS_MS) {
      return null;
    }
    this.#consoles = [...overview.consoles, location.origin];
    return { overview, origin, askedAt };
  }

  /** Nothing waits for this. @param {number} memoryMs */
  #seekLongerMemory(memoryMs) {
    if (memoryMs >= FULL_MEMORY_MS || performance.now() - this.#surveyedAt < BETWEEN_SURVEYS_MS) {
      return;
    }
    this.#surveyedAt = performance.now();
    let longestMs = memoryMs;
    for (const origin of new Set(this.#consoles)) {
      this.get('overview', origin).then((/** @type {Overview | null} */ other) => {
        const picture = other?.version === DOCUMENTS_VERSION ? other.picture : null;
        if (picture && isFresh(picture) && picture.seen_ms > longestMs + LONGER_BY_MS) {
          [this.#origin, longestMs] = [origin, picture.seen_ms];
        }
      }, () => {});
    }
  }
}
