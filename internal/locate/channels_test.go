package locate

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

func TestAnAgentThatStopsStatingChannelsIsTakenToAgree(t *testing.T) {
	addr, cs := netip.MustParseAddr("198.18.0.2"), channels{}
	cs.take([]api.Tally{{Addr: addr, Channels: []api.OpenChannel{{Channel: 1, From: 10, Until: 20}}}})
	cs.take([]api.Tally{{Addr: addr, Heard: []api.Span{{From: 30, Until: 40}}}})
	if before, after := cs.open(addr, 3, interval.Of(12, 15)), cs.open(addr, 3, interval.Of(32, 35)); before || !after {
		t.Errorf("another channel is open before: %v, and after: %v", before, after)
	}
}
