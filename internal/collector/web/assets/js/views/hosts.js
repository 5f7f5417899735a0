// Trouble that is not the fabric's: hosts, agents and collectors.
import { card, h, name, note, region, shortTable, table, tag } from '../dom.js';
import { deviceHref, isLinkFault } from '../finding.js';
import { ago, count } from '../format.js';
import { troubleTable } from '../lists.js';

function findingsCard(findings, silenced, total) {
  return card('Host trouble and unknowns', 'Probes that went missing here count against no link.',
    findings.length ? troubleTable(findings, silenced, findings.length) : note('None open.'),
    total > findings.length && note(`These are the newest of ${count(total)}.`));
}

function agentsCard(states, agents) {
  const summary = Object.entries(states).map(([state, n]) => tag(`${count(n)} ${state}`, state === 'probing' ? 'good' : 'warn'));
  return card('Agents', summary, agents.length
    ? shortTable(['Host', 'State', 'Last heartbeat', '>Reports waiting'], agents, (a) => [
      h('a', { href: deviceHref(a.name) }, name(a.name)), a.state, a.last_seen ? ago(a.last_seen) : 'never', count(a.spooled),
    ], agents.length)
    : note(states.probing ? 'Every host is probing.' : 'No agent has been heard from.'));
}

const collectorsCard = (collectors) => card('Collectors', null, table(['Address', 'Role', '>Log index'],
  collectors.map((c) => [name(c.address), tag(c.role, c.role === 'leader' || c.role === 'follower' ? 'good' : 'warn'), count(c.index)])));

export function hostsView() {
  const [findings, agents, collectors] = [region(findingsCard), region(agentsCard), region(collectorsCard)];
  function update({ overview: { open, open_kinds: kinds, silenced, agent_states: states, status } }) {
    findings.show(open.filter((f) => !isLinkFault(f)), silenced, (kinds.host ?? 0) + (kinds.unknown ?? 0));
    agents.show(states, status.agents);
    collectors.show(status.collectors ?? []);
  }
  return { node: h('div', { class: 'stack' }, findings.node, collectors.node, agents.node), update };
}
