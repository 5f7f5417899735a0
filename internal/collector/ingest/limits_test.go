package ingest

import (
	"math"
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/api"
)

func TestEachLimitNamesItsField(t *testing.T) {
	long, zoned := strings.Repeat("x", 900_000), netip.MustParseAddr("fe80::1").WithZone(strings.Repeat("x", 300))
	hop := netip.MustParseAddr("192.0.2.1")
	for says, message := range map[string]any{
		"agent has 900000 bytes, and the limit is 255": &api.Report{Agent: long},
		"boot has 900000 bytes, and the limit is 4096": &api.Report{Boot: long},
		"host[1].cause has 256 bytes":                  &api.Report{Host: []api.HostEvent{{}, {Cause: api.Cause(long[:256])}}},
		"host[0].detail has 4097 bytes":                &api.Report{Host: []api.HostEvent{{Detail: long[:4097]}}},
		"hits[0].before.hops has 65 entries":           &api.Report{Hits: []api.Hit{{Before: &api.Path{Hops: make([]netip.Addr, 65)}}}},
		"unheard[0].src has 300 bytes":                 &api.Report{Unheard: []api.Unheard{{Src: zoned, Dst: hop}}},
		"tallies[0].rates[0] is not a number":          &api.Report{Tallies: []api.Tally{{Rates: []float32{float32(math.NaN())}}}},
		"hostname has 900000 bytes":                    &api.Heartbeat{Hostname: long},
		"unseen has 900000 bytes":                      &api.Heartbeat{Unseen: long},
		"warnings has 65 entries":                      &api.Heartbeat{Warnings: make([]api.Hit, 65)},
		"drift_ppm is not a number":                    &api.Heartbeat{DriftPPM: new(math.Inf(1))},
		"exceeded max number of elements 65536":        &api.Heartbeat{RoundTrips: []api.RoundTrips{{Micros: make([]uint32, maxList+1)}}},
	} {
		data, err := api.Marshal(message)
		if err != nil {
			t.Fatal(err)
		}
		if err := Decode(data, message); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %.200v, want %q", err, says)
		}
	}
	for says, fields := range map[string]map[string]any{
		"nearly empty": {"hits": make([]struct{}, 60_000)},
		"unanswered[0].wall is a time that RFC 3339": {"unanswered": []map[string]any{{"wall": 1 << 40}}},
	} {
		data, _ := api.Marshal(fields)
		if err := Decode(data, new(api.Report)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}
