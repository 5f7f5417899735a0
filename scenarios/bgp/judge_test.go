package bgp

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/clock"
	"dropsight/internal/render"
)

const (
	// promised is the longest that a fault may take to be reported.
	promised = 15 * time.Second
	// aftermath is how long a step goes on watching for wrong findings once its fault has ended.
	aftermath = 8 * time.Second
)

// A test says whether a finding is the one that a step expects.
type test func(api.Finding) bool

func names(l api.Link) test { return func(f api.Finding) bool { return f.Link != nil && *f.Link == l } }

// lists also accepts a shortlist.
func lists(l api.Link) test {
	return func(f api.Finding) bool { return f.Device == "" && slices.Contains(f.Links(), l) }
}

// involves accepts a switch as a whole, or a shortlist that has one of its links. A link that is named is healthy.
func involves(d string) test {
	return func(f api.Finding) bool {
		return f.Device == d || f.Device == "" && f.Link == nil && slices.ContainsFunc(f.Suspects, func(l api.Link) bool { return l.FromDevice == d || l.ToDevice == d })
	}
}

func either(a, b test) test { return func(f api.Finding) bool { return a(f) || b(f) } }

func nothing(api.Finding) bool { return false }

// watch judges the findings that appear, or change their severity, after it began.
type watch struct {
	*fleet
	began  time.Time
	before []api.Finding
	seen   int // of the fleet's versions
}

func (f *fleet) watch() *watch {
	w := &watch{fleet: f, began: time.Now(), seen: len(f.versions.since(0))}
	w.before = w.findings()
	return w
}

// findings returns the new ones that fit all the tests.
func (w *watch) findings(tests ...test) []api.Finding {
	all, err := w.viewer.Findings(w.Context(), client.Filter{})
	w.must(err)
	return slices.DeleteFunc(all, func(f api.Finding) bool {
		return w.old(f) || slices.ContainsFunc(tests, func(fits test) bool { return !fits(f) })
	})
}

func (w *watch) old(f api.Finding) bool {
	return slices.ContainsFunc(w.before, func(old api.Finding) bool { return old.ID == f.ID && old.Graded() == f.Graded() })
}

// versions is every version of every finding that the collectors have shown. It is safe for concurrent use.
type versions struct {
	mu  sync.Mutex
	all []api.Finding
}

// follow goes on until ctx ends.
func (v *versions) follow(ctx context.Context, viewer *client.Client) {
	add := func(f *api.Finding) error {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.all = append(v.all, *f)
		return nil
	}
	for clock.Sleep(ctx, 100*time.Millisecond) {
		_ = viewer.Follow(ctx, client.Filter{}, add, func(error) {}) // it fails until there is a leader
	}
}

func (v *versions) since(n int) []api.Finding {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.all[n:]
}

// await returns the first finding that fits all the tests. Without one in time, the test fails but goes on.
func (w *watch) await(limit time.Duration, what string, tests ...test) api.Finding {
	w.Helper()
	for ; time.Since(w.began) < limit; time.Sleep(250 * time.Millisecond) {
		if found := w.findings(tests...); len(found) > 0 {
			w.Logf("after %.1f s, %s: %s", time.Since(w.began).Seconds(), what, describe(found[0]))
			return found[0]
		}
	}
	w.Errorf("not within %v: %s", limit, what)
	return api.Finding{}
}

// judge waits out the aftermath. It fails the test if any version of a finding blames the fabric for anything but what is guilty,
// or there are too many pages. An early version may be a list that has one of the links of a right last one.
func (w *watch) judge(guilty test, mostPages int) {
	w.Helper()
	time.Sleep(aftermath)
	wrong := func(f api.Finding) bool {
		queued := (isCongestion(f) || f.Kind == api.Harm) && w.congested(f)
		return (f.LinkFault() || len(f.Links()) > 0) && !guilty(f) && !queued
	}
	last := map[string]api.Finding{}
	for _, f := range w.findings() {
		if last[f.ID] = f; wrong(f) && f.State != api.Withdrawn {
			w.Errorf("%s: %s", charge(f, guilty), describe(f))
		} else {
			w.Log(describe(f))
		}
	}
	for _, f := range w.versions.since(w.seen) {
		final, isNew := last[f.ID]
		if !isNew || w.old(f) || f.Revision == final.Revision || len(f.Links()) == 0 || !wrong(f) {
			continue
		}
		narrowed := f.Link == nil && f.Device == "" && !wrong(final) && slices.ContainsFunc(final.Links(), func(l api.Link) bool { return slices.Contains(f.Suspects, l) })
		if !narrowed {
			w.Errorf("%s, in an earlier version: %s", charge(f, guilty), describe(f))
		}
	}
	if pages := len(w.findings(w.pager.paged)); pages > mostPages {
		w.Errorf("%d pages, want %d at most", pages, mostPages)
	}
}

// charge says what is wrong with a finding that a step does not accept. A list that has the guilty place is too vague, but no false blame.
func charge(f api.Finding, guilty test) string {
	has := func(l api.Link) bool {
		link, from, to := f, f, f
		link.Link, link.Suspects, from.Device, to.Device = &l, nil, l.FromDevice, l.ToDevice
		return guilty(link) || guilty(from) || guilty(to)
	}
	if f.Link == nil && f.Device == "" && slices.ContainsFunc(f.Suspects, has) {
		return "only listed"
	}
	return "false blame"
}

func describe(f api.Finding) string {
	return fmt.Sprintf("%s %s %s %s on %s: %s, %d harmed", f.ID, f.State, f.Graded(), f.Kind, render.Where(&f), render.What(&f), f.Harmed)
}

// fault drops what fits a match from a to b for a while. It must page once, with a finding that is right, and nothing else may be blamed.
func (f *fleet) fault(a, b, match string, lasts time.Duration, right func(api.Link) test) (found api.Finding) {
	f.Helper()
	w := f.watch()
	repair := f.drop(a, b, match)
	time.Sleep(lasts)
	repair()
	found = w.await(max(promised, lasts+5*time.Second), "a page for "+f.link(a, b).String(), right(f.link(a, b)), f.pager.paged)
	w.judge(lists(f.link(a, b)), 1)
	return found
}

// faults is fault for several links in turn, each given as its two devices.
func (f *fleet) faults(match string, lasts time.Duration, right func(api.Link) test, links ...[2]string) {
	for _, l := range links {
		f.step(l[0]+"-"+l[1], func() { f.fault(l[0], l[1], match, lasts, right) })
	}
}
