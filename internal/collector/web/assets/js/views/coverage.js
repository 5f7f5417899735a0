// The ports that get too few probes to keep the promise.
import { observedCabling } from '../cabling.js';
import { card, h, loaded, note, table, tag } from '../dom.js';
import { linkAnchor, linkText } from '../finding.js';
import { count, percent, plural } from '../format.js';
import { coverage } from '../live.js';

export const rateTable = (ports) => table(['Link', '>Measured probes/s', '>Planned', '>Smallest 2 s loss that shows'], ports,
  (p) => [linkAnchor(p), count(p.rate), count(p.planned_rate), p.unwatched || !p.rate ? tag('unwatched', 'warn') : percent(p.floor)],
  { key: (p) => linkText(p), limit: Infinity });

function ports({ target, total, thin, unwatched, ports: listed }) {
  if (!total) return card('Poorly watched ports', null, note('The collector has no topology, so it knows of no ports.'));
  return card('Poorly watched ports', `A port needs ${count(target)} probes a second to show 0.03% loss that lasts 2 s.`,
    note(thin
      ? `${count(thin)} of ${plural(total, 'port')} get fewer, and ${count(unwatched)} of those get none. No finding on them does not mean no fault. ` +
        'A rate far below the plan means a drained or unevenly hashed link, or hosts that are not probing.'
      : `All ${plural(total, 'port')} get about that many or more. These get the fewest.`),
    rateTable(listed), thin > listed.length && note(`And ${count(thin - listed.length)} more.`));
}

export function coverageView() {
  const { node, show } = loaded('The coverage', ports);
  const cabling = observedCabling();
  const update = () => {
    show(coverage());
    cabling.update();
  };
  return { node: h('div', { class: 'stack' }, node, cabling.node), update };
}
