// Builds elements. Strings only ever become text nodes, so names and notes cannot become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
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

// A region redraws only when its arguments change, so polling leaves selections and focus alone.
export function region(render, node = h('div', { class: 'region' })) {
  let shown = [];
  let drawn = false;
  const same = (a, b) => a === b || JSON.stringify(a) === JSON.stringify(b);
  const show = (...args) => {
    if (node.querySelector(':is(a, button, summary):active')) return; // a redraw would swallow the click
    const changed = !drawn || !args.every((arg, i) => same(arg, shown[i]));
    [shown, drawn] = [args, true];
    if (changed) redraw(node, render(...args));
  };
  return { node, show };
}

// Replaces node's content, keeping the keyboard's place and whatever was unfolded.
function redraw(node, content) {
  const controls = () => [...node.querySelectorAll('a, summary')];
  const focused = controls().indexOf(document.activeElement);
  const unfolded = [...node.querySelectorAll('details')].map((details) => details.open);
  replace(node, content);
  node.querySelectorAll('details').forEach((details, i) => { details.open = unfolded[i]; });
  controls()[focused]?.focus({ preventScroll: true });
}

export const card = (title, hint, ...body) =>
  h('section', { class: 'card' }, h('div', { class: 'card-head' }, h('h2', {}, title), hint && h('p', {}, hint)), body);

export const note = (...text) => h('p', { class: 'note' }, text);

export const tag = (text, tone = '') => h('span', { class: `tag ${tone}` }, text);

export const name = (text) => h('span', { class: 'name' }, text);

// Each row is a list of cells. A heading that starts with '>' marks a column of numbers.
export function table(headings, rows) {
  const align = (i) => ({ class: headings[i].startsWith('>') && 'number' });
  return h('div', { class: 'scroll' }, h('table', {},
    h('thead', {}, h('tr', {}, headings.map((text, i) => h('th', align(i), text.replace(/^>/, ''))))),
    h('tbody', {}, rows.map((cells) => h('tr', {}, cells.map((cell, i) => h('td', align(i), cell)))))));
}

// Shows the first rows of a long table, and says how many are left out.
export function shortTable(headings, items, toRow, limit = 100) {
  const rest = items.length - limit;
  return [table(headings, items.slice(0, limit).map(toRow)), rest > 0 && note(`And ${rest.toLocaleString('en')} more.`)];
}
