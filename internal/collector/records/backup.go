package records

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
)

const (
	backupStall = 30 * time.Second
	maxBackups  = 2 // under way at once
)

// ServeBackup sends a copy of the store that holds all that was acknowledged before the request.
// The copy goes to disk first, because the store cannot reuse its space while it is being read.
func (s *Service) ServeBackup(w http.ResponseWriter, r *http.Request) error {
	defer s.backups.Add(-1)
	if s.backups.Add(1) > maxBackups {
		return httpapi.Refuse(http.StatusTooManyRequests, "%d backups are under way, which is the limit", maxBackups)
	}
	file, err := term.Read(r.Context(), s.Term, func(tx *kv.Tx) (*kv.Copy, error) {
		tx.Verify() // or only the caller would learn of damage
		return tx.Copy(r.Context(), s.Dir)
	})
	if errors.Is(err, kv.ErrNoRoom) {
		return httpapi.Refuse(http.StatusInsufficientStorage, "%v on %s", err, s.Address)
	} else if err != nil {
		return err
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(file.Size(), 10))
	for control := http.NewResponseController(w); err == nil; {
		_ = control.SetWriteDeadline(time.Now().Add(backupStall)) // supported by the server
		_, err = io.CopyN(w, file, 64<<10)
	}
	return nil // a reply that falls short of its length tells the caller
}
