// Keeps a list's rows in place while the pointer is on its way to one of them.

// A pointer that has been left lying on the list must not keep urgent rows from the top.
const HELD_MS = 8000;

export class SteadyRows {
  #movedAt = -Infinity;
  #list = '';
  /** @type {Map<unknown, any>} */
  #shown = new Map();

  /** @param {HTMLElement} panel */
  constructor(panel) {
    panel.addEventListener('pointermove', () => { this.#movedAt = performance.now(); });
    panel.addEventListener('pointerleave', () => { this.#movedAt = -Infinity; });
  }

  /**
   * While rows are held, new ones go last, and those that have left the list stay, as `old`.
   * @template T
   * @param {string} list Another list starts afresh. @param {T[]} rows
   * @param {(row: T) => unknown} keyOf @returns {(T & {old?: boolean})[]}
   */
  arrange(list, rows, keyOf) {
    const held = list === this.#list && performance.now() - this.#movedAt < HELD_MS;
    const kept = held ? [...this.#shown] : [];
    this.#list = list;
    this.#shown = new Map(kept.map(([key, row]) => [key, { ...row, old: true }]));
    rows.forEach((row) => this.#shown.set(keyOf(row), row));
    return [...this.#shown.values()];
  }
}
