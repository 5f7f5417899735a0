package bgp

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
)

// webhook keeps each event once, and counts the critical ones.
type webhook struct {
	mu     sync.Mutex
	events []alert.Event
}

func (h *webhook) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var event alert.Event
	err := json.NewDecoder(r.Body).Decode(&event)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil && !slices.ContainsFunc(h.events, func(e alert.Event) bool { return e.Key == event.Key }) {
		h.events = append(h.events, event)
	}
}

func (h *webhook) count(id string, change alert.Change) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(h.events), func(e alert.Event) bool {
		return e.Finding.ID != id || e.Change != change || e.Severity != api.Critical
	}))
}

// Each lapse is longer than the quiet after which a finding closes.
func TestALastingFaultKeepsItsFindingThroughEveryLapse(t *testing.T) {
	sandbox(t, func(s *shell) {
		const a, b, lapse = "leaf11", "agg12", 2 * api.CloseAfter
		hook := &webhook{}
		server := httptest.NewServer(hook)
		fabric := newFabric(s, twoTier)
		fabric.importTopology("")
		f := install(fabric, "--webhook", server.URL).rollOut()
		w := f.watch()
		f.drop(a, b, "numgen random mod 1000 < 2")
		fault := w.await(promised, "a page", names(f.link(a, b)), f.pager.paged)
		if fault.ID == "" {
			return
		}
		f.dropsight(0, "ack %s", fault.ID)
		acknowledged := len(f.versions.since(0))
		through := func(name string, trouble func() (end func())) {
			f.step(name, func() {
				end := trouble()
				time.Sleep(lapse)
				end()
				back := time.Now()
				f.within(time.Minute, "it is seen again, open and acknowledged", func() bool {
					now, err := f.viewer.Finding(f.Context(), fault.ID)
					return err == nil && now.LastSeen.After(back) && now.State == api.Open && now.Acknowledged != nil
				})
			})
		}
		signal := func(sig syscall.Signal, collectors ...string) {
			for _, address := range collectors {
				f.must(f.daemons[address].Process.Signal(sig))
			}
		}
		through("its rack is paused", func() func() {
			f.dropsight(0, "pause %s", a)
			return func() { f.dropsight(0, "resume") }
		})
		through("the agents are cut off", func() func() { return f.filter("", "inet", "input", "iifname mgmt tcp dport 7001-7003 drop") })
		through("the collectors stand still", func() func() {
			all := strings.Split(os.Getenv("DROPSIGHT_COLLECTORS"), ",")
			signal(syscall.SIGSTOP, all...)
			return func() { signal(syscall.SIGCONT, all...) }
		})
		through("the leader dies", func() func() {
			status, err := f.viewer.Status(f.Context())
			f.must(err)
			signal(syscall.SIGKILL, status.Leader)
			return func() {}
		})
		w.judge(names(f.link(a, b)), 1)
		if slices.ContainsFunc(f.versions.since(acknowledged), func(v api.Finding) bool { return v.ID == fault.ID && v.State != api.Open }) {
			f.Error("the finding closed while its fault went on")
		}
		findings, pages := len(w.findings(names(f.link(a, b)))), f.pager.pages(fault)
		if fired, resolved := hook.count(fault.ID, alert.Firing), hook.count(fault.ID, alert.Resolved); findings != 1 || pages != 1 || fired != 1 || resolved > 0 {
			f.Errorf("%d findings and %d pages; at the webhook it fired %d times, and resolved %d", findings, pages, fired, resolved)
		}
	})
}
