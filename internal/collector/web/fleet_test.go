package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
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
	down     bool // refuses connections
	hung     bool // never answers
	calls    int
}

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
		f.fabric.Ports = append(f.fabric.Ports, api.FabricPort{Link: c.API(i), Rate: 32000, Floor: 0.00028})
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
		ID: id, State: api.Open, Kind: kind, Link: new(f.link(path[hop], path[hop+1])), LossRate: 0.00031, Hits: 19, DelayMS: 340, Classes: []int{0},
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

func (f *fleet) Do(ctx context.Context, method, path string, in, out any) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.calls++
	if f.hung {
		f.mu.Unlock()
		<-ctx.Done()
		f.mu.Lock()
		return ctx.Err()
	}
	if f.down {
		return errors.New("no collector answered: connection refused")
	}
	u, _ := url.Parse(path)
	body, _ := in.(json.RawMessage)
	id := strings.TrimSuffix(strings.TrimPrefix(u.Path, api.PathFindings+"/"), "/ack")
	i := slices.IndexFunc(f.findings, func(finding api.Finding) bool { return finding.ID == id })
	var answer any
	switch {
	case u.Path == api.PathOverview:
		answer = Summarize(f.status, f.findings, f.mutes, time.Now())
	case u.Path == api.PathFabric:
		answer = f.fabric
	case u.Path == api.PathLoss:
		answer = api.Fabric{Racks: f.fabric.Racks, Loss: f.fabric.Loss}
	case u.Path == api.PathFindings:
		answer = f.matching(u.Query())
	case u.Path == api.PathMutes:
		var mute api.Mute
		err = json.Unmarshal(body, &mute)
		f.mutes = slices.DeleteFunc(f.mutes, func(m api.Mute) bool { return m.Device == mute.Device })
		if mute.Until.After(time.Now()) {
			f.mutes = append(f.mutes, mute)
		}
		return err
	case i < 0:
		return &client.Refusal{Status: http.StatusNotFound, Message: fmt.Sprintf("no finding %q", id)}
	case method == http.MethodPost:
		return json.Unmarshal(body, &f.findings[i].Acknowledged)
	default:
		answer = f.findings[i]
	}
	*out.(*[]byte), err = json.Marshal(answer)
	return err
}

func (f *fleet) matching(query url.Values) []api.Finding {
	differs := func(key, value string) bool { return query.Has(key) && query.Get(key) != value }
	return slices.DeleteFunc(slices.Clone(f.findings), func(finding api.Finding) bool {
		return differs("state", string(finding.State)) || differs("kind", string(finding.Kind))
	})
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
