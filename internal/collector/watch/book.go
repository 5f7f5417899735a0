package watch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// The history lies in the store's notes, which every version replicates.
const (
	markNote = "watch/mark"
	openNote = "watch/open" // the records that may still grow
	daysNote = "watch/days"
)

func pageNote(day moment, s shelf, n int) string {
	return fmt.Sprintf("watch/page/%d/%d/%d", day, s, n)
}
func layoutNote(s subject) string { return fmt.Sprintf("watch/layout/%x", s) }

const (
	pageSize = 484 * recordSize // just under four pages of the store's file
	// maxBytes bounds the history. The days that were written first go first.
	maxBytes = 512 << 20
	// These stand for the end of an open record that the last look carried on: to mark.Through, or to the look itself.
	toMark, toLook moment = 0, 1
)

// Notes returns a note of the store, or nil.
type Notes func(name string) []byte

// mark is how far the history goes.
type mark struct {
	Through api.Instant `json:"through"`
	Looked  api.Instant `json:"looked"`
	Offset  moment      `json:"offset"` // from the fleet timeline to the wall clock
	Began   moment      `json:"began"`
	Judged  moment      `json:"judged"`         // harm up to then is in the findings
	Eras    []era       `json:"eras,omitempty"` // before that of Offset
}

func (m mark) wall(at api.Instant) moment { return moment(at) + m.Offset }

// volume is the closed records of one day. Those that last longer are cut at midnight.
type volume struct {
	Day        moment          `json:"day"`                  // since 1970
	Pages      [2]int          `json:"pages"`                // by shelf
	Topologies map[subject]int `json:"topologies,omitempty"` // in use that day, with their sizes
}

// book reads and writes the history.
type book struct {
	mark
	days    []volume // in the order that they were begun
	saved   Notes
	changes map[string][]byte // yet to be saved
}

func openBook(saved Notes) (*book, error) {
	b := &book{saved: saved, changes: map[string][]byte{}}
	if data := saved(markNote); data != nil {
		return b, errors.Join(json.Unmarshal(data, &b.mark), json.Unmarshal(saved(daysNote), &b.days))
	}
	return b, nil
}

func (b *book) note(name string) []byte {
	if data, ok := b.changes[name]; ok {
		return data
	}
	return b.saved(name)
}

// set changes a note, unless it is as it should be.
func (b *book) set(name string, data []byte) {
	if !bytes.Equal(b.note(name), data) {
		b.changes[name] = data
	}
}

func (b *book) volume(day moment) *volume {
	i := slices.IndexFunc(b.days, func(v volume) bool { return v.Day == day })
	if i < 0 {
		i, b.days = len(b.days), append(b.days, volume{Day: day})
	}
	return &b.days[i]
}

// add saves a record that has ended.
func (b *book) add(r record) {
	for d := r.from / day; d == r.from/day || d*day < r.until; d++ {
		s := r.subject.shelf()
		pages := &b.volume(d).Pages[s]
		page := b.note(pageNote(d, s, *pages-1))
		if *pages == 0 || len(page) >= pageSize {
			*pages, page = *pages+1, nil
		}
		b.changes[pageNote(d, s, *pages-1)] = record{r.fact, r.within(span{d * day, (d + 1) * day})}.appendTo(page)
	}
}

// each visits a shelf's records that meet a span.
func (b *book) each(s shelf, during span, visit func(record)) {
	for _, v := range b.days {
		for n := 0; n < v.Pages[s] && during.meets(span{v.Day * day, (v.Day + 1) * day}); n++ {
			for r := range records(b.note(pageNote(v.Day, s, n))) {
				if r.meets(during) {
					visit(r)
				}
			}
		}
	}
	for _, r := range b.open() {
		if r.subject.shelf() == s && r.meets(during) {
			visit(r)
		}
	}
}

func (b *book) open() []record {
	all := slices.Collect(records(b.note(openNote)))
	for i := range all {
		switch all[i].until {
		case toMark:
			all[i].until = b.wall(b.Through)
		case toLook:
			all[i].until = b.wall(b.Looked)
		}
	}
	return all
}

// keepTopology has a topology kept for as long as a day is.
func (b *book) keepTopology(on moment, id subject, t *topology.Topology) {
	v := b.volume(on)
	if v.Topologies[id] > 0 {
		return
	}
	data := b.note(layoutNote(id))
	if data == nil {
		data = layoutOf(t).encode()
		b.changes[layoutNote(id)] = data
	}
	if v.Topologies == nil {
		v.Topologies = map[subject]int{}
	}
	v.Topologies[id] = len(data)
}

func (b *book) size() (total int) {
	counted := map[subject]bool{}
	for _, v := range b.days {
		total += (v.Pages[ofHosts] + v.Pages[ofLinks]) * pageSize
		for id, size := range v.Topologies {
			if !counted[id] {
				total, counted[id] = total+size, true
			}
		}
	}
	return total
}

// prune drops a day if there are too many, or they are too large. It counts days and not their dates, so a wrong clock erases nothing.
func (b *book) prune(days int) {
	if len(b.days) < 2 || len(b.days) <= days && b.size() <= maxBytes {
		return
	}
	oldest := b.days[0]
	b.days = b.days[1:]
	for s, pages := range oldest.Pages {
		for n := range pages {
			b.changes[pageNote(oldest.Day, shelf(s), n)] = nil
		}
	}
	for id := range oldest.Topologies {
		if !slices.ContainsFunc(b.days, func(v volume) bool { return v.Topologies[id] > 0 }) {
			b.changes[layoutNote(id)] = nil
		}
	}
}

// take returns the notes to save.
func (b *book) take() map[string][]byte {
	for name, v := range map[string]any{markNote: b.mark, daysNote: b.days} {
		data, _ := json.Marshal(v) // numbers always encode
		b.set(name, data)
	}
	changes := b.changes
	b.changes = map[string][]byte{}
	return changes
}
