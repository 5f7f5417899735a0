package uplink

import (
	"context"
	"math/rand/v2"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const (
	// After the first, saves come at least half of this apart, at moments that differ across the fleet. A pause cannot wait.
	saveSpacing = 10 * time.Second
	// The state is saved again once its timeline is this far off, after a restart or after a reboot.
	savedMonoError = 5 * time.Millisecond
	savedWallError = 100 * time.Millisecond
	// An anchor carried over a reboot rests on the wall clock, so any exchange is better.
	rebootError = time.Hour
)

// snapshot is what lets an agent that restarts while cut off keep probing.
type snapshot struct {
	Orders  *Orders
	Anchor  anchor
	Run     uint64
	Deposit *api.Deposit
	MACs    string
	// When it was taken.
	Boot string
	Mono time.Duration
	Wall time.Time
}

// outdates reports whether s is worth saving over old.
func (s snapshot) outdates(old snapshot) bool {
	now := s.Anchor.at(s.Mono)
	return s.Orders != old.Orders || s.Deposit != old.Deposit || s.MACs != old.MACs ||
		now.Sub(old.Anchor.at(s.Mono)).Abs() > savedMonoError ||
		now.Sub(old.afterReboot(s.Mono, s.Wall).Instant).Abs() > savedWallError
}

// anchorAt returns the anchor for a process that starts at the given moment.
func (s snapshot) anchorAt(boot string, mono time.Duration, wall time.Time) anchor {
	if boot == s.Boot && mono >= s.Mono {
		return s.Anchor
	}
	return s.afterReboot(mono, wall)
}

// afterReboot has only the wall clock to go by. It never goes back before the snapshot.
func (s snapshot) afterReboot(mono time.Duration, wall time.Time) anchor {
	return anchor{Mono: mono, Instant: s.Anchor.at(s.Mono).Add(max(wall.Sub(s.Wall), 0)), Error: rebootError, Gain: s.Anchor.Gain}
}

func (u *Uplink) restore() {
	if s := u.loadState(); s.Orders != nil {
		u.anchor.Store(new(s.anchorAt(u.boot, clock.Mono(), clock.Wall())))
		u.orders.Store(s.Orders)
		u.deposit.Store(s.Deposit)
		u.macs.Store(&s.MACs)
		u.former = s.Run
	}
}

// MACs returns what SetMACs was last given, in this run or an earlier one.
func (u *Uplink) MACs() string {
	if macs := u.macs.Load(); macs != nil {
		return *macs
	}
	return ""
}

// SetMACs saves the Ethernet addresses by which routers know the host. It is valid once Orders is not nil.
func (u *Uplink) SetMACs(macs string) {
	if macs != u.MACs() {
		u.macs.Store(new(macs))
		u.stateChanged.raise()
	}
}

// keepState saves the state when it has changed, and once more at the end.
func (u *Uplink) keepState(ctx context.Context) {
	failing := trouble{what: "caching the orders"}
	for u.stateChanged.wait(ctx, 0) {
		err := u.saveState()
		if failing.note(err); err != nil {
			u.stateChanged.raise()
		}
		u.pauseChanged.wait(ctx, saveSpacing/2+rand.N(saveSpacing/2))
	}
	if u.Orders() != nil {
		failing.note(u.saveState())
	}
}
