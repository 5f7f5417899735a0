package collector

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

const backupStall = 30 * time.Second

func (l *Leader) serveAddMember(w http.ResponseWriter, r *http.Request) error {
	address := r.PathValue("address")
	if err := CheckAddress(address); err != nil {
		return badRequest("%v", err)
	}
	if err := CheckAddress(l.cfg.Address); err != nil {
		return refuse(http.StatusConflict, "others cannot reach this node: %v. Restart it with --advertise", err)
	}
	return done(w, l.raft.Add(r.Context(), address))
}

func (l *Leader) serveRemoveMember(w http.ResponseWriter, r *http.Request) error {
	return done(w, l.raft.Remove(r.Context(), r.PathValue("address")))
}

// CheckAddress returns an error unless address is one that another node could dial.
func CheckAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	n, err := strconv.ParseUint(port, 10, 16)
	if err != nil || n == 0 || host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(host, "/?#@ ") {
		return fmt.Errorf("%q is not the HOST:PORT of one machine (an IPv6 address goes in brackets)", address)
	}
	return nil
}

// serveBackup streams a copy of the store that holds all that was acknowledged before the request.
func (l *Leader) serveBackup(w http.ResponseWriter, r *http.Request) error {
	control := http.NewResponseController(w)
	started := false
	err := l.raft.Read(r.Context(), func(tx *kv.Tx) error {
		started = true
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(tx.Size(), 10))
		_, err := tx.WriteTo(writerFunc(func(b []byte) (int, error) {
			if err := l.ctx.Err(); err != nil {
				return 0, err
			}
			_ = control.SetWriteDeadline(time.Now().Add(backupStall)) // supported by the server
			return w.Write(b)
		}))
		return err
	})
	if err != nil && started {
		panic(http.ErrAbortHandler)
	}
	return err
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// Restore fills an empty data directory from a backup.
func Restore(dir string, backup io.Reader) error {
	return replica.Restore(dir, backup, formats(), store.MarkRestored)
}
