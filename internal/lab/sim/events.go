package sim

import (
	"container/heap"
	"time"

	"dropsight/internal/api"
)

// clock runs events in order of time, and those of one instant in the order of their scheduling.
type clock struct {
	began     api.Instant // when the agents started
	now       api.Instant
	scheduled uint64
	soon      events            // those before the end of the current slot
	later     map[slot]*[]event // the others, unsorted, which keeps the heap small
	slot      slot
}

// slot numbers the stretches of slotLength on the timeline.
type slot int64

const slotLength api.Instant = 1 << 10

type event struct {
	at    api.Instant
	order uint64
	do    func()
}

func newClock(began api.Instant) clock {
	return clock{began: began, now: began, slot: slot(began / slotLength), later: map[slot]*[]event{}}
}

// Now is the time since the agents started.
func (c *clock) Now() time.Duration { return c.now.Sub(c.began) }

// since is Now for another moment.
func (c *clock) since(t api.Instant) time.Duration { return t.Sub(c.began) }

// At schedules do.
func (c *clock) At(t time.Duration, do func()) { c.after(t-c.Now(), do) }

func (c *clock) after(d time.Duration, do func()) {
	c.scheduled++
	e := event{c.now.Add(max(d, 0)), c.scheduled, do}
	s := slot(e.at / slotLength)
	if s <= c.slot {
		heap.Push(&c.soon, &event{e.at, e.order, e.do})
		return
	}
	list := c.later[s]
	if list == nil {
		list = new([]event)
		c.later[s] = list
	}
	*list = append(*list, e)
}

func (c *clock) every(d time.Duration, do func()) {
	c.after(d, func() {
		do()
		c.every(d, do)
	})
}

// runUntil does every event up to and at the given time.
func (c *clock) runUntil(until api.Instant) {
	for {
		for len(c.soon) > 0 && c.soon[0].at <= until {
			e := heap.Pop(&c.soon).(*event)
			c.now = e.at
			e.do()
		}
		if c.slot >= slot(until/slotLength) {
			c.now = until
			return
		}
		c.slot++
		if list := c.later[c.slot]; list != nil {
			delete(c.later, c.slot)
			for i := range *list {
				c.soon = append(c.soon, &(*list)[i])
			}
			heap.Init(&c.soon)
		}
	}
}

type events []*event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(v any)   { *e = append(*e, v.(*event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
