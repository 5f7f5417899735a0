package uplink

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"dropsight/internal/agent/spool"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
)

const (
	// A collector that declines an upload for now is asked again after a pause that doubles between these.
	leastBackoff = 50 * time.Millisecond
	mostBackoff  = 3 * time.Second
	// Refused reports are offered again this often, in case the collectors have been upgraded.
	reofferEvery = 10 * time.Minute
	// That pause grows from reofferSoon, also once the agent is let back in, since its claim takes a moment to spread.
	reofferSoon = time.Second
	// A disk that stays full is reported again this often.
	diskFullEvery = 5 * time.Second
)

// keepSpooling moves submitted reports to the disk. Those that arrive during one fsync share the next.
func (u *Uplink) keepSpooling(ctx context.Context) {
	var reported time.Duration // when a full disk was last reported; 0 if it has room
	for {
		u.spool.Add(u.takeQueue()...)
		u.reportDamage()
		u.spooled.raise()

		var retry time.Duration
		if err := u.spool.Err(); err == nil {
			reported = 0
		} else if retry = spool.RetryEvery; u.Orders() != nil && (reported == 0 || clock.Mono()-reported >= diskFullEvery) {
			reported = u.reportDiskFull(err, reported)
		}
		if !u.submitted.wait(ctx, retry) {
			return
		}
	}
}

// reportDamage tells the collectors that reports may be lost, as soon as there are orders.
func (u *Uplink) reportDamage() {
	if damage := u.spool.Damage(); damage != "" && u.Orders() != nil {
		now := u.Instant(clock.Mono())
		u.Submit(api.Report{Host: []api.HostEvent{{Cause: api.SpoolDamaged, At: now, Until: now, Wall: clock.Wall(), Detail: damage}}})
		u.spool.Add(u.takeQueue()...)
		u.spool.DamageReported()
	}
}

// reportDiskFull submits a host event from since, or from now if that is 0, until now, which it returns.
func (u *Uplink) reportDiskFull(err error, since time.Duration) time.Duration {
	now := clock.Mono()
	if since == 0 {
		since = now
	}
	u.Submit(api.Report{Host: []api.HostEvent{{
		Cause: api.DiskFull, At: u.Instant(since), Until: u.Instant(now), Wall: clock.Wall().Add(since - now), Detail: err.Error(),
	}}})
	return now
}

func (u *Uplink) keepDelivering(ctx context.Context) {
	failing := trouble{what: "delivering reports"}
	backoff := leastBackoff
	reofferAt, reofferPause := time.Duration(0), reofferSoon
	for {
		err := u.deliverAll(ctx)
		if u.readmitted.Swap(false) {
			reofferAt, reofferPause = 0, reofferSoon
		}
		if err == nil && u.spool.LenRefused() > 0 && clock.Mono() >= reofferAt {
			reofferAt, reofferPause = clock.Mono()+reofferPause, min(4*reofferPause, reofferEvery)
			u.reoffer(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		failing.note(err)
		if unreachable, ok := errors.AsType[client.Unreachable](err); ok && !unreachable.Mistrusted() {
			continue // the client has paced its attempts already
		}
		if err != nil {
			clock.Sleep(ctx, backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, mostBackoff)
			continue
		}
		backoff = leastBackoff
		var limit time.Duration
		if u.spool.LenRefused() > 0 {
			limit = max(reofferAt-clock.Mono(), leastBackoff)
		} else {
			reofferAt, reofferPause = 0, reofferSoon
		}
		if !u.spooled.wait(ctx, limit) {
			return
		}
	}
}

// deliverAll returns nil once the spool has nothing more to send.
func (u *Uplink) deliverAll(ctx context.Context) error {
	for !u.awaitsTimeline() {
		if u.large != nil {
			if err := u.deliverLarge(ctx); err != nil {
				return err
			}
		}
		batch := u.spool.Next()
		if len(batch) == 0 {
			break
		}
		rest := u.spool.Rest(batch)
		batch = append(batch, rest...)
		u.place(batch)
		if len(rest) > 0 {
			u.large = newLargeUpload(batch)
			continue
		}
		err := u.client.Upload(ctx, batch)
		tooSlow := client.StatusOf(err) == http.StatusRequestTimeout && len(partsOf(batch)) > 1
		if tooSlow || u.blamesReports(err) && len(batch) > 1 {
			u.large = newLargeUpload(batch) // they must still be saved together
		} else if err := u.conclude(ctx, batch, err); err != nil {
			return err
		}
	}
	return nil
}

// conclude takes the outcome of a batch's upload. After a refusal the halves go separately, until the culprit is alone.
func (u *Uplink) conclude(ctx context.Context, batch []api.Report, err error) error {
	switch {
	case err == nil:
		u.acknowledged(batch)
		return nil
	case !u.blamesReports(err):
		return err
	case len(batch) == 1:
		if err = u.setAside(batch[0], err); err == nil {
			u.passed(&batch[0])
		}
		return err
	}
	return u.deliverEach(ctx, batch[:len(batch)/2], batch[len(batch)/2:])
}

func (u *Uplink) setAside(r api.Report, refusal error) error {
	slog.Error("the collector refuses a report; it stays on disk and will be offered again", "id", r.ID, "error", refusal)
	u.noteUnsaved(r.ID)
	return u.spool.SetAside(r)
}

func (u *Uplink) deliverEach(ctx context.Context, batches ...[]api.Report) error {
	for _, batch := range batches {
		if err := u.conclude(ctx, batch, u.client.Upload(ctx, batch)); err != nil {
			return err
		}
	}
	return nil
}

// reoffer gives way to fresh reports after each refused one.
func (u *Uplink) reoffer(ctx context.Context) {
	for r := range u.spool.Refused() {
		batch := []api.Report{r}
		err := u.client.Upload(ctx, batch)
		if err == nil {
			u.spool.Acknowledged(batch)
			u.noteSaved(r.ID)
		}
		if err != nil && !refusesContent(err) || u.deliverAll(ctx) != nil {
			u.spooled.raise()
			return
		}
	}
}

func refusesContent(err error) bool {
	status := client.StatusOf(err)
	return status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
}
