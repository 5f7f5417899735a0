// The first screen: what is wrong now, and where.
import { acknowledgeTogetherButton } from '../actions.js';
import { fabricPicture } from '../charts/fabric.js';
import { card, h, note, region, table } from '../dom.js';
import { harm, href, linkLine, linkText, portHref, remark, subject } from '../finding.js';
import { ago, count, percent, plural } from '../format.js';
import { faultTable, pastTable, troubleTable } from '../lists.js';
import { coverage, refresh } from '../live.js';
import { surroundings, withLaterHarm } from '../standing.js';
import { faultsOf, ranked } from '../urgency.js';
import { hostsOf, troubleOf, verdict, warningsOf } from '../verdict.js';

// A list shows so many findings until it is unfolded, and the picture never draws more than the second number.
const [folded, drawn] = [50, 30];

const figure = (value, label, to, tone) => h('a', { class: `figure ${tone ?? ''}`, href: to }, h('b', {}, value), label);

const worstLine = (f) => h('a', { class: 'worst plain', href: href(f) },
  f.taken ? 'All are taken. The worst: ' : 'First: ', subject(f), ', ', h('b', {}, harm(f)));

function headline({ tone, text, detail }, worst, troubled, thin, up, collectors, background) {
  return h('section', { class: `verdict ${tone}` },
    h('div', {}, h('h1', {}, text), worst && worstLine(worst), h('p', {}, detail)),
    h('div', { class: 'figures' },
      figure(count(troubled), 'host or unknown', '#/hosts', troubled > 0 && 'warn'),
      figure(thin === undefined ? '–' : count(thin), 'poorly watched ports', '#/coverage', thin > 0 && 'warn'),
      figure(percent(background), 'background loss', '#/loss'),
      figure(`${up} of ${collectors}`, 'collectors up', '#/hosts', up < collectors && 'warn')));
}

function pauseNotice(pauses, paused, hosts) {
  const [orders, exceptions] = [pauses.filter((p) => !p.resumed), pauses.filter((p) => p.resumed)];
  const named = ([first, ...rest]) => [first.device || 'the fleet', rest.length > 0 && ` and ${count(rest.length)} more`];
  return orders.length > 0 && h('p', { class: 'notice' }, h('a', { href: '#/hosts' }, 'Probing is paused'),
    ` for ${count(paused)} of ${plural(hosts, 'host')}: `, named(orders),
    exceptions.length > 0 && [' except ', named(exceptions)], ', ', ago(orders[0].since), ` ${remark(orders[0])}`);
}

const failedTests = (tests, unlisted) => tests.length > 0 && card('Failed their last test',
  'Repair each, and verify it again.',
  table(['Cable', 'Result', 'Tested'], tests, ({ directions: [{ link }], summary, at }) => [
    h('a', { href: portHref(link.from_device, link.from_port), class: 'row-link' }, linkLine(link, '↔')),
    summary, ago(at),
  ], { key: (test) => linkText(test.directions[0].link), limit: Infinity }),
  unlisted > 0 && note(`And ${count(unlisted)} more.`));

// A card of ranked findings, which are numbered from first on. unlisted counts closed ones that the overview left out.
function rankedCard(title, hintOf) {
  let unfolded = false;
  function unfold() {
    unfolded = true;
    refresh();
  }
  const { node, show } = region((list, around, first, session, unlisted, all) => {
    const waiting = list.filter((f) => !f.taken);
    return list.length > 0 && card(title, [hintOf(list), waiting.length > 1 && acknowledgeTogetherButton(waiting, session)],
      faultTable(list, around, first, all ? Infinity : folded),
      !all && list.length > folded && h('div', { class: 'buttons' }, h('button', { onclick: unfold }, 'Show all')),
      unlisted > 0 && h('a', { href: '#/history?hours=1&state=closed' }, `And ${count(unlisted)} more that closed`));
  });
  return { node, show: (list, around, first, session, unlisted = 0) => show(list, around, first, session, unlisted, unfolded) };
}

export function nowView() {
  const head = region(headline);
  const notices = region((texts, pauses, paused, hosts) => [
    pauses?.length > 0 && pauseNotice(pauses, paused, hosts),
    texts?.map((text) => h('p', { class: 'notice', 'data-key': text }, text)),
  ]);
  const faults = rankedCard('Faults',
    (list) => list.some((f) => f.state !== 'open') && 'Closed ones stay for an hour, or until acknowledged.');
  const warnings = rankedCard('Warnings', () => 'These page nobody.');
  const waiting = region((list, around, first, unlisted) => list.length > 0 && card('Not repaired',
    'These links are drained, or failed a test. Repair each, undrain it, and verify it.', faultTable(list, around, first),
    unlisted > 0 && note(`And ${count(unlisted)} more.`)));
  const failed = region(failedTests);
  const picture = fabricPicture();
  const trouble = region((list, around, total) => card('Host trouble and unknowns', 'No link is blamed for these.',
    list.length ? troubleTable(list, around) : note('None open.'),
    total > list.length && h('a', { href: '#/hosts' }, `All ${plural(total, 'finding')}`)));
  const earlier = region((list, around) => list.length > 0 && card('Others that closed in the last day', null, pastTable(list, around)));

  function update(state) {
    const { overview, session } = state;
    const { missed, unrepaired = [], failed_tests: failures = [], status } = overview;
    const around = surroundings(overview);
    const troubled = troubleOf(overview);
    const collectors = status.collectors ?? [];
    const up = collectors.filter((c) => c.role === 'leader' || c.role === 'follower').length;
    const [critical, mild] = [faultsOf(overview), ranked(overview, warningsOf(overview))];
    head.show(verdict(state), !state.stale && critical[0], troubled.total, coverage().value?.thin, up, collectors.length, status.background);
    notices.show(status.notices, status.pauses, status.paused_hosts, hostsOf(overview));
    faults.show(critical, around, 1, session, overview.missed_count - missed.length);
    warnings.show(mild, around, critical.length + 1, session);
    const left = unrepaired.filter((f) => !missed.some((m) => m.id === f.id));
    waiting.show(left, around, critical.length + mild.length + 1, overview.unrepaired_count - unrepaired.length);
    failed.show(failures, overview.failed_count - failures.length);
    picture.show([...critical, ...mild, ...left].slice(0, drawn));
    trouble.show(troubled.findings.slice(0, 6), around, troubled.total);
    earlier.show(overview.ended, withLaterHarm(around, overview.ended));
  }
  const parts = [head, notices, faults, warnings, waiting, failed, picture, trouble, earlier];
  return { node: h('div', { class: 'stack' }, parts.map((part) => part.node)), update };
}
