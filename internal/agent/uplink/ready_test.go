package uplink

import (
	"errors"
	"net/http"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

func TestReadyOnceTheCollectorsHearThatItProbes(t *testing.T) {
	c := newCollector(t)
	dir := t.TempDir()
	u, stop := c.start(dir)
	if err := <-u.Readiness(); !errors.Is(err, errStarting) {
		t.Fatalf("before probing: %v", err)
	}
	u.Beat(api.Heartbeat{Assignment: "a1"}, 0)
	c.await("readiness", func() bool { return len(u.readiness) > 0 && <-u.Readiness() == nil })
	stop()

	// Cached orders do not show that the new run's settings are right.
	c.set(func() { c.cutOff = true })
	u, _ = c.start(dir)
	u.Beat(api.Heartbeat{Assignment: "a1"}, 0)
	if err := <-u.Readiness(); err == nil {
		t.Error("ready without a word from the collectors")
	}
}

func TestOnlyARefusalEndsReadiness(t *testing.T) {
	h := &heart{Uplink: &Uplink{readiness: make(chan error, 1)}, ready: true}
	if h.judge(&api.Heartbeat{}, client.Unreachable{}); len(h.readiness) > 0 {
		t.Errorf("an outage of the collectors gave %v", <-h.readiness)
	}
	if h.judge(&api.Heartbeat{}, &client.Refusal{Status: http.StatusForbidden}); len(h.readiness) == 0 || <-h.readiness == nil {
		t.Error("a revoked agent is still ready")
	}
	for _, status := range []int{http.StatusUnauthorized, http.StatusConflict} { // a retired authority; another agent has its name
		h.ready = true
		if h.judge(&api.Heartbeat{}, &client.Refusal{Status: status}); len(h.readiness) == 0 || <-h.readiness == nil {
			t.Errorf("an agent that gets %d is still ready", status)
		}
	}
}
