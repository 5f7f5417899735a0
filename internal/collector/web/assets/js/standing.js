// What has happened to a finding since: silences, tests, drains and later harm.
import { tag } from './dom.js';
import { isCable, isLinkFault, linksOf, outcomeTag, tone } from './finding.js';
import { latest } from './live.js';

// A finding's links, each with its ids if the finding has any.
const identified = (f) => (f.link && !isCable(f) ? [f.link] : linksOf(f)).map((l, i) => ({ ...l, ids: f.ids?.links?.[i] ?? {} }));

const cableOf = (l) => JSON.stringify([[l.from_device, l.from_port], [l.to_device, l.to_port]].sort());

// Whether a test was of a link's cable. Names count only where an id is missing.
const covers = (test, l) => (test.directions ?? []).some((d) => (d.link_id && l.ids.link ? d.link_id === l.ids.link : cableOf(d.link) === cableOf(l)));

const sameCable = (a, b) => (b.directions?.length ? b.directions.some((d) => covers(a, { ...d.link, ids: { link: d.link_id } })) : !a.directions?.length);

const isAfter = (a, b) => Date.parse(a) > Date.parse(b);

const blames = (f) => isLinkFault(f) && f.state !== 'withdrawn' && f.kind !== 'congestion';

const gist = ({ id, ids, link, suspects, state, last_seen: seen }) => ({ id, ids, link, suspects, last_seen: state === 'open' ? undefined : seen });

// The part of the overview that says anything about other findings. It stays the same while only counts grow.
export const surroundings = ({ silences, open, missed, unrepaired = [], ended }) => alongside({
  silences: silences.map(({ device, port, device_id: id, link_ids: cable }) => ({ device, port, id, cable })),
  unrepaired: unrepaired.map((f) => f.id), faults: [], unchecked: [],
}, [...open, ...missed, ...unrepaired, ...ended]);

// Adds findings that the overview may be too recent to have.
export const alongside = (around, findings) => ({ ...around, faults: [...around.faults, ...findings.filter(blames).map(gist)] });

// Adds the findings that could have outdated the clean tests of some others, since a filtered list lacks them.
// Until those of a cable have come, it is among the unchecked.
export function withLaterHarm(around, findings) {
  const [later, unchecked] = [[], []];
  for (const test of findings.flatMap((f) => latestTests(f).filter((t) => t.outcome === 'clean' && t.directions?.length && !isOutdated(t, [f])))) {
    const l = test.directions[0].link;
    const { value } = latest(`findings?${new URLSearchParams({ q: `${l.from_device}:${l.from_port}`, since: test.at, limit: 20 })}`, 10000);
    if (value) later.push(...value);
    else unchecked.push(test);
  }
  return { ...alongside(around, later), unchecked };
}

// As the collector decides it: a shortlist is silenced only if every link on it is.
export function isSilenced(f, { silences }) {
  const same = (a, b) => a.toLowerCase() === b.toLowerCase();
  const onDevice = (m, device, id) => (m.id && id ? m.id === id : same(m.device, device));
  const muted = (device, id, port = '', link = '') => silences.some((m) =>
    (m.cable && link ? m.cable.includes(link) : onDevice(m, device, id) && (!m.port || same(m.port, port))));
  const whole = !f.link && (f.device || f.host);
  const links = identified(f);
  if (whole) return muted(whole, f.ids?.device ?? f.ids?.host);
  return links.length > 0 && links.every((l) => muted(l.from_device, l.ids.from, l.from_port, l.ids.link) || muted(l.to_device, l.ids.to, l.to_port, l.ids.link));
}

// Whether any of the findings shows harm on a test's cable after it.
export const isOutdated = (test, findings) => findings.some((f) => blames(f) && identified(f).some((l) => covers(test, l)) &&
  (!f.last_seen || !isAfter(test.at, f.last_seen)));

// The latest test of each of a finding's cables. One that settled nothing does not replace one that did.
function latestTests(f) {
  let kept = [];
  const stands = (test) => test.outcome === 'harmed' || isAfter(test.at, f.last_seen);
  for (const test of f.verified ?? []) {
    const same = (old) => sameCable(old, test) || identified(f).some((l) => covers(old, l) && covers(test, l));
    if (test.outcome !== 'untested' || !kept.some((old) => same(old) && stands(old))) kept = [...kept.filter((old) => !same(old)), test];
  }
  return kept;
}

// What a finding's tests show now: 'clean', 'harmed', 'partly' if only some cables are clean, 'outdated' if harm followed a clean test,
// 'untested', or undefined without any test, or while it is not known whether a clean one still counts.
function proofOf(f, { faults, unchecked }) {
  const tests = latestTests(f);
  const clean = tests.filter((test) => test.outcome === 'clean');
  if (tests.some((test) => test.outcome === 'harmed')) return 'harmed';
  if (clean.some((test) => isOutdated(test, [f, ...faults.filter((other) => other.id !== f.id)]))) return 'outdated';
  if (!clean.length) return tests.length ? 'untested' : undefined;
  if (clean.some((test) => unchecked.some((other) => sameCable(other, test)))) return undefined;
  return identified(f).every((l) => clean.some((test) => covers(test, l))) ? 'clean' : 'partly';
}

export const testTag = (outcome, prefix = '') => outcomeTag(outcome, {
  outdated: 'harmed since a clean test', partly: 'only some links tested clean',
}[outcome] ?? prefix + outcome);

const isDrained = (f, around, proof) => f.state === 'closed' && proof !== 'harmed' && around.unrepaired.includes(f.id);

const afterTests = {
  clean: 'A test since the harm found no fault, so the repair is proven.',
  outdated: 'It tested clean, and has been harmed again since. See the link’s history.',
  partly: 'Some of these links tested clean. Nothing is proven for the others.',
};

const endings = {
  under_traffic: 'The harm stopped while probes still crossed the link. Verify it before you call it repaired.',
  drained: 'The harm stopped because routes moved off the link. That is no repair. The link is tested when traffic returns.',
};

// What the finding's state does and does not mean.
export function caveat(f, around) {
  const [open, proof] = [f.state === 'open', proofOf(f, around)];
  if (f.state === 'withdrawn') return 'Later evidence took this back. Do not act on it.';
  if (!isLinkFault(f)) return 'No link is blamed for this.';
  if (f.kind === 'congestion') return `A full queue dropped these.${open ? ' Draining the link would add to the load on the others.' : ''}`;
  if (f.kind === 'harm') {
    return open ? 'It is too soon to say whether the probes are lost or late. It alerts once that is known.' : 'It ended before anything showed whether the probes were lost or late.';
  }
  if (open) return proof === 'outdated' && 'The fault has shown since the link tested clean, so it is not repaired.';
  if (proof === 'harmed') return 'The last test found the fault. Repair the link, and verify it again.';
  if (isDrained(f, around, proof) && f.ending !== 'drained') return 'No probes cross the link now, as when it is drained. That is no repair. Verify it once traffic returns.';
  if (f.ending === 'drained' && proof === 'untested' && !isDrained(f, around, proof)) return 'The link was drained, and no test has settled whether it is repaired. Verify it.';
  return afterTests[proof] ?? endings[f.ending] ?? 'The harm has stopped. That does not show that anything was repaired.';
}

export function tags(f, around) {
  const proof = proofOf(f, around);
  return [
    tag(f.state, f.state === 'open' ? tone(f) : ''),
    isDrained(f, around, proof) ? tag('drained', 'warn') : f.ending === 'drained' && tag('was drained'),
    proof && testTag(proof, 'last test: '),
    f.acknowledged && tag(`acknowledged by ${f.acknowledged.by}`, 'taken'),
    isSilenced(f, around) && tag('silenced'),
  ];
}
