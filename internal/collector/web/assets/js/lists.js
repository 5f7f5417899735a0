// Tables of findings.
import { h, shortTable, tag } from './dom.js';
import { ago, duration, utc } from './format.js';
import { harm, href, subject, tags, tone } from './finding.js';

const open = (f) => h('a', { href: href(f), class: 'row-link' }, subject(f));

// The numbers are those of the fabric picture.
export const faultTable = (faults, silenced) =>
  shortTable(['', 'Link, in the direction of travel', 'Harm', 'Began', 'Last seen', ''], faults, (f, i) => [
    h('span', { class: `badge ${tone(f)} ${f.state}` }, i + 1), open(f), h('b', { class: `harm ${tone(f)}` }, harm(f)),
    ago(f.started), ago(f.last_seen), tags(f, silenced.includes(f.id)),
  ]);

export const troubleTable = (findings, silenced, limit) =>
  shortTable(['Where', 'Trouble', 'Began', ''], findings, (f) => [
    open(f), harm(f), ago(f.started), tags(f, silenced.includes(f.id)),
  ], limit);

export const pastTable = (findings, silenced, limit) =>
  shortTable(['Began (UTC)', 'Kind', 'Where', 'What', '>Lasted', ''], findings, (f) => [
    utc(f.started), tag(f.kind, tone(f)), open(f), harm(f),
    duration(Date.parse(f.last_seen) - Date.parse(f.started)), tags(f, silenced.includes(f.id)),
  ], limit);

export const newestFirst = (findings) => (findings ?? []).toSorted((a, b) => b.from - a.from);
