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
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/systemd"
)

const (
	readyFile  = "ready"  // holds the reason while it is not locked
	provenFile = "proven" // holds the Settings with which an agent was last ready
)

// Announcer makes one run's readiness known.
type Announcer struct {
	Dir string
	// Settings stands for all that a roll-out may get wrong: the program, the collectors and the credentials.
	Settings string
	// Grace is how long a run with proven Settings waits to be ready. Then systemd is told that it has started all the same,
	// and does not stop an agent that reboots while it is cut off.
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
	proven, _ := os.ReadFile(filepath.Join(a.Dir, provenFile)) // there is none before the first success
	if string(proven) == a.Settings {
		excused = time.After(a.Grace)
	}
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-excused:
			a.Notify(systemd.Ready)
			said = ""
		case err := <-states:
			if err == nil {
				excused, said = nil, ""
				a.becomeReady(file, string(proven))
			} else if state := systemd.Waiting(err); state != said {
				said = state
				explain(file, err.Error())
				_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // it need not be held
				a.Notify(state)
			}
		}
	}
}

func (a Announcer) becomeReady(file *os.File, proven string) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_EX) // this waits only for a Check, and fails only without a file
	explain(file, "")
	if proven != a.Settings {
		_ = os.WriteFile(filepath.Join(a.Dir, provenFile), []byte(a.Settings), 0o600) // without it, the next run only has to wait for the collectors
	}
	a.Notify(systemd.Ready)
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
