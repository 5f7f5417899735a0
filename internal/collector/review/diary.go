// Package review says what failed during a span of weeks or months. It does no I/O.
//
// Times of harm come from the findings, and unwatched times from package watch. A diary adds what neither keeps:
// each day's round trips by rack, the rates that lasting faults had on that day, and the links' faint loss.
package review

import (
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/latency"
	"dropsight/internal/collector/linkloss"
)

// SampleEvery is the time between two entries in the diary. A failover loses the round trips since the last.
const SampleEvery = 5 * time.Minute

const dayLength = 24 * time.Hour

// Notes returns a note of the store, or nil.
type Notes = func(name string) []byte

// day is one UTC day of the diary.
type day struct {
	RoundTrips map[api.StableID]latency.Histogram `json:"round_trips"` // by the rack's switch
	Rates      Rates                              `json:"rates"`
}

type mean struct {
	_      struct{} `cbor:",toarray"`
	Sum    float64
	Weight float64
}

func (m *mean) add(value, weight float64) { m.Sum, m.Weight = m.Sum+value*weight, m.Weight+weight }

func (m *mean) join(more mean) { m.Sum, m.Weight = m.Sum+more.Sum, m.Weight+more.Weight }

func (m mean) value() float64 {
	if m.Weight == 0 {
		return 0
	}
	return m.Sum / m.Weight
}

// Rates has the mean rate of each finding while it was open. A weight of 1 stands for SampleEvery.
type Rates map[string]mean

// Add notes that an open finding has had its present rate for so long.
func (r Rates) Add(f *Outline, lasted time.Duration) {
	if rate := r[f.id]; f.harmsPackets && f.lossRate > 0 {
		rate.add(f.lossRate, lasted.Seconds()/SampleEvery.Seconds())
		r[f.id] = rate
	}
}

func dayOf(t time.Time) int64 { return t.Unix() / int64(dayLength.Seconds()) }

func dayNote(n int64) string { return fmt.Sprint("review/day/", n) }

func lossNote(n int64) string { return fmt.Sprint("review/loss/", n) }

// daysNote lists the days that the diary has, in the order in which they were begun.
const daysNote = "review/days"

func read[T any](saved Notes, name string) (value T, err error) {
	if data := saved(name); data != nil {
		err = api.Unmarshal(data, &value)
	}
	return value, err
}

// Sample is what has happened since the last entry.
type Sample struct {
	At         time.Time
	RoundTrips map[api.StableID]latency.Histogram
	Rates      Rates
	Loss       linkloss.Stretch
}

// Enter returns the notes that add a sample to the diary, and keep that to so long.
// It counts days and not their dates, so a wrong clock erases nothing.
func Enter(saved Notes, s Sample, keep time.Duration) (map[string][]byte, error) {
	today := dayOf(s.At)
	d, err := read[day](saved, dayNote(today))
	if err != nil {
		return nil, err
	}
	notes := map[string][]byte{}
	if d.Rates == nil {
		d = day{map[api.StableID]latency.Histogram{}, Rates{}}
		days, err := read[[]int64](saved, daysNote)
		if err != nil {
			return nil, err
		}
		for days = append(days, today); len(days) > int(keep/dayLength)+2; days = days[1:] {
			notes[dayNote(days[0])], notes[lossNote(days[0])] = nil, nil
		}
		if notes[daysNote], err = api.Marshal(days); err != nil {
			return nil, err
		}
	}
	for rack, h := range s.RoundTrips {
		d.RoundTrips[rack] = d.RoundTrips[rack].Plus(h)
	}
	for id, rate := range s.Rates {
		rate.join(d.Rates[id])
		d.Rates[id] = rate
	}
	if len(s.Loss.Counts) > 0 {
		var earlier linkloss.Stretch
		if err := earlier.Decode(saved(lossNote(today))); err != nil {
			return nil, err
		}
		notes[lossNote(today)] = earlier.Plus(s.Loss).Encode()
	}
	notes[dayNote(today)], err = api.Marshal(d)
	return notes, err
}

// readDays returns the days of the diary that a span touches.
func readDays(saved Notes, since, until time.Time) (map[int64]day, error) {
	numbers, err := read[[]int64](saved, daysNote)
	days := map[int64]day{}
	for _, n := range numbers {
		if err == nil && n >= dayOf(since) && n <= dayOf(until) {
			days[n], err = read[day](saved, dayNote(n))
		}
	}
	return days, err
}
