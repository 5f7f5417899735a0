// The ports that get too few probes to keep the promise.
import { card, note, region, shortTable } from '../dom.js';
import { linkLine } from '../finding.js';
import { count, percent, plural } from '../format.js';
import { fabric } from '../live.js';
import { thinPorts } from '../topology.js';

function coverage(graph, problem) {
  if (!graph) return note(problem ? `The fabric could not be loaded: ${problem}` : 'Loading…');
  const [thin, ports] = [thinPorts(graph), graph.ports ?? []];
  if (!ports.length) return card('Poorly watched ports', null, note('The collector has no topology, so it knows of no ports.'));
  const target = `${count(graph.target)} probes a second`;
  return card('Poorly watched ports', `A port needs ${target} to show 0.03% loss that lasts 2 s.`,
    note(thin.length
      ? `${count(thin.length)} of ${plural(ports.length, 'port')} get fewer. No finding on them does not mean no fault. More agents behind a port raise its rate.`
      : `All ${plural(ports.length, 'port')} get that many. These get the fewest.`),
    shortTable(['Link', '>Probes a second', '>Smallest 2 s loss that shows'],
      thin.length ? thin : ports.toSorted((a, b) => a.rate - b.rate).slice(0, 10),
      (p) => [linkLine(p), count(p.rate), p.rate > 0 ? percent(p.floor) : 'not probed'], 500));
}

export function coverageView() {
  const { node, show } = region(coverage);
  return { node, update: () => show(fabric().value, fabric().error?.message) };
}
