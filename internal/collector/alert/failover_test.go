package alert

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// Three collectors, Alertmanager, Prometheus and a webhook, with the configuration that the repository ships.
func TestAcrossALeaderKill(t *testing.T) {
	t.Parallel()
	prometheus := program(t, "prometheus")
	am, hook := startAlertmanager(t), newInbox[Event](t)
	dead := "http://" + freeAddress(t)
	g := startCluster(t, func(int) []string { return []string{"--alertmanager", am.url, "--webhook", dead + "," + hook.URL} })
	query := startPrometheus(t, prometheus, g)

	heard := func(change Change, from string) (events []Event) {
		t.Helper()
		eventually(t, from+" "+string(change), func() bool {
			events = hook.matching(func(e Event) bool {
				return e.Change == change && e.Finding.Link != nil && e.Finding.Link.FromDevice == from
			})
			return len(events) > 0
		})
		return events
	}
	g.lose(0, 1)
	first := heard(Firing, "tor-0-0-0")[0].Finding
	am.notified(first.ID, "firing")
	eventually(t, "the fault in Prometheus", func() bool {
		return query(`dropsight_link_fault_info{from_device="tor-0-0-0",to_device="agg-0-0-1",quiet="false"}`) == 1 && query(`up == 1`) == 3
	})

	g.lose(2, 3) // the leader dies before, while or after it alerts
	g.killLeader()
	second := heard(Firing, "tor-0-0-2")[0].Finding
	check(t, g.operator.Acknowledge(t.Context(), first.ID, api.Acknowledgement{By: "ines"}))
	heard(Acknowledged, "tor-0-0-0")
	am.waitFor(first.ID, "acknowledged", state("suppressed"))
	am.waitFor(second.ID, "active", state("active"))

	if pages := heard(Firing, "tor-0-0-0"); len(pages) != 1 {
		t.Errorf("the new leader paged again: %+v", pages)
	}
	if pages := heard(Firing, "tor-0-0-2"); len(slices.CompactFunc(pages, func(a, b Event) bool { return a.Key == b.Key })) != 1 {
		t.Errorf("one finding fired under several keys: %+v", pages)
	}
	for _, id := range []string{first.ID, second.ID} {
		if pages := am.notified(id, "firing"); len(pages) != 1 {
			t.Errorf("Alertmanager paged %d times for %s", len(pages), id)
		}
	}
	eventually(t, "the new leader in Prometheus", func() bool {
		return query(`dropsight_leader == 1`) == 1 && query(`dropsight_link_fault_info`) == 2 &&
			query(`dropsight_alert_events_waiting{receiver="webhook-1"} > 0`) == 1
	})
	checkDeployedQueries(t, query)
	checkPageNeedsAViewer(t, g)
}

func TestLeaderWithoutFlagsUsesItsPeers(t *testing.T) {
	t.Parallel()
	hook := newInbox[Event](t)
	g := startCluster(t, func(node int) []string {
		return [][]string{{"--webhook", hook.URL, "--alert-label", "site=ams"}, nil, nil}[node]
	})
	for _, address := range g.addresses[1:] {
		eventually(t, address+" to learn of the webhook", func() bool { return strings.Contains(g.metrics(address), `receiver="webhook-1"`) })
	}
	if err := g.operator.Do(t.Context(), http.MethodGet, PathConfig, nil, nil); client.StatusOf(err) != http.StatusForbidden {
		t.Errorf("an operator asks for the receivers' URLs: %v", err)
	}
	g.kill[g.addresses[0]]()
	g.lose(0, 1)
	eventually(t, "the page", func() bool {
		return len(hook.matching(func(e Event) bool { return e.Change == Firing && e.Finding.Link != nil && e.Labels["site"] == "ams" })) > 0
	})
}

// startPrometheus returns a function that counts the series of an expression.
func startPrometheus(t *testing.T, path string, g *cluster) func(string) int {
	deployed(t, g.dir, "rules.yml")
	config := deployed(t, g.dir, "prometheus.yml", "15s", "500ms",
		"collector1:7000", g.addresses[0], "collector2:7000", g.addresses[1], "collector3:7000", g.addresses[2])
	address := freeAddress(t)
	start(t, path, "--config.file", config, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address)
	return func(expression string) int {
		var reply struct{ Data struct{ Result []any } }
		if _, err := call(t.Context(), receiverClient, http.MethodGet, "http://"+address+"/api/v1/query?query="+url.QueryEscape(expression), nil, nil, &reply); err != nil {
			return -1
		}
		return len(reply.Data.Result)
	}
}

// checkDeployedQueries checks that every panel has data, and that the rules name only metrics that exist.
func checkDeployedQueries(t *testing.T, query func(string) int) {
	text, err := os.ReadFile("../../../deploy/grafana/dropsight.json")
	check(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(text, &dashboard))
	rules, err := os.ReadFile("../../../deploy/prometheus/rules.yml")
	check(t, err)
	expressions := regexp.MustCompile(`dropsight_\w+`).FindAllString(string(rules), -1)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, strings.NewReplacer("$job", "dropsight", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	for _, expression := range expressions {
		eventually(t, expression, func() bool { return query(expression) > 0 })
	}
}

func checkPageNeedsAViewer(t *testing.T, g *cluster) {
	for _, path := range []string{"/", "/js/main.js", "/metrics", "/v1/session", api.PathOverview, api.PathLoss} {
		if err := g.operator.Do(t.Context(), http.MethodGet, path, nil, nil); err != nil {
			t.Errorf("%s for an operator: %v", path, err)
		}
		if err := g.agent.Do(t.Context(), http.MethodGet, path, nil, nil); client.StatusOf(err) != http.StatusForbidden {
			t.Errorf("%s for an agent: %v", path, err)
		}
	}
}
