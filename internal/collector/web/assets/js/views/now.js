// The first screen: what is wrong now, and where.
import { fabricPicture } from '../charts/fabric.js';
import { card, h, note, region, table } from '../dom.js';
import { isCritical, linkLine, linkText, portHref, remark } from '../finding.js';
import { ago, count, percent, plural } from '../format.js';
import { faultTable, pastTable, troubleTable } from '../lists.js';
import { coverage } from '../live.js';
import { surroundings, withLaterHarm } from '../standing.js';
import { hostsOf, troubleOf, verdict, warningsOf } from '../verdict.js';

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

export function nowView() {
  const head = region(headline);
  const notices = region((texts, pauses, paused, hosts) => [
    pauses?.length > 0 && pauseNotice(pauses, paused, hosts),
    texts?.map((text) => h('p', { class: 'notice', 'data-key': text }, text)),
  ]);
  const faults = region((list, around, unlisted) => list.length > 0 && card('Faults',
    list.some((f) => f.state !== 'open') && 'Closed ones stay for an hour, or until acknowledged.', faultTable(list, around, 1),
    unlisted > 0 && h('a', { href: '#/history?hours=1&state=closed' }, `And ${count(unlisted)} more that closed`)));
  const warnings = region((list, around, first) => list.length > 0 && card('Warnings', 'These page nobody.', faultTable(list, around, first)));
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
    const { overview } = state;
    const { missed, unrepaired = [], failed_tests: failures = [], status } = overview;
    const around = surroundings(overview);
    const troubled = troubleOf(overview);
    const collectors = status.collectors ?? [];
    const up = collectors.filter((c) => c.role === 'leader' || c.role === 'follower').length;
    head.show(verdict(state), troubled.total, coverage().value?.thin, up, collectors.length, status.background);
    notices.show(status.notices, status.pauses, status.paused_hosts, hostsOf(overview));
    // Open faults come oldest first, so that each keeps its number when another appears.
    const critical = [...overview.open.filter(isCritical).toReversed(), ...missed];
    const mild = warningsOf(overview).toReversed();
    faults.show(critical, around, overview.missed_count - missed.length);
    warnings.show(mild, around, critical.length + 1);
    const left = unrepaired.filter((f) => !missed.some((m) => m.id === f.id));
    waiting.show(left, around, critical.length + mild.length + 1, overview.unrepaired_count - unrepaired.length);
    failed.show(failures, overview.failed_count - failures.length);
    picture.show([...critical, ...mild, ...left]);
    trouble.show(troubled.findings.slice(0, 6), around, troubled.total);
    earlier.show(overview.ended, withLaterHarm(around, overview.ended));
  }
  const parts = [head, notices, faults, warnings, waiting, failed, picture, trouble, earlier];
  return { node: h('div', { class: 'stack' }, parts.map((part) => part.node)), update };
}
