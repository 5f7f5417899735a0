// The first screen: what is wrong now, and where.
import { fabricPicture } from '../charts/fabric.js';
import { card, h, note, region } from '../dom.js';
import { isLinkFault } from '../finding.js';
import { count, percent, plural } from '../format.js';
import { faultTable, pastTable, troubleTable } from '../lists.js';
import { fabric } from '../live.js';
import { thinPorts } from '../topology.js';
import { verdict } from '../verdict.js';

const figure = (value, label, href, tone) => h('a', { class: `figure ${tone ?? ''}`, href }, h('b', {}, value), label);

function headline({ tone, text, detail }, troubled, thin, up, collectors, background) {
  return h('section', { class: `verdict ${tone}` },
    h('div', {}, h('h1', {}, text), h('p', {}, detail)),
    h('div', { class: 'figures' },
      figure(count(troubled), 'host or unknown', '#/hosts', troubled > 0 && 'warn'),
      figure(thin === undefined ? '–' : count(thin), 'poorly watched ports', '#/coverage', thin > 0 && 'warn'),
      figure(percent(background), 'background loss', '#/loss'),
      figure(`${up} of ${collectors}`, 'collectors up', '#/hosts', up < collectors && 'warn')));
}

export function nowView() {
  const head = region(headline);
  const notices = region((texts) => texts?.map((text) => h('p', { class: 'notice' }, text)));
  const faults = region((list, silenced) => list.length > 0 && card('Link faults',
    list.some((f) => f.state !== 'open') && 'The latest closed ones stay for an hour, or until acknowledged. History has them all.', faultTable(list, silenced)));
  const picture = fabricPicture();
  const trouble = region((list, silenced, total) => card('Host trouble and unknowns', 'No link is blamed for these.',
    list.length ? troubleTable(list.slice(0, 6), silenced) : note('None open.'),
    total > 6 && h('a', { href: '#/hosts' }, `All ${plural(total, 'finding')}`)));
  const earlier = region((list, silenced) => list.length > 0 && card('Other link faults in the last day', null, pastTable(list, silenced)));

  function update(state) {
    const { open, ended, open_kinds: kinds, silenced, status } = state.overview;
    const graph = fabric();
    const troubled = (kinds.host ?? 0) + (kinds.unknown ?? 0);
    const collectors = status.collectors ?? [];
    const up = collectors.filter((c) => c.role === 'leader' || c.role === 'follower').length;
    head.show(verdict(state), troubled, graph.value && thinPorts(graph.value).length, up, collectors.length, status.background);
    notices.show(status.notices);
    // Open faults come oldest first, so that each keeps its number when another appears.
    const lately = state.overview.missed;
    const linkFaults = [...open.filter(isLinkFault).toReversed(), ...lately];
    faults.show(linkFaults, silenced);
    picture.show(graph, linkFaults);
    trouble.show(open.filter((f) => !isLinkFault(f)), silenced, troubled);
    earlier.show(ended, silenced);
  }
  return { node: h('div', { class: 'stack' }, head.node, notices.node, faults.node, picture.node, trouble.node, earlier.node), update };
}
