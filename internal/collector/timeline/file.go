package timeline

import (
	"errors"
	"math"
	"os"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

const recordKey = "timeline"

// unsaid stays as the Skew in what an older version wrote. This host's wall clock then stands for the group's.
const unsaid = math.MinInt64

// The file is rewritten when it would mislead a restart by more than these, or has grown old.
const (
	offsetSlack = time.Millisecond
	wallSlack   = 50 * time.Millisecond
	saveEvery   = 10 * time.Minute
)

// record is one moment on all of a host's clocks.
type record struct {
	Reading
	Boot string        `json:"boot"`
	Mono time.Duration `json:"mono"`
	Wall time.Time     `json:"wall"`
}

// Open resumes the timeline from the file at path. Without a sound one it starts from the wall clock.
func Open(path string) *Timeline {
	var last record
	if db, err := kv.OpenReadOnly(path); err == nil {
		last.Skew = unsaid
		if db.View(func(tx *kv.Tx) error { return api.Unmarshal(tx.Get(kv.Key(recordKey)), &last) }) != nil {
			last = record{}
		} else if last.Skew == unsaid {
			last.Skew = last.Wall.Sub(time.UnixMicro(int64(last.Now)))
		}
		db.Close()
	}
	t := &Timeline{path: path, wall: groupClock{skew: last.Skew}}
	t.offset, t.tied = last.resume(clock.Boot(), clock.Mono(), clock.Wall())
	return t
}

// resume is exact within one boot. Across boots, only the wall clock knows how long the host was down.
// The time since boot is no bound on that: the disk may have come from another host.
func (r record) resume(boot string, mono time.Duration, wall time.Time) (offset, tied api.Instant) {
	switch {
	case r.Now == 0:
		return api.Instant(wall.UnixMicro()).Add(-mono), 0
	case boot != "" && boot == r.Boot && mono >= r.Mono:
		return r.Now.Add(-r.Mono), r.Tied
	default:
		return r.Now.Add(max(wall.Sub(r.Wall), 0) - mono), 0
	}
}

// Save brings the file up to date. It seldom has to write. Only one goroutine may call it.
func (t *Timeline) Save() error {
	t.mu.Lock()
	mono, last := clock.Mono(), t.saved
	now := record{Reading: Reading{t.offset.Add(mono), t.tied, t.wall.skew}, Mono: mono, Wall: clock.Wall()}
	t.mu.Unlock()
	elapsed := now.Mono - last.Mono
	current := elapsed < saveEvery && (now.Now.Sub(last.Now)-elapsed).Abs() < offsetSlack && (now.Wall.Sub(last.Wall)-elapsed).Abs() < wallSlack
	if now.Tied == 0 || current && (now.Skew-last.Skew).Abs() < agree {
		return nil
	}
	now.Boot = clock.Boot()
	data, err := api.Marshal(now)
	if err != nil {
		return err
	}
	db, err := kv.Open(t.path)
	if errors.Is(err, kv.ErrCorrupt) {
		return os.Remove(t.path)
	} else if err != nil {
		return err
	}
	defer db.Close()
	if err = db.Update(func(tx *kv.Tx) error { tx.Put(kv.Key(recordKey), data); return nil }); err == nil {
		t.saved = now
	}
	return err
}
