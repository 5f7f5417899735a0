package term

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/timeline"
)

// Gaps returns the spans that restores lost, oldest first.
func (t *Term) Gaps(ctx context.Context) ([]api.Gap, error) { return Read(ctx, t, store.Gaps) }

// DateGaps ends the gap of a restore, and saves what the next would need to date its own. A term begins with it.
// It seldom has to write.
func (t *Term) DateGaps() {
	t.UpdateNotes(func(tx *kv.Tx) (map[string][]byte, error) {
		notes := map[string][]byte{}
		if skew := t.Timeline.Read().Skew; (skew - store.Skew(tx)).Abs() > time.Second {
			notes[store.SkewNote] = kv.Key("", uint64(skew))
		}
		gaps, err := store.Gaps(tx)
		if last := len(gaps) - 1; err == nil && last >= 0 && gaps[last].To.IsZero() {
			gaps[last].To = t.Wall().Truncate(time.Second).Add(time.Second)
			notes[store.GapsNote], err = json.Marshal(gaps)
		}
		return notes, err
	})
}

// UpdateNotes saves the notes that due gives, if there are any.
func (t *Term) UpdateNotes(due func(*kv.Tx) (map[string][]byte, error)) {
	notes, err := View(t, due)
	if err == nil && len(notes) > 0 {
		_ = t.Change(store.Change{Notes: notes}) // the next leader tries again
	}
}

// NoteSkews saves how nodes' own wall clocks stand to the timeline, if a restore would misjudge one. It seldom has to write.
func (t *Term) NoteSkews(now timeline.Skews) {
	note, err := View(t, func(tx *kv.Tx) ([]byte, error) {
		saved, err := store.OwnSkews(tx)
		if err != nil {
			return nil, err
		}
		for address, skew := range now {
			was, known := saved[address]
			if !known {
				was = store.Skew(tx)
			}
			if (skew - was).Abs() > time.Second {
				maps.Copy(saved, now)
				return json.Marshal(saved)
			}
		}
		return nil, nil
	})
	if err == nil && note != nil {
		_ = t.Change(store.Change{Notes: map[string][]byte{store.OwnSkewsNote: note}}) // the next comparison tries again
	}
}
