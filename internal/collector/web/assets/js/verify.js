// Has the fleet test a link, and shows the results.
import { operatorButton } from './actions.js';
import { request } from './api.js';
import { userName } from './dialog.js';
import { card, h, note, region, table } from './dom.js';
import { linkLine, linkText } from './finding.js';
import { ago, count, percent } from './format.js';
import { refresh } from './live.js';
import { isOutdated, testTag } from './standing.js';

const shownInFull = 4;
// A test may wait in a queue, and takes minutes under a low limit on traffic.
export const testWait = 30 * 60000;

const identity = (test) => `${Date.parse(test.at)} ${test.directions?.[0] && linkText(test.directions[0].link)}`;

const result = (test, i) => h('div', { class: 'test', 'data-key': identity(test) },
  h('p', {}, testTag(test.outdated ? 'outdated' : test.outcome), ' ', test.summary, ' ', h('span', { class: 'muted' }, ago(test.at), test.by && `, by ${test.by}`)),
  i < shownInFull && table(['Direction', '>Sent', '>Lost', '>Corrupt', '>Loss is under (95%)'], test.directions ?? [], (d) =>
    [linkLine(d.link), count(d.sent), count(d.lost), count(d.corrupt), d.outcome === 'untested' ? 'not tested' : percent(d.loss_rate_high)]),
  i < shownInFull && test.traffic && test.directions.some((d) => d.outcome === 'clean') && note(test.traffic.summary));

function results(tests, busy, problem) {
  const distinct = [...new Map(tests.map((test) => [identity(test), test])).values()].sort((a, b) => Date.parse(b.at) - Date.parse(a.at));
  return (distinct.length > 0 || busy || problem) && card('Tests', 'Bursts of probes that were traced across the link.',
    busy && note('Testing… Under a low limit on traffic, this takes minutes.'), problem && h('p', { class: 'problem', role: 'alert' }, `No result: ${problem}`), distinct.map(result));
}

// target is { finding } or { device, port }. show takes the saved tests, and the findings whose harm may have followed them.
export function verifier(target) {
  const { node, show } = region(results);
  const fresh = [];
  let [busy, problem] = [false, ''];

  async function run(session) {
    if (busy) return;
    [busy, problem] = [true, ''];
    refresh();
    try {
      fresh.push(...JSON.parse(await request('verify', { body: { ...target, by: userName(session) }, timeout: testWait })));
    } catch (error) {
      problem = error.message;
    }
    busy = false;
    refresh();
  }
  return {
    node,
    button: (session) => operatorButton('Verify', session, { title: 'Test the link now, each way', onclick: () => run(session) }),
    show: (saved, findings) =>
      show([...saved, ...fresh].map((test) => ({ ...test, outdated: test.outcome === 'clean' && isOutdated(test, findings) })), busy, problem),
  };
}
