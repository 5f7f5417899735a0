// Is it the network, for this connection? The links of one five-tuple, both ways.
import { request } from '../api.js';
import { field } from '../dialog.js';
import { card, h, note, region, table, tag } from '../dom.js';
import { harm, href, linkAnchor, linksOf, linkText, tone, tupleText } from '../finding.js';
import { utc } from '../format.js';
import { refresh } from '../live.js';
import { surroundings } from '../standing.js';
import { outcomeOf, relevantCard } from './between.js';

const isOn = (f, l) => f.state === 'open' && (f.device === l.to_device || linksOf(f).some((other) => linkText(other) === linkText(l)));

const way = (from, to, links, findings) => card(`From ${from} to ${to}`, null, table(['Link', ''], links, (l, i) => [
  [i > 0 && links[i - 1].to_device !== l.from_device && note('…'), linkAnchor(l)],
  findings.filter((f) => isOn(f, l)).map((f) => h('a', { href: href(f) }, tag(harm(f), tone(f)))),
], { key: (l) => linkText(l) }));

function answer({ busy, problem, flow }, around) {
  if (busy) return note('Tracing…');
  if (problem) return h('p', { class: 'notice', role: 'alert' }, `No answer: ${problem}`);
  if (!flow) return note('Give the connection’s two ends, as ss shows them.');
  const [look, word] = outcomeOf(flow.outcome);
  return [
    h('section', { class: `verdict ${look}` }, h('div', {},
      h('h1', {}, `${word}: ${tupleText(flow.tuple)}`), h('p', {}, `Traced at ${utc(flow.at)} UTC. ${flow.summary}`))),
    flow.doubts.map((text) => h('p', { class: 'notice' }, `Not known: ${text}.`)),
    h('div', { class: 'beside even' },
      way(flow.from, flow.to, flow.forward, flow.findings), way(flow.to, flow.from, flow.reverse, flow.findings)),
    relevantCard(flow.findings, around),
  ];
}

// Each answer costs traces, so the view asks once and does not poll.
export function pathView(query) {
  const end = (key) => h('input', { name: key, type: 'search', value: query.get(key), required: true, placeholder: 'HOST:PORT' });
  const protocols = ['tcp', 'udp'].map((proto) => h('option', { selected: proto === query.get('proto') }, proto));
  const form = h('form', { class: 'filters', onsubmit: (event) => { event.preventDefault(); trace(); } },
    field('From', end('from')), field('To', end('to')), field('Protocol', h('select', { name: 'proto' }, protocols)),
    h('button', { class: 'primary' }, 'Trace'));
  const result = region(answer);
  let [shown, turn] = [{}, 0];

  async function trace() {
    const asked = new URLSearchParams([...new FormData(form)].map(([key, value]) => [key, value.trim()]));
    const mine = ++turn;
    history.replaceState(null, '', `#/path?${asked}`);
    shown = { busy: true };
    if (form.isConnected) refresh();
    const reply = await request(`path?${asked}`).then((text) => ({ flow: JSON.parse(text) }), (error) => ({ problem: error.message }));
    if (mine === turn) shown = reply;
    refresh();
  }

  if (query.get('from') && query.get('to')) trace();
  return {
    node: h('div', { class: 'stack' }, card('Is it the network, for this connection?', 'Both hosts’ agents trace it now.', form), result.node),
    update: ({ overview }) => result.show(shown, surroundings(overview)),
  };
}
