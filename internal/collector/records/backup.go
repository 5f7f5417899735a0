package records

import (
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
)

const (
	backupStall = 30 * time.Second
	// backupHeadroom is the free space that a backup's copy must leave to the node.
	backupHeadroom = 64 << 20
	maxBackups     = 2 // under way at once
)

// ServeBackup sends a copy of the store that holds all that was acknowledged before the request.
// The copy goes to disk first, because the store cannot reuse its space while it is being read.
func (s *Service) ServeBackup(w http.ResponseWriter, r *http.Request) error {
	defer s.backups.Add(-1)
	if s.backups.Add(1) > maxBackups {
		return httpapi.Refuse(http.StatusTooManyRequests, "%d backups are under way, which is the limit", maxBackups)
	}
	file, err := os.CreateTemp(s.Dir, "backup")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	size, err := term.Read(r.Context(), s.Term, func(tx *kv.Tx) (int64, error) {
		var space unix.Statfs_t
		need := uint64(tx.Size()) + min(uint64(tx.Size()), backupHeadroom)
		if unix.Statfs(s.Dir, &space) == nil && space.Blocks > 0 && space.Bavail*uint64(space.Bsize) < need {
			return 0, httpapi.Refuse(http.StatusInsufficientStorage, "a backup needs %d MiB free in %s on %s", need>>20+1, s.Dir, s.Address)
		}
		return tx.WriteTo(file)
	})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	control := http.NewResponseController(w)
	for rest := io.NewSectionReader(file, 0, size); err == nil; {
		_ = control.SetWriteDeadline(time.Now().Add(backupStall)) // supported by the server
		_, err = io.CopyN(w, rest, 64<<10)
	}
	return nil // a reply that falls short of its length tells the caller
}
