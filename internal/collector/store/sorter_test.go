package store

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// threeRacks has the host hN at 10.0.0.N on leafN, and the spines sN at 10.1.0.N.
func threeRacks() *topology.Topology {
	csv := "device,role,port,address,peer_device,peer_port\ns1,switch,lo,10.1.0.1,,\ns2,switch,lo,10.1.0.2,,\n"
	for n := 1; n <= 3; n++ {
		csv += fmt.Sprintf("h%d,host,eth0,10.0.0.%[1]d,leaf%[1]d,h\n", n)
		csv += fmt.Sprintf("leaf%d,switch,s1,,s1,p%[1]d\nleaf%[1]d,switch,s2,,s2,p%[1]d\n", n)
	}
	return must.Get(topology.Parse([]byte(csv)))
}

// lossVia returns a report of one lost probe. It is untraced if spine is 0.
func lossVia(at api.Instant, src, spine, dst byte) *api.Report {
	tuple := api.Tuple{Src: netip.AddrFrom4([4]byte{10, 0, 0, src}), Dst: netip.AddrFrom4([4]byte{10, 0, 0, dst})}
	h := api.Hit{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 64, Harmed: 1, At: at}
	if spine != 0 {
		h.Path = &api.Path{Hops: []netip.Addr{{}, netip.AddrFrom4([4]byte{10, 1, 0, spine}), {}}}
	}
	return &api.Report{Hits: []api.Hit{h}}
}

func TestAHarmIsAFindingsIfItMayHaveCrossedItsPlace(t *testing.T) {
	link := func(from, to string) *api.Link { return &api.Link{FromDevice: from, ToDevice: to} }
	for i, c := range []struct {
		api.Finding
		src, spine, dst byte
		want            bool
	}{
		{api.Finding{Link: link("leaf1", "s1")}, 1, 1, 2, true},
		{api.Finding{Link: link("leaf1", "s1")}, 1, 0, 2, true},
		{api.Finding{Link: link("leaf1", "s1")}, 1, 2, 2, false},
		{api.Finding{Link: link("leaf1", "s1")}, 2, 1, 1, false},
		{api.Finding{Link: link("leaf1", "s1")}, 2, 0, 3, false},
		{api.Finding{Link: link("leaf1", "s1")}, 9, 0, 3, true},
		{api.Finding{Link: link("h1", "leaf1")}, 1, 2, 2, true},
		{api.Finding{Link: link("leaf2", "h2")}, 1, 2, 2, true},
		{api.Finding{Link: link("leaf2", "h2")}, 2, 2, 1, false},
		{api.Finding{Link: link("renamed", "s1")}, 2, 2, 3, true},
		{api.Finding{Suspects: []api.Link{*link("leaf3", "s1"), *link("s2", "leaf2")}}, 1, 2, 2, true},
		{api.Finding{Device: "s1"}, 3, 1, 2, true},
		{api.Finding{Device: "s1"}, 3, 2, 2, false},
		{api.Finding{Host: "h1"}, 3, 2, 2, false},
		{api.Finding{}, 3, 2, 2, true},
	} {
		sc := newScene(&c.Finding, 0)
		sc.locate(threeRacks())
		if got := sc.crossedBy(appendHarms(nil, 1, lossVia(1, c.src, c.spine, c.dst))[0]); got != c.want {
			t.Errorf("case %d: got %v", i, got)
		}
	}
}

func TestNoiseGoesFirstAndAFindingsOnsetLast(t *testing.T) {
	f, fabric, sorter := newFixture(t), threeRacks(), new(Sorter)
	limits := Retention{ReportAge: day, ReportBytes: 100_000, FindingAge: day, FindingBytes: 1 << 20}
	second := func(n int) api.Instant { return api.Instant(0).Add(time.Duration(n) * time.Second) }
	sent, id := map[string]int{}, api.ReportID{Run: 1}
	kept := func() map[string]int {
		counts := map[string]int{}
		f.view(func(tx *kv.Tx) error {
			page, _, err := Reports(tx, ReportQuery{})
			for _, r := range page {
				counts[r.Agent]++
			}
			if size := must.Get(ReadTotals(tx)).ReportBytes; size > limits.ReportBytes {
				t.Errorf("the reports take %d bytes", size)
			}
			return err
		})
		return counts
	}
	for now := 0; now < 1200; now += 20 {
		var records Records
		add := func(sort string, r *api.Report) {
			id.N++
			r.ID, r.Agent = id, sort
			records, sent[sort] = records.Append(id, sort, must.Get(api.Marshal(r))), sent[sort]+1
		}
		for at := now; at < now+20; at++ {
			add("standing", lossVia(second(at), 3, 2, 2))
			add("noise", lossVia(second(at), 1, 2, 2))
			for range 3 {
				add(map[bool]string{true: "brief", false: "noise"}[now == 20], lossVia(second(now+10), 1, 1, 2))
			}
		}
		f.now = second(now + 20)
		f.must(f.db.Update(func(tx *kv.Tx) error { return Apply(tx, Pack([]Records{records}).Command(f.now)) }))
		if now == 20 {
			f.change(Change{Format: Format6, Findings: []api.Finding{
				{ID: "standing", State: api.Open, Link: &api.Link{FromDevice: "leaf3", ToDevice: "s2"}},
				{ID: "brief", From: second(20), Until: second(40), Link: &api.Link{FromDevice: "leaf1", ToDevice: "s1"}},
			}})
		}
		for {
			var due *Prune
			f.view(func(tx *kv.Tx) (err error) { due, err = sorter.Due(tx, limits, fabric); return err })
			if due == nil {
				break
			}
			f.change(Change{Format: Format6, Prune: due})
		}
		if now != 180 {
			continue
		}
		if k := kept(); k["standing"] != sent["standing"] || k["noise"] > sent["noise"]/2 {
			t.Errorf("while the findings' reports fit, %v are kept of %v", k, sent)
		}
	}
	if k := kept(); k["brief"] != sent["brief"] || k["standing"] == sent["standing"] {
		t.Errorf("in the end, %v are kept of %v", k, sent)
	}
}
