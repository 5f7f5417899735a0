package collector

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/creds"
)

func TestEveryRouteRefusesAParameterThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	alerts, err := alert.New(alert.Config{PageURL: "https://dropsight"})
	c.must(err)
	c.nodes[0].extend = OnCall(alerts)
	c.start(c.nodes...)
	c.status()
	for method, paths := range map[string]string{
		http.MethodGet:    "loss fabric status pause overview coverage latency silences reports findings findings/x topology revocations key backup",
		http.MethodPost:   "pause verify silences revocations key findings/x/ack",
		http.MethodPut:    "topology members/h:1",
		http.MethodDelete: "members/h:1",
	} {
		for path := range strings.FieldsSeq(paths) {
			status, _, body := c.request(creds.Operator, c.nodes[0], method, "/v1/"+path+"?devices=a", []byte("{}"))
			if status != http.StatusBadRequest || !strings.Contains(body, "unknown parameter") {
				t.Errorf("%s %s: %d %.100s", method, path, status, body)
			}
		}
	}
	for path, want := range map[string]int{"loss?since=2020-01-01T22:00:00Z": 400, "loss?": 200, "coverage?device=tor&port=swp1": 200, "coverage?device=none": 404, "latency?rack=tor": 200} {
		if status, _, body := c.request(creds.Viewer, c.nodes[0], http.MethodGet, "/v1/"+path, nil); status != want {
			t.Errorf("%s: %d %.100s", path, status, body)
		}
	}
}

func TestAQueryForAHostOrATimeMissesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, termtest.ThreeHosts)
	tuple := func(src, dst string) api.Tuple {
		return api.Tuple{Src: netip.MustParseAddr(src), Dst: netip.MustParseAddr(dst)}
	}
	ab, cb := tuple("198.18.0.2", "198.18.0.4"), tuple("198.18.0.6", "198.18.0.4")
	then, link := time.Now().Add(-48*time.Hour), &api.Link{FromDevice: "old-tor", ToDevice: "old-spine"}
	_, l := c.leader()
	c.must(l.Change(store.Change{Findings: []api.Finding{
		{ID: "by-address", Kind: api.Loss, State: api.Closed, Link: link, Tuples: []api.Tuple{ab}, CleanTuples: []api.Tuple{cb}, Started: then, LastSeen: then},
		{ID: "by-path", Kind: api.Loss, State: api.Closed, Link: link, Tuples: []api.Tuple{cb}, Paths: []api.Route{{Tuple: cb, Devices: []string{"former", "old-tor", "b"}}}, Started: then, LastSeen: then},
		{ID: "outage", Kind: api.Host, State: api.Open, Host: "c", Cause: api.Stopped, Started: then, LastSeen: then},
	}}))
	for _, q := range []struct {
		client.Filter
		want string
	}{
		{client.Filter{Device: "A"}, "by-address"}, {client.Filter{Device: "198.18.0.2"}, "by-address"},
		{client.Filter{Device: "b"}, "by-address by-path"}, {client.Filter{Device: "c"}, "outage"},
		{client.Filter{Device: "former"}, "by-path"}, {client.Filter{Device: "former", Kind: api.Delay}, ""},
		{client.Filter{Device: "old-tor", Kind: api.Delay}, ""}, {client.Filter{Device: "tor"}, ""},
		{client.Filter{Since: then.Add(time.Hour), Until: then.Add(2 * time.Hour)}, "outage"}, {client.Filter{Until: then.Add(-time.Hour)}, ""},
	} {
		found, err := c.viewer.Findings(t.Context(), q.Filter)
		var ids []string
		for _, f := range found {
			ids = append(ids, f.ID)
		}
		if got := strings.Join(ids, " "); got != q.want || err != nil {
			t.Errorf("%+v finds %q, want %q: %v", q.Filter, got, q.want, err)
		}
	}
	if _, err := c.viewer.Findings(t.Context(), client.Filter{Device: "toor"}); client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("a misspelt name gives the error %v", err)
	}
}

func TestBetweenGoesByWhatAgentsVouchFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	began := c.beat(api.Heartbeat{Name: "a", Run: 1}).Now.Add(-time.Minute)
	var answer api.Between
	ask := func(query string) error {
		answer = api.Between{}
		return c.viewer.Do(t.Context(), http.MethodGet, api.PathBetween+"?"+query, nil, &answer)
	}
	now := began.Add(time.Minute)
	c.eventually("the pair that probes is clean", func() bool {
		for name, addr := range map[string]netip.Addr{"a": addrA, "b": addrB} {
			trains := int64(now-began) / 1000
			spans := []api.Span{{From: began, Until: now, Trains: trains, Probes: 100 * trains}}
			now = c.beat(api.Heartbeat{Name: name, Run: 1, Format: 2, Tallies: []api.Tally{{Addr: addr, Sent: spans, Heard: spans}}}).Now
		}
		time.Sleep(200 * time.Millisecond)
		return ask("a=a&b=b") == nil && answer.Outcome == api.Clean
	})
	if answer.Links != 4 || answer.Floor == 0 {
		t.Errorf("%+v", answer)
	}
	c.must(ask("a=a&b=c"))
	if u := answer.Unwatched; answer.Outcome != api.CannotSay || !slices.ContainsFunc(u, func(u api.Unwatched) bool { return u.What == "c" && u.Reason == "never_seen" }) {
		t.Errorf("with a host that has no agent: %+v", answer)
	}
	for query, want := range map[string]int{
		"a=a&b=d": 404, "a=a&b=tor": 400, "a=a": 400, "a=a&b=b&from=1": 400, "a=a&b=b&since=2999-01-01T00:00:00Z": 400,
		"a=a&b=b&since=2020-01-02T00:00:00Z&until=2020-01-01T00:00:00Z": 400,
	} {
		if err := ask(query); client.StatusOf(err) != want {
			t.Errorf("%s: %v", query, err)
		}
	}
}
