// Tables of findings.
import { h, table, tag } from './dom.js';
import { ago, duration, utc } from './format.js';
import { harm, href, lastSeen, subject, tone } from './finding.js';
import { alongside, tags } from './standing.js';

const key = (f) => f.id;

const open = (f) => h('a', { href: href(f), class: 'row-link', draggable: 'false' }, subject(f));

// The numbers, which go on from first, are those of the fabric picture.
export const faultTable = (faults, around, first, limit = Infinity) =>
  table(['', 'Link, in the direction of travel', 'Harm', 'Began', 'Last seen', ''], faults, (f, i) => [
    h('span', { class: `badge ${tone(f)} ${f.state}` }, first + i), open(f),
    [h('b', { class: `harm ${tone(f)}` }, harm(f)), f.mark && [' ', h('b', { class: `mark ${tone(f)}` }, f.mark)]],
    ago(f.started), lastSeen(f), tags(f, around),
  ], { key, limit });

export const troubleTable = (findings, around) =>
  table(['Where', 'Trouble', 'Began', ''], findings, (f) => [open(f), harm(f), ago(f.started), tags(f, around)], { key, limit: Infinity });

export function pastTable(findings, around) {
  const all = alongside(around, findings);
  return table(['Where', 'What', 'Kind', 'Began (UTC)', '>Lasted', ''], findings.toSorted((a, b) => b.from - a.from), (f) => [
    open(f), harm(f), tag(f.kind, tone(f)), utc(f.started),
    duration(Date.parse(f.last_seen) - Date.parse(f.started)), tags(f, all),
  ], { key, limit: Infinity });
}
