// Package readiness tells a roll-out whether an agent works: systemd by its notifications, and anything else by Check.
//
// A ready agent holds a lock on a file in its data directory. That needs no room on the disk, and ends with the process.
package readiness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/client"
	"dropsight/internal/systemd"
)

const (
	readyFile  = "ready"  // holds the reason while it is not locked
	provenFile = "proven" // holds the Settings with which an agent was last ready, and on a second line its Program
	triedFile  = "tried"  // holds the same for the last run, if that was refused by nobody
)

// Announcer makes one run's readiness known.
type Announcer struct {
	Dir string
	// Program and Settings stand for all that a roll-out may get wrong. Settings are the collectors and the credentials.
	Program, Settings string
	// Grace is how long an excused run waits to be ready. Then systemd is told that it has started all the same,
	// and does not stop an agent that reboots while it is cut off. A refusal ends the excuse.
	Grace  time.Duration
	Notify func(state string)
}

// Run follows states, in which nil is ready, until ctx ends. The caller must hold the data directory.
func (a Announcer) Run(ctx context.Context, states <-chan error) {
	file, err := os.OpenFile(filepath.Join(a.Dir, readyFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		slog.Warn("`dropsight-agent ready` will fail", "error", err) // the nil file fails all that follows
	}
	defer file.Close()
	defer explain(file, "")
	explain(file, "it is starting")

	var excused <-chan time.Time
	if a.excused() {
		excused = time.After(a.Grace)
	}
	a.write(triedFile)
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-excused:
			a.Notify(systemd.Ready)
			said = ""
		case err := <-states:
			if refusal(err) {
				excused = nil
				_ = os.Remove(filepath.Join(a.Dir, triedFile)) // it may be gone already
			}
			if err == nil {
				excused, said = nil, ""
				a.becomeReady(file)
			} else if state := systemd.Waiting(err); state != said {
				said = state
				explain(file, err.Error())
				_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // it need not be held
				a.Notify(state)
			}
		}
	}
}

func (a Announcer) becomeReady(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // this waits only for a Check, and fails only without a file
	explain(file, "")
	a.write(provenFile)
	a.Notify(systemd.Ready)
}

// excused reports whether the run may start without the collectors: if it is like the last that was ready, or is the second try of an upgrade.
// So an upgrade that cannot be proven fails once, which stops a roll-out, and the host then goes on probing.
func (a Announcer) excused() bool {
	proven := a.read(provenFile)
	settings, _, stated := strings.Cut(proven, "\n") // up to version 0.3 there was one digest of both
	return proven == a.identity() || proven != "" && (settings == a.Settings || !stated) && a.read(triedFile) == a.identity()
}

func (a Announcer) identity() string { return a.Settings + "\n" + a.Program }

func (a Announcer) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(a.Dir, name)) // there is none at first
	return string(text)
}

func (a Announcer) write(name string) {
	if a.read(name) != a.identity() {
		_ = os.WriteFile(filepath.Join(a.Dir, name), []byte(a.identity()), 0o600) // without it, the next run only has to wait for the collectors
	}
}

// refusal reports whether a collector has answered, and will not have this agent.
func refusal(err error) bool {
	status := client.StatusOf(err)
	return status >= http.StatusBadRequest && status < http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// explain is for people, so a full disk may lose the reason.
func explain(file *os.File, reason string) {
	if file.Truncate(0) == nil {
		_, _ = file.WriteAt([]byte(reason), 0)
	}
}

// Check returns nil if the agent with that data directory is ready, and otherwise why not.
func Check(dir string) error {
	const absent = "none runs with this data directory"
	file, err := os.Open(filepath.Join(dir, readyFile))
	if errors.Is(err, os.ErrNotExist) {
		return errors.New(absent)
	} else if err != nil {
		return err
	}
	defer file.Close()
	switch err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return nil
	case err != nil:
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	reason, _ := io.ReadAll(file) // it is not ready either way
	return errors.New(cmp.Or(string(reason), absent))
}
