package watch

import (
	"encoding/json"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// UnweighedNote lists the spans whose reports were saved, but will never be weighed.
const UnweighedNote = "watch/unweighed"

// maxUnweighed bounds those. The oldest are joined.
const maxUnweighed = 64

func readUnweighed(tx *kv.Tx) (spans [][2]moment, err error) {
	if note := store.Note(tx, UnweighedNote); note != nil {
		err = json.Unmarshal(note, &spans)
	}
	return spans, err
}

// noteUnweighed returns the notes that add a span. There are none if it is empty, or if no history has begun.
func noteUnweighed(tx *kv.Tx, spanOf func(mark) span) (notes map[string][]byte, err error) {
	b, err := openBook(func(name string) []byte { return store.Note(tx, name) })
	s := spanOf(b.mark)
	if err != nil || b.Began == 0 || s.empty() {
		return nil, err
	}
	spans, err := readUnweighed(tx)
	if err != nil {
		return nil, err
	}
	spans = append(spans, [2]moment{s.from, s.until})
	if len(spans) > maxUnweighed {
		spans[1] = [2]moment{min(spans[0][0], spans[1][0]), max(spans[0][1], spans[1][1])}
		spans = spans[1:]
	}
	note, err := json.Marshal(spans)
	return map[string][]byte{UnweighedNote: note}, err
}

// GapOfReport returns the notes that keep the time of a report, which no locator can take in, from passing for clean.
func GapOfReport(tx *kv.Tx, saved api.Instant) (map[string][]byte, error) {
	return noteUnweighed(tx, func(m mark) span { return span{m.wall(saved.Add(-lag)) - unsettled, m.wall(saved)} })
}

// GapOfPruned does the same for the reports that a leader of an older release has removed unread, if there are any.
func GapOfPruned(tx *kv.Tx) (map[string][]byte, error) {
	until, err := store.PrunedUnread(tx)
	if until == 0 {
		return nil, err
	}
	return noteUnweighed(tx, func(m mark) span { return span{m.Judged, m.wall(until)} })
}
