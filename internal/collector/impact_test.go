package collector

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/store"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
)

func TestImpactAFindingAndItsAlertAgreeThroughAFailover(t *testing.T) {
	t.Parallel()
	fabric := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{1, 1, 1, 1}}}, ECMP: 4})
	c := startCluster(t, 3, string(fabric.CSV()))
	_, l := c.leader()
	c.pause(api.PauseRequest{}) // so that the lack of agents shows no link to be out of service
	tor, _ := fabric.Named("tor-0-0-0")
	uplinks := fabric.Trunks(tor)
	put := func(l *Leader, id string, uplink int, state api.State) {
		f := api.Finding{ID: id, Kind: api.Loss, State: state, Link: new(fabric.API(uplinks[uplink])), LastSeen: time.Now()}
		f.Until = l.Timeline.Now()
		c.must(l.Change(store.Change{Findings: []api.Finding{f}}))
	}
	ask := func(query string) (*api.Impact, error) {
		var answer api.Impact
		return &answer, c.viewer.Do(t.Context(), http.MethodGet, api.PathImpact+"?"+query, nil, &answer)
	}
	expect := func(l *Leader, safety api.Safety, left string) {
		t.Helper()
		impact, err := ask("finding=a")
		c.must(err)
		finding, err := c.viewer.Finding(t.Context(), "a")
		c.must(err)
		alerted, err := alertStore{l}.Finding(t.Context(), "a")
		c.must(err)
		for i, d := range []*api.Drain{&impact.Drain, finding.Drain, alerted.Drain} {
			if d == nil || d.Safety != safety || !strings.Contains(d.Summary, "tor-0-0-0 with "+left) {
				t.Errorf("answer %d is %+v, want %s with %s", i, d, safety, left)
			}
		}
		if len(impact.Hosts) != 4 || impact.Hosts[0] != (api.HostShare{Host: "host-0-0-0-0", Share: 0.25, Sent: 0.25}) {
			t.Errorf("hosts: %+v", impact.Hosts)
		}
	}
	put(l, "a", 0, api.Open)
	expect(l, api.SafetyUnknown, "3 healthy uplinks of 4, but")
	put(l, "b", 1, api.Open)
	put(l, "c", 2, api.Open)
	expect(l, api.Unsafe, "1 healthy uplink of 4")
	c.failOver()
	_, l = c.leader()
	expect(l, api.Unsafe, "1 healthy uplink of 4")
	put(l, "c", 2, api.Closed)
	expect(l, api.Unsafe, "2 healthy uplinks of 4")
	listed := api.Finding{ID: "d", Kind: api.Loss, State: api.Open, Until: l.Timeline.Now(), LastSeen: time.Now()}
	listed.Suspects = []api.Link{fabric.API(uplinks[2]), fabric.API(uplinks[3])}
	c.must(l.Change(store.Change{Findings: []api.Finding{listed}}))
	expect(l, api.Unsafe, "0 healthy uplinks of 4")
	listed.State = api.Closed
	c.must(l.Change(store.Change{Findings: []api.Finding{listed}}))

	far := fabric.API(uplinks[3])
	less, err := ask("finding=a&without=gone:swp1," + far.ToDevice + ":" + far.ToPort)
	if c.must(err); less.Drain.Left[0].Healthy != 1 {
		t.Errorf("without another cable: %+v", less.Drain)
	}
	for query, status := range map[string]int{
		"": 400, "device=tor-0-0-0": 400, "finding=a&device=x&port=y": 400, "finding=a&without=x": 400, "finding=a&within=x": 400,
		"finding=none": 404, "device=x&port=y": 404, "device=tor-0-0-0&port=y": 404,
	} {
		if _, err := ask(query); client.StatusOf(err) != status {
			t.Errorf("%q: %v, want %d", query, err, status)
		}
	}
}
