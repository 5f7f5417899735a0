package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
)

func text(fill func(*Scrape)) string {
	w := httptest.NewRecorder()
	Handler(fill).ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path, nil))
	return w.Body.String()
}

// worstCase is a fleet in which every pair of racks loses probes.
func worstCase(racks int) func(*Scrape) {
	var latency api.Latency
	versions := map[string]int{"0.2.0": 50, "bad\xff": 40}
	var agents []api.AgentStatus
	fabric := api.Fabric{Target: 30000, Ports: []api.FabricPort{{Rate: 9000, PlannedRate: 36000}, {Link: api.Link{FromPort: "b"}, Rate: 29000, PlannedRate: 31000}}}
	for i := range 20 * racks {
		fabric.Devices = append(fabric.Devices, api.FabricDevice{Name: fmt.Sprint("d", i), Tier: 1})
		fabric.Ports = append(fabric.Ports, api.FabricPort{Link: api.Link{FromDevice: fmt.Sprint("d", i)}, Rate: 9500, PlannedRate: 32000, Unwatched: true})
		versions[fmt.Sprint("build", i)] = 1
	}
	for from := range racks {
		fabric.Racks = append(fabric.Racks, fmt.Sprint("tor", from))
		latency.Racks = fabric.Racks
		latency.ByRack = append(latency.ByRack, api.RackLatency{From: from, To: -1, P50MS: 0.05, P99MS: 2, Reached: 1, Samples: from})
		latency.Reach = append(latency.Reach, api.RackReach{Rack: from, Reached: 0.5})
		for to := range racks {
			fabric.Loss = append(fabric.Loss, api.RackLoss{From: from, To: to, Lost: 1e6, Rate: float64(from+1) / 1000})
		}
		for host := range 20 {
			agents = append(agents, api.AgentStatus{Name: fmt.Sprint(from, "-", host), Counters: api.Counters{Sent: 1}})
		}
	}
	return func(s *Scrape) {
		s.Overview(&api.Overview{
			Open:        []api.Finding{{ID: "a", Kind: api.Loss, LossRate: 0.0003, Link: &api.Link{FromDevice: "t\"o\\r\n3"}}, {ID: "b", Kind: api.Host}, {ID: "c", Kind: api.Delay, LossRate: 0.03}},
			AgentStates: map[string]int{"paused": 7}, Status: api.Status{Versions: versions, Unwatched: 60},
			OpenKinds: map[api.Kind]int{api.Loss: 1, api.Host: 1}, Silenced: []string{"a"},
		})
		s.Fabric(&fabric)
		s.Agents(&Probes{}, agents, 640)
		s.Alerts([]alert.Stats{{Receiver: "webhook-1", Waiting: 4}}, true)
		s.Latency(latency)
		s.Analysis(2, 1500*time.Millisecond)
	}
}

func TestValues(t *testing.T) {
	got := text(worstCase(3))
	for _, want := range []string{
		`dropsight_findings_open{kind="loss"} 1`, `dropsight_findings_open{kind="delay"} 0`,
		`dropsight_link_fault_info{finding="a",from_device="t\"o\\r\n3",from_port="",kind="loss",quiet="true",severity="critical",to_device="",to_port=""} 1`,
		`dropsight_link_fault_loss_ratio{finding="a"} 0.0003`, `dropsight_link_fault_loss_ratio{finding="c"} NaN`,
		`dropsight_ports_poorly_watched 61`, `dropsight_port_lowest_probes_per_second 9000`, `dropsight_alert_events_waiting{receiver="webhook-1"} 4`,
		`dropsight_port_lowest_planned_probes_per_second 31000`, `dropsight_ports_unwatched 60`,
		`dropsight_port_unwatched_info{from_device="d0",from_port="",to_device="",to_port=""} 1`,
		`dropsight_tier_probes_per_second{from_tier="1",port="median",to_tier="0"} 9500`,
		`dropsight_tier_planned_probes_per_second{from_tier="0",port="highest",to_tier="0"} 36000`,
		`dropsight_rack_round_trip_p50_seconds{rack="tor1"} 5e-05`, `dropsight_rack_round_trip_p99_seconds{rack="tor1"} 0.002`,
		`dropsight_rack_reached_ratio{rack="tor0"} 0.5`, `dropsight_agents{state="paused"} 7`, `dropsight_probes_total{outcome="unanswered"} 640`,
		`dropsight_agent_versions{version="0.2.0"} 50`, `dropsight_agent_versions{version="other"} 52`,
		`dropsight_analysis_failures_total 2`, `dropsight_analysis_lag_seconds 1.5`, `dropsight_alert_receivers_missing 1`,
	} {
		if !strings.Contains(got, "\n"+want+"\n") {
			t.Errorf("no line %s", want)
		}
	}
	for _, name := range []string{"process_cpu_seconds_total", "go_gc_heap_live_bytes", "go_goroutines"} {
		if !strings.Contains(got, "\n"+name+" ") {
			t.Errorf("no %s", name)
		}
	}
	if strings.Contains(got, `p50_seconds{rack="tor0"}`) {
		t.Error("a rack that got no answer has a round trip")
	}
	if strings.Contains(got, `finding="b"`) {
		t.Error("host trouble appears as a link fault")
	}
}

func TestWorstLossIsNoMoreThanWasLost(t *testing.T) {
	thin := &api.Fabric{Racks: []string{"a", "b"}, Loss: []api.RackLoss{{From: 0, To: 1, Lost: 1e6, Rate: 0.001}, {From: 0, To: 0, Lost: 1, Rate: 0.005}}}
	for _, test := range []struct {
		fill   func(*Scrape)
		labels string
		want   float64
	}{
		{worstCase(3), `direction="out",rack="tor0"`, 0.001},
		{worstCase(3), `direction="in",rack="tor0"`, 0.003},
		{func(s *Scrape) { s.Fabric(thin) }, `direction="out",rack="a"`, 0.001},
	} {
		var got float64
		_, value, _ := strings.Cut(text(test.fill), "dropsight_rack_worst_loss_ratio{"+test.labels+"} ")
		if _, err := fmt.Sscan(value, &got); err != nil || got > test.want || got < 0.995*test.want {
			t.Errorf("%s: %g, want just under %g", test.labels, got, test.want)
		}
	}
}

func TestSeriesGrowByFiveForEachRack(t *testing.T) {
	if small, large := strings.Count(text(worstCase(8)), "\n"), strings.Count(text(worstCase(208)), "\n"); large-small != 5*200 {
		t.Errorf("%d lines for 8 racks, %d for 208", small, large)
	}
}

func TestProbeCountersSurviveRestarts(t *testing.T) {
	var probes Probes
	for _, step := range []struct{ a, b, want uint64 }{
		{1000, 0, 0},      // b has not reported to this leader yet
		{1100, 5000, 100}, // its past is not news
		{1200, 5100, 300},
		{40, 5200, 440}, // a restarted
	} {
		agents := []api.AgentStatus{{Name: "a", Counters: api.Counters{Sent: step.a}}, {Name: "b", Counters: api.Counters{Sent: step.b}}}
		if got := text(func(s *Scrape) { s.Agents(&probes, agents, 0) }); !strings.Contains(got, fmt.Sprintf("{outcome=\"sent\"} %d\n", step.want)) {
			t.Fatalf("at %+v:\n%s", step, got)
		}
	}
}

func TestOnlyABacklogCountsAsDelayed(t *testing.T) {
	var probes Probes
	var got string
	for i := range 9 {
		agents := []api.AgentStatus{{Name: "stuck", Spooled: 1}, {Name: "busy", Spooled: i % 3}, {Name: "dead", Spooled: 2, State: "silent"}}
		got = text(func(s *Scrape) { s.Agents(&probes, agents, 0) })
	}
	if !strings.Contains(got, "\ndropsight_agents_delayed 1\n") {
		t.Error(got)
	}
}

func TestANewLeaderCallsNoPortPoorlyWatched(t *testing.T) {
	for _, unwatched := range []bool{false, true} {
		got := text(func(s *Scrape) {
			s.Fabric(&api.Fabric{Target: 9, Ports: []api.FabricPort{{PlannedRate: 10, Unwatched: unwatched}}})
		})
		if strings.Contains(got, "\ndropsight_ports_poorly_watched 1\n") != unwatched {
			t.Errorf("with unwatched=%v:\n%s", unwatched, got)
		}
	}
}

func TestPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool on PATH")
	}
	for _, args := range [][]string{{"check", "metrics"}, {"test", "rules", "../../../deploy/prometheus/rules_test.yml"}} {
		cmd := exec.Command("promtool", args...)
		cmd.Stdin = strings.NewReader(text(worstCase(3)))
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}
