// Routes addresses to views, and says when the collector cannot be reached.
//
// A view is a function of (query, id) that returns { node, update(state) }.
import { takeToken } from './api.js';
import { h, note, region, replace } from './dom.js';
import { duration, tickAges } from './format.js';
import { state, watch } from './live.js';
import { verdict } from './verdict.js';
import { betweenView } from './views/between.js';
import { coverageView } from './views/coverage.js';
import { findingView } from './views/finding.js';
import { historyView } from './views/history.js';
import { hostsView } from './views/hosts.js';
import { linkView } from './views/link.js';
import { nowView } from './views/now.js';
import { pathView } from './views/path.js';
import { latencyView, lossView } from './views/racks.js';
import { reviewView } from './views/review.js';
import { silencesView } from './views/silences.js';
import { verifyView } from './views/verify.js';

const views = new Map(Object.entries({
  findings: findingView, link: linkView, history: historyView, loss: lossView, latency: latencyView,
  between: betweenView, path: pathView, review: reviewView, verify: verifyView,
  hosts: hostsView, coverage: coverageView, silences: silencesView,
}));
const main = document.querySelector('main');
let view;

function route() {
  takeToken();
  for (const dialog of document.querySelectorAll('dialog')) dialog.close(); // It belongs to the view that is left.
  const [, page = '', id = '', query] = location.hash.match(/^#\/(\w*)\/?([^?]*)\??(.*)$/) ?? [];
  view = (views.get(page) ?? nowView)(new URLSearchParams(query), id);
  for (const a of document.querySelectorAll('nav a')) a.ariaCurrent = a.hash === `#/${page}` ? 'page' : null;
  scrollTo(0, 0);
}

const outage = region((stale, locked, reason) => {
  if (locked) {
    return [h('b', {}, 'This browser is not signed in. '), 'Run ', h('code', {}, 'dropsight ui'),
      ' and open the address that it prints, then come back to this tab.'];
  }
  return stale && [h('b', {}, 'The collector cannot be reached, so faults may be going unseen. '), `Retrying: ${reason}.`];
}, document.querySelector('#outage'));

const pulse = region((tone, text) => h('span', { class: `pulse ${tone}` }, text), document.querySelector('#pulse'));

function update() {
  const current = state();
  const { overview, stale, locked, error, at } = current;
  document.body.classList.toggle('stale', stale);
  outage.show(stale, locked, error?.message ?? 'no answer yet');
  if (stale) pulse.show('loss', at ? `No data for ${duration(Date.now() - at)}` : 'No data');
  else pulse.show(overview ? 'good' : 'past', overview ? 'Live' : 'Connecting');
  document.title = `${verdict(current).text} · dropsight`;
  if (!overview) {
    replace(main, !stale && note('Waiting for the collector…'));
    return;
  }
  if (view.node.parentNode !== main) replace(main, view.node);
  view.update(current);
  tickAges();
}

addEventListener('hashchange', () => {
  route();
  update();
});
route();
watch(update);
