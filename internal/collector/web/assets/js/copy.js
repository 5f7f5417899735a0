// Copying to the clipboard, and a finding as text for a ticket.
import { allFlips } from './charts/flips.js';
import { showDialog } from './dialog.js';
import { h, note } from './dom.js';
import {
  acknowledgementsOf, flipText, harm, href, linksOf, linkText, peakText, rangeText, remark, sizeText, subjectText,
  tupleText, wordsOf,
} from './finding.js';
import { percent, plural, utc } from './format.js';
import { caveat } from './standing.js';

// Browsers keep the clipboard from a page on plain HTTP. The text is then offered for copying by hand.
async function copy(button, text) {
  try {
    await navigator.clipboard.writeText(text);
    button.classList.add('copied');
    setTimeout(() => button.classList.remove('copied'), 1500);
  } catch {
    const area = h('textarea', { readonly: true, rows: 14 }, text);
    showDialog(h('form', { method: 'dialog' }, note('The browser keeps this page from the clipboard. Copy the text from here.'), area, h('button', {}, 'Close')));
    area.select();
  }
}

export const copyButton = (label, text) =>
  h('button', { 'data-key': label, onclick: ({ currentTarget }) => copy(currentTarget, text.replaceAll('→', '->').replaceAll('↔', '<->')) }, label);

const listedInTicket = 16;

export function ticket(f, around) {
  const list = (title, items, toText) => items?.length > 0 && ['', `${title}:`,
    items.slice(0, listedInTicket).map((item) => `  ${toText(item)}`), items.length > listedInTicket && `  and ${items.length - listedInTicket} more`];
  const witness = f.witnesses?.[0];
  return [
    `${subjectText(f)}: ${harm(f)}`,
    `Finding ${f.id}: ${f.severity}, ${f.kind}, ${f.state}`,
    caveat(f, around),
    `Began ${utc(f.started, 3)} UTC, last seen ${utc(f.last_seen, 3)} UTC`,
    witness && `Onset ${utc(witness.onset, 3)} UTC on the clock of ${witness.receiver}`,
    witness && `No earlier than ${utc(witness.onset_earliest, 3)} UTC (99%)`,
    f.harmed > 0 && `Harmed ${plural(f.harmed, 'probe')}`,
    rangeText(f) && `95% range of the ${wordsOf(f).share.toLowerCase()}: ${rangeText(f)}`,
    peakText(f) && `${wordsOf(f).share} at its peak: ${peakText(f)}`,
    f.classes?.length > 0 && `DSCP ${f.classes.join(', ')}`,
    f.why,
    f.drain && `Drain: ${f.drain.safety}, as ${f.drain.summary}`,
    acknowledgementsOf(f).map((ack) => `Acknowledged ${remark(ack)}`),
    !f.link && list('Links', linksOf(f), (l) => linkText(l)),
    list('Unreachable', f.unreachable, (r) => `${r.from} → ${r.to}`),
    f.by_size && list(`${wordsOf(f).share} by packet size`, f.sizes, (s) => `${sizeText(s)}: ${percent(s.loss_rate)}`),
    list('Flipped bits', f.flips && allFlips(f), (flip) => `${flipText(flip)}, ${plural(flip.count, 'time')}`),
    list('Five-tuples that were hit', f.tuples, tupleText),
    list('Tests', f.verified, (test) => `${utc(test.at)} UTC, ${test.outcome}: ${test.summary}`),
    f.verified?.findLast((test) => test.outcome === 'clean')?.traffic?.summary,
    '', new URL(href(f), location.href).href,
  ].flat(Infinity).filter((line) => typeof line === 'string').join('\n');
}
