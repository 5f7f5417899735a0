package fleet

import (
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestStatusSaysWhileAgentsHoldBack(t *testing.T) {
	o, err := newOrders(settings{topology: parse(t, threeHosts), Keys: newKeyring()}, &orders{})
	must(t, err)
	r := newRegistry(0)
	r.note("a", &api.Heartbeat{HoldsBack: true}, true, false, 0)
	r.note("b", &api.Heartbeat{HoldsBack: true}, true, false, 0)
	r.note("c", &api.Heartbeat{}, true, false, 0)
	if got := r.overloadNotices(o, time.Second); len(got) != 1 || !strings.Contains(got[0], " 2 agents") {
		t.Errorf("with two agents that hold back: %q", got)
	}
	r.note("a", &api.Heartbeat{}, true, false, time.Minute)
	if got := r.overloadNotices(o, time.Minute); got != nil {
		t.Errorf("with one that has recovered and one that is silent: %q", got)
	}
}
