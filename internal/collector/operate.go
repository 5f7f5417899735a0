package collector

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

const (
	maxRemark   = 16 << 10 // bytes in an acknowledgement or a silence
	backupStall = 30 * time.Second
)

func (l *Leader) serveAck(w http.ResponseWriter, r *http.Request) error {
	ack := store.Ack{Finding: r.PathValue("id")}
	if err := readMessage(w, r, maxRemark, &ack.Acknowledgement); err != nil {
		return err
	}
	if strings.TrimSpace(ack.By) == "" {
		return badRequest(`say who takes the finding on, in "by"`)
	}
	if _, err := l.Finding(r.Context(), ack.Finding); err != nil {
		return err
	}
	ack.At = clock.Wall().UTC()
	return done(w, l.change(store.Change{Ack: &ack}))
}

// Mutes returns the silences that have not run out.
func (l *Leader) Mutes(ctx context.Context) ([]api.Mute, error) {
	mutes, err := read(ctx, l, store.Mutes)
	return slices.DeleteFunc(mutes, ended), err
}

func ended(m api.Mute) bool { return !m.Until.After(clock.Wall()) }

func (l *Leader) serveMute(w http.ResponseWriter, r *http.Request) error {
	var mute api.Mute
	if err := readMessage(w, r, maxRemark, &mute); err != nil {
		return err
	}
	if mute.Device == "" {
		return badRequest(`name the device, in "device"`)
	}
	if ended(mute) {
		return done(w, l.change(store.Change{Unmute: []string{mute.Device}}))
	}
	o, err := l.currentOrders(r.Context())
	if err != nil {
		return err
	}
	device, ok := o.named(mute.Device)
	if !ok {
		return refuse(http.StatusNotFound, "the topology has no device %q", mute.Device)
	}
	mute.Device = o.topology.Devices[device].Name
	return done(w, l.change(store.Change{Mutes: []api.Mute{mute}}))
}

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
func Restore(dir string, backup io.Reader) error { return replica.Restore(dir, backup, store.Format) }
