// Harmed probes over a finding's life.
import { svg } from '../dom.js';
import { count, plural, utc } from '../format.js';
import { tone } from '../finding.js';

const [width, height, left, right, top, bottom] = [560, 210, 44, 8, 20, 24];

export function timeline(f) {
  const [started, moments] = [Date.parse(f.started), f.timeline];
  // A bar lasts until the next, and the last is as long as the shortest of the others.
  const gaps = moments.slice(1).map((m, i) => m.offset_ms - moments[i].offset_ms);
  gaps.push(gaps.length ? Math.min(...gaps) : Math.max(100, Date.parse(f.last_seen) - started));
  const opened = Date.parse(f.opened) - started;
  const evidence = moments.at(-1).offset_ms + gaps.at(-1);
  // A report that came hours late must not squeeze the bars into a line.
  const showOpened = opened >= 0 && opened < Math.max(evidence * 3, 15000);
  const span = Math.max(evidence, showOpened ? opened * 1.03 : 0);
  const most = Math.max(1, ...moments.map((m) => m.harmed));
  const x = (ms) => left + (ms / span) * (width - left - right);
  const y = (n) => height - bottom - (n / most) * (height - top - bottom);
  const clock = (ms) => (span > 86400000 ? utc(started + ms).slice(5, 16) : utc(started + ms, span < 20000 ? 1 : 0).slice(11));
  const late = opened > span * 0.7;

  return svg('svg', { class: `timeline ${tone(f)}`, viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'Harmed probes over time' },
    [0, most].map((n) => [
      svg('line', { class: 'grid', x1: left, x2: width - right, y1: y(n), y2: y(n) }),
      svg('text', { x: left - 6, y: y(n) + 4, 'text-anchor': 'end' }, n < 100000 ? count(n) : n.toExponential(0)),
    ]),
    moments.map((m, i) => m.harmed > 0 && svg('rect', {
      x: x(m.offset_ms), width: Math.max(1.5, x(gaps[i]) - left - 1), y: Math.min(y(m.harmed), y(0) - 2), height: Math.max(2, y(0) - y(m.harmed)),
    }, svg('title', {}, `${clock(m.offset_ms)}: ${plural(m.harmed, 'probe')}`))),
    showOpened && [
      svg('line', { class: 'opened', x1: x(opened), x2: x(opened), y1: 4, y2: y(0) }),
      svg('text', { x: x(opened) + (late ? -5 : 5), y: 12, 'text-anchor': late ? 'end' : 'start' }, `found after ${(opened / 1000).toFixed(1)} s`),
    ],
    ['start', 'middle', 'end'].map((anchor, i) => svg('text', { x: x((span * i) / 2), y: height - 6, 'text-anchor': anchor }, clock((span * i) / 2))));
}
