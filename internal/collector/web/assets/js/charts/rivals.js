// How many of a finding's hits each nearby link could account for.
import { h } from '../dom.js';
import { linkLine, tone } from '../finding.js';
import { count } from '../format.js';

export function rivalBars(f) {
  const hits = Math.max(f.hits ?? 0, ...f.rivals.map((r) => r.explains));
  const row = (label, explains, kind) => {
    const bar = h('i');
    bar.style.width = `${(100 * explains) / hits}%`;
    return [label, h('span', { class: `bar ${kind}` }, bar), h('span', { class: 'number' }, `${count(explains)} of ${count(hits)}`)];
  };
  return [
    h('h3', {}, 'Hits that each link could account for'),
    h('div', { class: 'rivals' },
      row(f.link ? linkLine(f.link) : h('b', {}, f.device ?? 'The shortlist'), hits, tone(f)),
      f.rivals.slice(0, 6).map((r) => row(linkLine(r.link), r.explains, 'past'))),
  ];
}
