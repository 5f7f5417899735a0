package web

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/creds"
	"dropsight/internal/lab/clos"
)

// fleet stands in for the collectors, with made-up findings on a generated fabric.
type fleet struct {
	mu       sync.Mutex
	fabric   api.Fabric
	status   api.Status
	findings []api.Finding
	mutes    []api.Mute
	latency  api.Latency
	between  func(url.Values) (any, error)
	drained  []api.Link
	failed   []api.Verification
	tests    []api.Verification // of any cable
	outcome  api.Outcome        // of any test
	held     chan struct{}      // if set, writes wait for it
	unlisted bool               // the overview has no findings
	down     bool               // refuses connections
	hung     bool               // never answers
	calls    int
	// routes answers the paths that a test adds.
	routes routes
}

type routes map[string]func(query url.Values, body []byte) (any, error)

func newFleet(t testing.TB, clusters, pods, racks, hosts, ecmp, aggUplinks int) *fleet {
	repeat := slices.Repeat([][]int{slices.Repeat([]int{hosts}, racks)}, pods)
	c, err := clos.New(clos.Spec{Hosts: slices.Repeat([][][]int{repeat}, clusters), ECMP: ecmp, AggUplinks: aggUplinks})
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{fabric: api.Fabric{Target: 30000}, status: api.Status{Collectors: []api.CollectorStatus{
		{Address: "192.0.2.1:7000", Role: "leader"}, {Address: "192.0.2.2:7000", Role: "follower"}, {Address: "192.0.2.3:7000", Role: "follower"},
	}}}
	for _, d := range c.Devices {
		f.fabric.Devices = append(f.fabric.Devices, api.FabricDevice{Name: d.Name, Tier: int(d.Tier)})
		switch d.Tier {
		case 0:
			f.status.Agents = append(f.status.Agents, api.AgentStatus{Name: d.Name, State: "probing"})
		case 1:
			f.fabric.Racks = append(f.fabric.Racks, d.Name)
		}
	}
	for i := range c.Links {
		f.fabric.Ports = append(f.fabric.Ports, api.FabricPort{Link: c.API(i), Rate: 32000, PlannedRate: 31000, Floor: 0.00028})
	}
	return f
}

func (f *fleet) change(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fleet) link(from, to string) api.Link {
	i := slices.IndexFunc(f.fabric.Ports, func(p api.FabricPort) bool { return p.FromDevice == from && p.ToDevice == to })
	return f.fabric.Ports[i].Link
}

// fault makes a finding on the link from path[hop] to path[hop+1].
func (f *fleet) fault(id string, kind api.Kind, hop int, path ...string) api.Finding {
	random := rand.New(rand.NewPCG(1, uint64(len(id))))
	started := time.Now().Add(-40 * time.Second)
	finding := api.Finding{
		ID: id, LossRateLow: 0.00019, LossRateHigh: 0.00048, State: api.Open, Kind: kind, Link: new(f.link(path[hop], path[hop+1])), LossRate: 0.00031, Hits: 19, DelayMS: 340, Classes: []int{0},
		Started: started, Opened: started.Add(3200 * time.Millisecond), LastSeen: started.Add(6 * time.Second), From: api.Instant(len(f.findings)),
		Why:       "All 19 hits crossed this link. No other link was crossed by more than 7 of them.",
		Rivals:    []api.Rival{{Link: f.link(path[hop-1], path[hop]), Explains: 7}},
		Witnesses: []api.Witness{{Receiver: path[len(path)-1], FirstLoss: started, Onset: started, OnsetEarliest: started.Add(-time.Second / 2)}},
	}
	for i := range 24 {
		finding.Timeline = append(finding.Timeline, api.Moment{OffsetMS: int64(250 * i), Harmed: random.IntN(4)})
		finding.Harmed += finding.Timeline[i].Harmed
	}
	for i := range uint16(10) {
		tuple := api.Tuple{Src: netip.MustParseAddr("198.18.0.2"), Dst: netip.MustParseAddr("198.18.9.14"), Proto: "udp", SrcPort: 29000 + i, DstPort: 28672}
		finding.Tuples, finding.Paths = append(finding.Tuples, tuple), append(finding.Paths, api.Route{Tuple: tuple, Devices: path})
	}
	return finding
}

func (f *fleet) Do(ctx context.Context, method, path string, in, out any) error {
	var held chan struct{}
	f.change(func() {
		if f.calls++; f.hung {
			held = make(chan struct{})
		} else if method == http.MethodPost {
			held = f.held
		}
	})
	if held != nil {
		select {
		case <-held:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.down {
		return errors.New("no collector answered: connection refused")
	}
	u, _ := url.Parse(path)
	body, _ := in.(json.RawMessage)
	answer, err := f.answer(u, body)
	if answer != nil {
		*out.(*[]byte), err = json.Marshal(answer)
	}
	return err
}

func (f *fleet) answer(u *url.URL, body []byte) (any, error) {
	for i := range f.findings {
		f.findings[i].Severity, f.findings[i].Revision = f.findings[i].Graded(), uint64(i+1)
	}
	if route := f.routes[u.Path]; route != nil {
		return route(u.Query(), body)
	}
	inForce := slices.DeleteFunc(slices.Clone(f.mutes), func(m api.Mute) bool { return m.Lifted != nil })
	switch query := u.Query(); u.Path {
	case api.PathOverview:
		if f.unlisted {
			return Summarize(f.status, nil, nil, nil, inForce, time.Now()), nil
		}
		repairs := Repairs{}
		for _, finding := range f.findings {
			repairs.Note(&finding)
		}
		unrepaired := repairs.Unrepaired(func(l api.Link) (crossed, known bool) { return !slices.Contains(f.drained, l), true }, time.Now())
		return Summarize(f.status, f.findings, unrepaired, f.failed, inForce, time.Now()), nil
	case api.PathFabric:
		return f.fabric, nil
	case api.PathCoverage:
		coverage := Cover(&f.fabric, query.Get("device"), query.Get("port"))
		coverage.Tests = f.tests
		return coverage, nil
	case api.PathLoss:
		return api.Fabric{Racks: f.fabric.Racks, Loss: f.fabric.Loss}, nil
	case api.PathLatency:
		return f.latency, nil
	case api.PathFindings:
		return f.matching(query), nil
	case api.PathBetween:
		return f.between(query)
	case api.PathVerify:
		return f.verify(body)
	case api.PathMutes:
		if body == nil {
			return slices.DeleteFunc(append([]api.Mute{}, f.mutes...), func(m api.Mute) bool { return m.Lifted == nil }), nil
		}
		return nil, f.mute(body)
	}
	id := strings.TrimSuffix(strings.TrimPrefix(u.Path, api.PathFindings+"/"), "/ack")
	switch i := slices.IndexFunc(f.findings, func(finding api.Finding) bool { return finding.ID == id }); {
	case i < 0:
		return nil, &client.Refusal{Status: http.StatusNotFound, Message: fmt.Sprintf("no finding %q", id)}
	case body != nil:
		return nil, json.Unmarshal(body, &f.findings[i].Acknowledged)
	default:
		return f.findings[i], nil
	}
}

func (f *fleet) mute(body []byte) error {
	var mute api.Mute
	err := json.Unmarshal(body, &mute)
	if mute.Port != "" {
		return errors.New("a leader of version 0.1 would silence the whole device")
	}
	if mute.Device, mute.Port, _ = strings.Cut(mute.Device, ":"); mute.Until.After(time.Now()) {
		f.mutes = append(f.mutes, mute)
		return err
	}
	for i, m := range f.mutes {
		if m.Target() == mute.Target() {
			f.mutes[i].Lifted = &api.Acknowledgement{By: mute.By, Note: mute.Note}
		}
	}
	return err
}

// verify tests the link of the first finding, if that is what the request names.
func (f *fleet) verify(body []byte) (any, error) {
	var request api.VerifyRequest
	finding, err := &f.findings[0], json.Unmarshal(body, &request)
	if l := finding.Link; request.Finding != finding.ID && (request.Device != l.FromDevice || request.Port != l.FromPort) {
		return nil, &client.Refusal{Status: http.StatusConflict, Message: "too many tests are running"}
	}
	test := api.Verification{At: time.Now(), By: request.By, Outcome: f.outcome, Summary: "the test was " + string(f.outcome), Directions: []api.LinkTest{
		{Link: *finding.Link, Outcome: f.outcome, Sent: 2_000_000, LossRateHigh: 1.5e-6},
	}}
	finding.Verified = append(finding.Verified, test)
	return []api.Verification{test}, err
}

func (f *fleet) matching(query url.Values) []api.Finding {
	differs := func(key, value string) bool { return query.Has(key) && query.Get(key) != value }
	since, _ := time.Parse(time.RFC3339, query.Get("since"))
	until, _ := time.Parse(time.RFC3339, cmp.Or(query.Get("until"), "9999-01-01T00:00:00Z"))
	before, _ := strconv.ParseUint(cmp.Or(query.Get("before"), "1000000"), 10, 64)
	limit, _ := strconv.Atoi(query.Get("limit"))
	page := slices.DeleteFunc(append([]api.Finding{}, f.findings...), func(finding api.Finding) bool {
		return differs("state", string(finding.State)) || differs("kind", string(finding.Kind)) || finding.Revision >= before ||
			finding.LastSeen.Before(since) || finding.Started.After(until) || !strings.Contains(fmt.Sprint(finding.ID, finding.Links()), query.Get("q"))
	})
	slices.Reverse(page)
	return page[:min(len(page), limit)]
}

func (f *fleet) serve(t testing.TB, role creds.Role) *Gateway {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, err := NewGateway(l, f, role)
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- g.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return g
}
