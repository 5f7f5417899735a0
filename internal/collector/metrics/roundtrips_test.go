package metrics

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/latency"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
)

func TestRoundTripsAreAHistogram(t *testing.T) {
	fabric := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{1, 1}}}, ECMP: 2})
	a, _ := fabric.Named("host-0-0-0-0")
	b, _ := fabric.Named("host-0-0-1-0")
	matrix := latency.New(fabric, api.Roster{Racks: [][]netip.Addr{fabric.Probed(a), fabric.Probed(b)}})
	matrix.Add(a, []api.RoundTrips{{Rack: 0, Micros: []uint32{15}}, {Rack: 1, Micros: []uint32{100, 101, 2e6}}}, 0)
	reply := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil)
	Handler(func(s *Scrape) { s.RoundTrips(matrix.Histograms()) }).ServeHTTP(reply, request)
	for _, want := range []string{
		`bucket{scope="within_rack",le="2e-05"} 1`, `bucket{scope="between_racks",le="5e-05"} 0`,
		`bucket{scope="between_racks",le="0.0001"} 1`, `bucket{scope="between_racks",le="1"} 2`,
		`count{scope="between_racks"} 3`, `sum{scope="between_racks"} 2.000201`,
	} {
		if !strings.Contains(reply.Body.String(), "dropsight_round_trip_seconds_"+want+"\n") {
			t.Errorf("there is no %s", want)
		}
	}
}
