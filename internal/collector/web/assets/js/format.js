// Numbers and times as text.
import { h } from './dom.js';

export const count = (n) => Math.round(n ?? 0).toLocaleString('en');

export const plural = (n, one, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;

export const percent = (fraction) => `${(fraction * 100).toLocaleString('en', { maximumSignificantDigits: fraction > 0.1 ? 3 : 2 })}%`;

export function duration(ms) {
  const s = Math.max(0, ms) / 1000;
  if (s < 90) return `${Math.round(s)} s`;
  if (s < 5400) return `${Math.round(s / 60)} min`;
  if (s < 172800) return `${Math.round(s / 3600)} h`;
  return `${Math.round(s / 86400)} days`;
}

// Times are in UTC, like the switch logs that they get compared with.
export const utc = (time, digits = 0) => new Date(time).toISOString().slice(0, digits ? 20 + digits : 19).replace('T', ' ');

// The first and last moments of the UTC minute that a datetime-local field holds. They are '' if it is empty.
export const minuteStart = (text) => text && new Date(`${text}Z`).toISOString();

export const minuteEnd = (text) => text && new Date(Date.parse(`${text}Z`) + 59999).toISOString();

export const naturally = new Intl.Collator('en', { numeric: true }).compare;

// Ages count on the collector's clock, since the browser's may be wrong.
let collectorAhead = 0;

export const now = () => Date.now() + collectorAhead;

export function setNow(time) {
  collectorAhead = Date.parse(time) - Date.now();
}

function age(time, ongoing) {
  const ms = now() - Date.parse(time);
  if (ongoing && ms < ongoing) return 'ongoing';
  return ms < -60000 ? `in ${duration(-ms)}` : `${duration(ms)} ago`;
}

// A relative time that tickAges keeps current. It reads "ongoing" for so many milliseconds, if any are given.
export const ago = (time, ongoing) =>
  h('time', { datetime: time, title: `${utc(time)} UTC`, 'data-ongoing': ongoing }, age(time, ongoing));

export function tickAges() {
  for (const element of document.querySelectorAll('time')) {
    const text = age(element.dateTime, Number(element.dataset.ongoing));
    if (text !== element.textContent) element.textContent = text;
  }
}
