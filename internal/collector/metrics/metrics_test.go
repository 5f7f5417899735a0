package metrics

import (
	"fmt"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
)

func text(s *Scrape) string {
	w := httptest.NewRecorder()
	s.ServeHTTP(w, nil)
	return w.Body.String()
}

// worstCase is a fleet in which every pair of racks loses probes.
func worstCase(racks int) *Scrape {
	var s Scrape
	var agents []api.AgentStatus
	fabric := api.Fabric{Target: 30000, Ports: []api.FabricPort{{Rate: 9000}, {Rate: 31000}}}
	for from := range racks {
		fabric.Racks = append(fabric.Racks, fmt.Sprint("tor", from))
		for to := range racks {
			fabric.Loss = append(fabric.Loss, api.RackLoss{From: from, To: to, Rate: float64(from+1) / 1000})
		}
		for host := range 20 {
			agents = append(agents, api.AgentStatus{Name: fmt.Sprint(from, "-", host), Counters: api.Counters{Sent: 1}})
		}
	}
	s.Overview(&api.Overview{
		Open:      []api.Finding{{ID: "a", Kind: api.Loss, LossRate: 0.0003, Link: &api.Link{FromDevice: "t\"o\\r\n3"}}, {ID: "b", Kind: api.Host}},
		OpenKinds: map[api.Kind]int{api.Loss: 1, api.Host: 1}, Silenced: []string{"a"},
	})
	s.Fabric(&fabric)
	s.Agents(&Probes{}, agents)
	s.Alerts([]alert.Stats{{Receiver: "webhook-1", Waiting: 4}})
	s.Process()
	return &s
}

func TestValues(t *testing.T) {
	got := text(worstCase(3))
	for _, want := range []string{
		`dropsight_findings_open{kind="loss"} 1`, `dropsight_findings_open{kind="delay"} 0`,
		`dropsight_link_fault_info{finding="a",kind="loss",from_device="t\"o\\r\n3",from_port="",to_device="",to_port="",quiet="true"} 1`,
		`dropsight_link_fault_loss_ratio{finding="a"} 0.0003`,
		`dropsight_rack_worst_loss_ratio{rack="tor0",direction="out"} 0.001`, `dropsight_rack_worst_loss_ratio{rack="tor0",direction="in"} 0.003`,
		`dropsight_ports_poorly_watched 1`, `dropsight_port_lowest_probes_per_second 9000`, `dropsight_alert_events_waiting{receiver="webhook-1"} 4`,
	} {
		if !strings.Contains(got, "\n"+want+"\n") {
			t.Errorf("no line %s", want)
		}
	}
	if strings.Contains(got, `finding="b"`) {
		t.Error("host trouble appears as a link fault")
	}
}

func TestSeriesGrowByTwoForEachRack(t *testing.T) {
	if small, large := strings.Count(text(worstCase(8)), "\n"), strings.Count(text(worstCase(208)), "\n"); large-small != 2*200 {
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
		var s Scrape
		s.Agents(&probes, []api.AgentStatus{{Name: "a", Counters: api.Counters{Sent: step.a}}, {Name: "b", Counters: api.Counters{Sent: step.b}}})
		if got := text(&s); !strings.Contains(got, fmt.Sprintf("{outcome=\"sent\"} %d\n", step.want)) {
			t.Fatalf("at %+v:\n%s", step, got)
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
