// Who is hurt by a place, and what draining it would leave.
import { card, h, name, note, region, table, tag } from './dom.js';
import { deviceHref } from './finding.js';
import { count, percent, plural } from './format.js';
import { latest } from './live.js';

const verdicts = { safe: ['safe to drain', 'good'], unsafe: ['not safe to drain', 'loss'] };

// Lists are cut here, and the command shows them whole.
const [shown, unfolded] = [5, 500];

const drainLine = ({ safety, summary }) => h('p', { class: 'drain' },
  tag(...verdicts[safety] ?? ['cannot say', 'warn']), ` ${summary[0].toUpperCase()}${summary.slice(1)}.`);

const shareTable = (hosts, limit) => table(['Host', '>Of what it sends', '>Of what it receives'], hosts,
  (s) => [h('a', { href: deviceHref(s.host) }, name(s.host)), percent(s.sent), percent(s.received)], { key: (s) => s.host, limit });

// An answer that could not be renewed is not shown: another link may have failed since.
function answer(impact, problem) {
  if (problem || !impact) return card('Impact', null, note(problem ? `No answer: ${problem}` : 'Loading…'));
  const { drain, hosts, idle } = impact;
  return card('Impact', 'Shares are of five-tuples, if each host talks to all others alike.', drainLine(drain),
    h('p', {}, idle ? 'Routes avoid it now. In service, the' : 'The', ` paths of ${plural(hosts.length, 'host')} cross it.`),
    hosts.length > 0 && shareTable(hosts.slice(0, shown), shown),
    hosts.length > shown && h('details', {}, h('summary', {}, `${count(hosts.length - shown)} more`), shareTable(hosts.slice(shown), unfolded)));
}

// target is { finding } or { device, port }. Returns { node, show(whether the target has any link) }.
export function impactCard(target) {
  const { node, show } = region((located, ...rest) => located && answer(...rest));
  return {
    node,
    show(located) {
      const { value, error } = located ? latest(`impact?${new URLSearchParams(target)}`, 5000) : {};
      show(located, value, error?.message);
    },
  };
}
