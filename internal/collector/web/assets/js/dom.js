// Builds elements. Strings only ever become text nodes, so names and notes cannot become markup.
import { patch } from './patch.js';

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith('on')) element[name] = value;
    else if (value || value === 0) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...present(children));
  return element;
}

// Flattens children, and drops those that a condition turned into false, null or ''.
const present = (children) => [children].flat(Infinity).filter((child) => child || child === 0);

export const h = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const replace = (element, ...children) => element.replaceChildren(...present(children));

// A region draws only when its arguments change, and then changes only what differs.
export function region(render, node = h('div', { class: 'region' })) {
  let shown;
  const same = (a, b) => a === b || JSON.stringify(a) === JSON.stringify(b);
  const show = (...args) => {
    const changed = !shown || !args.every((arg, i) => same(arg, shown[i]));
    shown = args;
    if (changed) patch(node, h('div', {}, render(...args)));
  };
  return { node, show };
}

export const card = (title, hint, ...body) =>
  h('section', { class: 'card', 'data-key': title }, h('div', { class: 'card-head' }, h('h2', {}, title), hint && h('p', {}, hint)), body);

export const note = (...text) => h('p', { class: 'note' }, text);

export const tag = (text, tone = '') => h('span', { class: `tag ${tone}` }, text);

export const name = (text) => h('span', { class: 'name' }, text);

// row(item, i) gives an item's cells, and key(item) what tells it from the others as the table changes.
// A heading that starts with '>' marks a column of numbers. On a phone, each cell carries its own heading.
export function table(headings, items, row, { key, limit = 100 } = {}) {
  const labels = headings.map((text) => text.replace(/^>/, ''));
  const align = (i) => headings[i].startsWith('>') && 'number';
  const rest = items.length - limit;
  return [
    h('div', { class: 'scroll' }, h('table', { class: 'rows' },
      h('thead', {}, h('tr', {}, labels.map((text, i) => h('th', { class: align(i) }, text)))),
      h('tbody', {}, items.slice(0, limit).map((item, n) => h('tr', { 'data-key': key?.(item) },
        row(item, n).map((cell, i) => h('td', { class: align(i), 'data-label': labels[i] }, cell))))))),
    rest > 0 && note(`And ${rest.toLocaleString('en')} more.`),
  ];
}

// Draws a reply that live.js keeps. The last good one stays in view through an error.
export function loaded(what, render) {
  const { node, show } = region((value, problem, ...rest) => [
    problem && h('p', { class: 'notice' }, `${what} could not be ${value ? 'brought up to date' : 'loaded'}: ${problem}`),
    value ? render(value, ...rest) : !problem && note('Loading…'),
  ]);
  return { node, show: ({ value, error }, ...rest) => show(value, error?.message, ...rest) };
}
