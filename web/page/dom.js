// Builds the page's elements. Strings only ever become text nodes.

/** @typedef {Node | string} Child */

/** @param {string} tag @param {Record<string, string>} attributes @param {Child[]} children */
export function element(tag, attributes, ...children) {
  const made = ['svg', 'path'].includes(tag)
    ? document.createElementNS('http://www.w3.org/2000/svg', tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    made.setAttribute(name, value);
  }
  made.append(...children);
  return made;
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {Tone} tone @param {string} text */
export const toned = (tone, text) => element('span', { class: tone }, text);

/** @param {string} text @param {Tone} tone */
export const sentence = (text, tone = 'dim') => element('p', { class: tone }, text);

/** @param {string} text */
export const heading = (text) => element('h3', {}, text);

let linkOrigin = '';

/** So that a link opens in a new tab though this page's own node is down. @param {string} origin */
export function pointLinksAt(origin) {
  linkOrigin = origin === location.origin ? '' : `${origin}/`;
  for (const tab of document.querySelector('nav')?.querySelectorAll('a') ?? []) {
    tab.setAttribute('href', (linkOrigin && linkOrigin + location.search) + tab.hash);
  }
}

/** The page's query, changed. @param {Record<string, string | null>} changes Null removes one. */
export function searchWith(changes) {
  const query = new URLSearchParams(location.search);
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) {
      query.delete(name);
    } else {
      query.set(name, value);
    }
  }
  return `${query}` && `?${query}`;
}

/** @param {string} search @param {string} hash @param {string} text */
export function linkTo(search, hash, text) {
  const page = linkOrigin || search !== location.search ? `${linkOrigin || '/'}${search}` : '';
  return element('a', { href: page + hash }, text);
}

/** @param {string} view @param {string | number} key @param {string} text */
export const link = (view, key, text) => linkTo(location.search, `#${view}/${key}`, text);

/** @param {string[]} headings @param {Child[][]} rows */
export function table(headings, rows) {
  /** @param {string} tag @param {Child[]} cells */
  const row = (tag, cells) => element('tr', {}, ...cells.map((cell) => element(tag, {}, cell)));
  const head = headings.length > 0 && rows.length > 0 ? [row('th', headings)] : [];
  return element('table', {}, ...head, ...rows.map((cells) => row('td', cells)));
}

/** @param {[string, Child][]} pairs */
export const facts = (pairs) =>
  table([], pairs.map(([name, value]) => [toned('dim', name), value]));

/**
 * Gives `parent` these children, changing only what differs, so that a refresh does not take away
 * the focus, a selection or a link that is being clicked.
 * @param {Node} parent @param {Node[]} children
 */
export function refresh(parent, children) {
  children.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) {
      parent.appendChild(fresh);
    } else if (old instanceof Element && old.cloneNode().isEqualNode(fresh.cloneNode())) {
      refresh(old, [...fresh.childNodes]);
    } else if (!old.isEqualNode(fresh)) {
      old.replaceWith(fresh);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild?.remove();
  }
}
