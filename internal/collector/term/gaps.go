package term

import (
	"context"
	"encoding/json"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// Gaps returns the spans that restores lost, oldest first.
func (t *Term) Gaps(ctx context.Context) ([]api.Gap, error) {
	gaps, err := Read(ctx, t, store.Gaps)
	t.endGap(gaps)
	return gaps, err
}

// endGap has a gap that is still open end now, and reports whether there was one.
func (t *Term) endGap(gaps []api.Gap) bool {
	if len(gaps) == 0 || !gaps[len(gaps)-1].To.IsZero() {
		return false
	}
	gaps[len(gaps)-1].To = t.Wall().Truncate(time.Second).Add(time.Second)
	return true
}

// dateGaps ends the gap of a restore, and saves what the next would need to date its own. It seldom has to write.
func (t *Term) dateGaps() {
	notes, err := View(t, func(tx *kv.Tx) (map[string][]byte, error) {
		notes := map[string][]byte{}
		if skew := t.Timeline.Read().Skew; (skew - store.Skew(tx)).Abs() > time.Second {
			notes[store.SkewNote] = kv.Key("", uint64(skew))
		}
		gaps, err := store.Gaps(tx)
		if err == nil && t.endGap(gaps) {
			notes[store.GapsNote], err = json.Marshal(gaps)
		}
		return notes, err
	})
	if err == nil && len(notes) > 0 {
		_ = t.Change(store.Change{Notes: notes}) // the next leader tries again
	}
}
