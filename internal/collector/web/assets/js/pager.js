// Findings that fit a query, a page at a time, with the latest change first.
import { h, loaded, note } from './dom.js';
import { pastTable } from './lists.js';
import { latest, refresh } from './live.js';
import { withLaterHarm } from './standing.js';

const pageSize = 100;

// Returns { node, show(filters, around) }. show returns the findings in view.
export function pager() {
  let cursors = []; // the revision before which each page after the first begins
  let asked;
  const turn = (label, to) => h('button', {
    'data-key': label,
    disabled: !to,
    onclick: () => {
      cursors = to;
      refresh();
    },
  }, label);
  const list = loaded('The findings', (findings, around, pages) => {
    const more = findings.length > pageSize;
    return [
      findings.length ? pastTable(findings.slice(0, pageSize), around) : note('No finding fits.'),
      (more || pages.length > 0) && h('div', { class: 'buttons pages' },
        turn('Newer', pages.length > 0 && pages.slice(0, -1)), turn('Older', more && [...pages, findings[pageSize - 1].revision]),
        note(`Page ${pages.length + 1}`)),
    ];
  });

  function show(filters, around) {
    const query = new URLSearchParams(Object.entries(filters).filter(([, value]) => value)).toString();
    if (query !== asked) [asked, cursors] = [query, []];
    const maxAge = filters.device || (filters.q && !filters.q.includes(':')) ? 30000 : 5000; // no index finds a host's traffic, or part of a name
    const reply = latest(`findings?${query}&limit=${pageSize + 1}${cursors.length ? `&before=${cursors.at(-1)}` : ''}`, maxAge);
    list.show(reply, withLaterHarm(around, reply.value ?? []), cursors);
    return reply.value ?? [];
  }
  return { node: list.node, show };
}
