package bgp

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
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

// involves accepts a switch as a whole, one of its links, or a shortlist that has one.
func involves(d string) test {
	return func(f api.Finding) bool {
		return f.Device == d || f.Device == "" && slices.ContainsFunc(f.Links(), func(l api.Link) bool { return l.FromDevice == d || l.ToDevice == d })
	}
}

func either(a, b test) test { return func(f api.Finding) bool { return a(f) || b(f) } }

func nothing(api.Finding) bool { return false }

// watch judges the findings that appear, or change their severity, after it began.
type watch struct {
	*fleet
	began  time.Time
	before []api.Finding
}

func (f *fleet) watch() *watch {
	w := &watch{fleet: f, began: time.Now()}
	w.before = w.findings()
	return w
}

// findings returns the new ones that fit all the tests.
func (w *watch) findings(tests ...test) []api.Finding {
	all, err := w.viewer.Findings(w.Context(), client.Filter{})
	w.must(err)
	return slices.DeleteFunc(all, func(f api.Finding) bool {
		return slices.ContainsFunc(w.before, func(old api.Finding) bool { return old.ID == f.ID && old.Graded() == f.Graded() }) ||
			slices.ContainsFunc(tests, func(fits test) bool { return !fits(f) })
	})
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

// judge waits out the aftermath. It fails the test if the fabric is blamed for anything but what is guilty, or there are too many pages.
func (w *watch) judge(guilty test, mostPages int) {
	w.Helper()
	time.Sleep(aftermath)
	for _, f := range w.findings() {
		right := guilty(f) || isCongestion(f) && w.congested(f)
		if f.LinkFault() && f.State != api.Withdrawn && !right {
			w.Errorf("false blame: %s", describe(f))
		} else {
			w.Log(describe(f))
		}
	}
	if pages := len(w.findings(w.pager.paged)); pages > mostPages {
		w.Errorf("%d pages, want %d at most", pages, mostPages)
	}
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
