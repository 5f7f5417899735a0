package locate

import (
	"fmt"
	"hash/fnv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// backlogs is how long a new leader takes to get what agents have spooled, and to weigh that with what it has read again.
const backlogs = 15 * time.Second

// rollCall keeps a new leader from weighing anything until the agents have checked in. Before that it has only
// the tallies of those that reported harm, and only a part of their reports, so it would judge worse than its predecessor did.
type rollCall struct {
	expected int
	absent   map[string]bool
	answered api.Instant // the latest first answer
	done     bool
	again    api.Instant // when what was weighed at its end is weighed again, or 0
}

func (r *rollCall) expect(agent string) {
	if r.absent == nil {
		r.absent = map[string]bool{}
	}
	r.expected, r.absent[agent] = r.expected+1, true
}

func (r *rollCall) answer(agent string, now api.Instant) {
	if r.absent[agent] {
		r.answered = now
		delete(r.absent, agent)
	}
}

// over reports whether nearly all agents have answered, or the rest seem not to be coming.
func (r *rollCall) over(began, now api.Instant) bool {
	const oneIn, lull, longest = 50, 2 * time.Second, 5 * time.Second
	if !r.done && (len(r.absent) <= r.expected/oneIn || now.Sub(max(began, r.answered)) > lull || now.Sub(began) > longest) {
		if r.absent, r.done = nil, true; r.expected > 0 {
			r.again = now.Add(lull)
		}
	}
	return r.done
}

// Skip tells a new Locator when the last report that it will not be given was saved. It cannot judge the unanswered visits
// up to then, since a peer may have said there that only the acknowledgements were lost.
// Late losses of that time are only a part of what was lost then.
func (l *Locator) Skip(saved api.Instant) {
	l.unread = saved
	l.pools[0].Lacks(saved)
}

// reweigh has all hits weighed once more, with the surveys and tallies that have come since the roll call.
func (l *Locator) reweigh() {
	if l.roll.again == 0 || l.now < l.roll.again {
		return
	}
	l.roll.again = 0
	for _, w := range l.pools {
		w.TouchAll()
	}
}

// takingOver reports whether the Locator has lately succeeded another.
func (l *Locator) takingOver() bool {
	return l.roll.expected > 0 && l.now.Sub(l.publisher.Began) < backlogs
}

// expiry returns the time by which hits age. Those that a new leader has read again stay until the agents' backlogs
// have joined them, however long there was no leader.
func (l *Locator) expiry() api.Instant {
	if l.now.Sub(l.publisher.Began) < backlogs {
		return min(l.now, l.began.Add(pool.Horizon))
	}
	return l.now
}

// numbering returns a digest of how a fabric numbers its links, devices, ends and racks.
func numbering(f *route.Fabric) uint64 {
	hash := fnv.New64a()
	for i := range f.Links {
		l := &f.Links[i]
		fmt.Fprintln(hash, l.From, f.Devices[l.From].Name, l.FromPort, l.To)
	}
	for _, e := range f.Ends {
		fmt.Fprintln(hash, e.Addr, e.Rack)
	}
	return hash.Sum64()
}

// Settled returns the last report that the next leader can do without, once the findings that Step has returned are saved.
// It must read every flip that is in none of them. Until this one has had time to weigh all, it must also read those
// after inherited, which is what the last leader had Settled.
func (l *Locator) Settled(inherited uint64) uint64 {
	settled := l.findings.FlipsThrough(l.publisher.Seq)
	if began := l.publisher.Began; began == 0 || l.now.Sub(began) < backlogs {
		return min(settled, inherited)
	}
	return settled
}
