// Fetches from one node at a time, and moves to another when that one has no fresh picture, or
// has been restarted and so remembers less.

const DOCUMENTS_VERSION = 2;
const PATIENCE_MS = 2000;
const OLDEST_PICTURE_MS = 1500;
const FULL_MEMORY_MS = 600_000;
const LONGER_BY_MS = 10_000;
const BETWEEN_SURVEYS_MS = 20_000;

export class LoginNeeded extends Error {}

export class Source {
  #origin = location.origin;
  #consoles = [location.origin];
  /** @type {Record<string, string>} */
  #headers = {};
  #surveyedAt = -Infinity;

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
    if (response?.status === 401 && origin === this.#origin) {
      throw new LoginNeeded();
    }
    return response?.status === 200 ? response.json().catch(() => null) : null;
  }

  /**
   * From a node with a fresh picture, or failing that from any that answers.
   * @returns {Promise<Overview | null>}
   */
  async overview() {
    /** @type {Overview | null} */
    let fallback = null;
    const asked = this.#origin;
    for (const origin of new Set([this.#origin, ...this.#consoles])) {
      /** @type {Overview | null} */
      const overview = await this.get('overview', origin);
      if (overview?.version !== DOCUMENTS_VERSION) {
        continue;
      }
      this.#consoles = [...overview.consoles, location.origin];
      if (overview.picture && overview.picture.age_ms < OLDEST_PICTURE_MS) {
        // Unless the survey has just chosen another.
        this.#origin = this.#origin === asked ? origin : this.#origin;
        this.#seekLongerMemory(overview.picture.memory_ms);
        return overview;
      }
      fallback ??= overview;
    }
    return fallback;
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
        if (picture && picture.age_ms < OLDEST_PICTURE_MS &&
            picture.memory_ms > longestMs + LONGER_BY_MS) {
          [this.#origin, longestMs] = [origin, picture.memory_ms];
        }
      }, () => {});
    }
  }
}
