package store

import (
	"encoding/json"
	"errors"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// The notes that a restore needs.
const (
	GapsNote = "collector/gaps" // JSON: what Gaps returns
	SkewNote = "collector/skew" // a number: how far the group's wall clock is ahead of the timeline
	// OwnSkewsNote is JSON: the same for nodes' own wall clocks, by address, once one has differed from SkewNote.
	OwnSkewsNote = "collector/skews"
	// OriginNote names the group that the data was first restored from. Only restored data has it.
	OriginNote = "collector/origin"
)

// Gaps returns the spans that restores lost, oldest first. The last has no To until the restored group has a leader.
func Gaps(tx *kv.Tx) (gaps []api.Gap, err error) {
	if note := Note(tx, GapsNote); note != nil {
		err = json.Unmarshal(note, &gaps)
	}
	return gaps, err
}

// Skew returns what SkewNote holds.
func Skew(tx *kv.Tx) time.Duration {
	if note := Note(tx, SkewNote); note != nil {
		return time.Duration(kv.Number(note))
	}
	return 0
}

// OwnSkews returns what OwnSkewsNote holds.
func OwnSkews(tx *kv.Tx) (map[string]time.Duration, error) {
	skews := map[string]time.Duration{}
	if note := Note(tx, OwnSkewsNote); note != nil {
		return skews, json.Unmarshal(note, &skews)
	}
	return skews, nil
}

// MarkRestored opens a gap where a backup ends, and returns that moment. It reads no clock, so it does the same on every node.
// It makes the next Revision higher than any that the lost group gave out, so those who follow changes miss none.
func MarkRestored(tx *kv.Tx, group string) (time.Time, error) {
	t, err := ReadTotals(tx)
	gaps, gapsErr := Gaps(tx)
	if len(gaps) == 0 || !gaps[len(gaps)-1].To.IsZero() {
		gaps = append(gaps, api.Gap{From: time.UnixMicro(int64(t.Latest)).Add(Skew(tx)).UTC().Truncate(time.Second)})
	}
	note, noteErr := json.Marshal(gaps)
	(&writer{Tx: tx}).saveNote(GapsNote, note)
	if Note(tx, OriginNote) == nil {
		(&writer{Tx: tx}).saveNote(OriginNote, []byte(group))
	}
	t.Restored = true
	return gaps[len(gaps)-1].From, errors.Join(err, gapsErr, noteErr, t.write(tx))
}

// revisionAfterRestore returns where revisions go on from. Findings change less often than once a millisecond,
// so the timeline's count of those is above all that any earlier group gave out, whichever backup that began with.
func revisionAfterRestore(revision uint64, now api.Instant, format int) uint64 {
	const gap = 1e9 // more changes than a group makes between a backup and its loss
	milliseconds := uint64(now / 1000)
	if format < 5 || revision > milliseconds { // older replicas add the gap, and may have left revisions ahead of the timeline
		return max(revision+gap, milliseconds)
	}
	return milliseconds
}

// seqAfterRestore is revisionAfterRestore for reports, which come less often than once a microsecond.
func seqAfterRestore(seq uint64, now api.Instant, format int) uint64 {
	if format < Format7 {
		return seq
	}
	return max(seq, uint64(now))
}

// PrunedUnread returns a moment by which all reports were saved that are gone, and not known to have been weighed.
// It returns 0 if there are none.
func PrunedUnread(tx *kv.Tx) (api.Instant, error) {
	t, err := ReadTotals(tx)
	if _, c := oldestChunk(tx); err == nil && c != nil && c.first() > t.Located+1 {
		return c.saved(), nil
	}
	return 0, err
}
