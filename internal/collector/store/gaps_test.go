package store

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestRevisionsRiseWhicheverBackupIsRestored(t *testing.T) {
	now := api.Instant(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	backups := []uint64{50} // the highest revision in each
	for _, i := range []int{0, 1, 1, 0, 2} {
		now = now.Add(time.Minute)
		format := Format
		if i == 0 && len(backups) > 1 { // the format has yet to rise
			format = 4
		}
		revision := revisionAfterRestore(backups[i], now, format)
		if highest := backups[len(backups)-1]; revision < highest {
			t.Fatalf("revisions go on from %d, after %d", revision, highest)
		}
		backups = append(backups, revision+1000)
	}
}
