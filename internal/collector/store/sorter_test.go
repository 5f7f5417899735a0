package store

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// threeRacks has the host hN at 10.0.0.N on leafN, and the spines sN at 10.1.0.N.
func threeRacks() *topology.Topology { return must.Get(topology.Parse([]byte(threeRacksCSV()))) }

func threeRacksCSV() string {
	csv := "device,role,port,address,peer_device,peer_port\ns1,switch,lo,10.1.0.1,,\ns2,switch,lo,10.1.0.2,,\n"
	for n := 1; n <= 3; n++ {
		csv += fmt.Sprintf("h%d,host,eth0,10.0.0.%[1]d,leaf%[1]d,h\n", n)
		csv += fmt.Sprintf("leaf%d,switch,s1,,s1,p%[1]d\nleaf%[1]d,switch,s2,,s2,p%[1]d\n", n)
	}
	return csv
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
		if got := crosses(lossVia(1, c.src, c.spine, c.dst), &c.Finding, threeRacks()); got != c.want {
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
		f.retain(sorter, limits, id.N, Outlook{Format: Format6, Topology: fabric, Decided: id.N})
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

func crosses(r *api.Report, f *api.Finding, t *topology.Topology) bool {
	return len(slices.Collect(newSceneIndex([]*scene{newScene(f, 0)}, t).crossedBy(appendHarms(nil, 1, r)[0]))) > 0
}

// retain prunes as a leader does whose locator has read up to located.
func (f *fixture) retain(sorter *Sorter, limits Retention, located uint64, o Outlook) {
	f.change(Change{Located: located})
	for range 100 {
		var due *Prune
		f.view(func(tx *kv.Tx) (err error) {
			o.Unread = must.Get(new(Unread).Bytes(tx))
			due, err = sorter.Due(tx, limits, o)
			return err
		})
		if due == nil {
			return
		}
		f.change(Change{Format: o.Format, Prune: due})
	}
	f.Fatal("pruning is still due")
}

func TestReportsStayUntilTheyAreRead(t *testing.T) {
	for _, format := range []int{5, Format} {
		for _, age := range []time.Duration{time.Second, 2 * day} {
			f, limits := newFixture(t), Retention{ReportAge: day, ReportBytes: 100_000, FindingAge: day, FindingBytes: 1}
			f.apply(bare(1, 1, 1, 10_000))
			f.pass(age)
			f.retain(new(Sorter), limits, 2000, Outlook{Format: format, Decided: 2000})
			if left := len(f.seqs(ReportQuery{After: 2000})); left != 8000 {
				t.Errorf("format %d, age %v: %d of 8000 unread reports are left", format, age, left)
			}
			f.retain(new(Sorter), limits, 10_000, Outlook{Format: format, Decided: 10_000})
			if size := f.apply().ReportBytes; size > limits.ReportBytes {
				t.Errorf("format %d, age %v: %d bytes are left once all are read", format, age, size)
			}
		}
	}
}

func TestABacklogOutlastsItsReadingInAFullRoom(t *testing.T) {
	f, limits := newFixture(t), Retention{ReportAge: day, ReportBytes: 400_000, FindingAge: day, FindingBytes: 1}
	var ids []api.ReportID
	for n := range uint64(1500) {
		ids = append(ids, api.ReportID{Run: 1, N: n + 1})
	}
	f.uploadLike(api.Report{Host: []api.HostEvent{{Cause: api.Paused}}}, ids...)
	f.retain(new(Sorter), limits, 1500, Outlook{Format: Format, Decided: 1500})
	last := f.apply(bare(2, 1, 1, 7000)).Seq
	f.retain(new(Sorter), limits, last, Outlook{Format: Format, Decided: 1500})
	if left := len(f.seqs(ReportQuery{After: 1500})); left != 7000 {
		t.Errorf("%d of 7000 reports are left for the finding that may come of them", left)
	}
	f.retain(new(Sorter), limits, last, Outlook{Format: Format, Decided: last})
	if size := f.apply().ReportBytes; size > limits.ReportBytes {
		t.Errorf("%d bytes are left once none has", size)
	}
}

func TestAFindingKeepsItsReportsBehindLayer2AndThroughLoads(t *testing.T) {
	edited := func(pairs ...string) *topology.Topology {
		return must.Get(topology.Parse([]byte(strings.NewReplacer(pairs...).Replace(threeRacksCSV())))).After(threeRacks())
	}
	layer2 := edited("leaf1,h\n", "access,h\naccess,switch,up,,leaf1,down\n")
	removed := edited("leaf1,switch,s1,,s1,p1\n", "")
	swapped := edited("\ns1,", "\ns2,", "\ns2,", "\ns1,", ",,s1,", ",,s2,", ",,s2,", ",,s1,")
	for i, c := range []struct {
		*topology.Topology
		from, to string
		spine    byte
		want     bool
	}{
		{layer2, "leaf1", "s1", 1, true},
		{layer2, "s1", "leaf2", 1, true},
		{layer2, "access", "leaf1", 1, true},
		{layer2, "leaf1", "access", 1, false},
		{layer2, "leaf1", "s1", 2, false},
		{removed, "leaf1", "s1", 1, true},
		{removed, "leaf1", "s1", 0, true},
		{removed, "leaf3", "s1", 2, false},
		{swapped, "leaf1", "s1", 1, true},
		{swapped, "leaf1", "s1", 2, false},
	} {
		f := &api.Finding{Link: &api.Link{FromDevice: c.from, ToDevice: c.to}}
		if got := crosses(lossVia(1, 1, c.spine, 2), f, c.Topology); got != c.want {
			t.Errorf("case %d: got %v", i, got)
		}
	}
}

func TestFindingsElsewhereDoNotSlowSorting(t *testing.T) {
	var harms []harm
	for seq := range uint64(20_000) {
		harms = appendHarms(harms, seq, lossVia(1, 1, 1, 2))
	}
	beside := func(findings int) time.Duration {
		s := Sorter{scenes: map[string]*scene{}}
		for i := range findings {
			s.scenes[fmt.Sprint(i)] = newScene(&api.Finding{State: api.Open, Link: &api.Link{FromDevice: "leaf3", ToDevice: "h3"}}, 0)
		}
		return cpuTime(func() { s.assign(new(Sorted), harms, threeRacks()) })
	}
	if one, many := beside(1), beside(5000); many > 10*one+time.Second {
		t.Errorf("it takes %v beside one finding, and %v beside 5000", one, many)
	}
}

func TestABacklogThatIsLargerThanTheRoomStaysUntilItIsDecided(t *testing.T) {
	f, limits := newFixture(t), Retention{ReportAge: day, ReportBytes: 100_000, FindingAge: day, FindingBytes: 1}
	var ids []api.ReportID
	for n := range uint64(10_000) {
		ids = append(ids, api.ReportID{Run: 2, N: n + 1})
	}
	f.apply(bare(1, 1, 1, 10_000)) // no finding can come of these
	f.uploadLike(api.Report{Hits: []api.Hit{{Kind: api.Loss, Trains: 1, Sent: 128, Harmed: 1}}}, ids...)
	f.retain(new(Sorter), limits, 20_000, Outlook{Format: Format})
	if left := len(f.seqs(ReportQuery{})); left != 10_000 {
		t.Errorf("%d of 10000 reports are left for their finding, or for the next leader", left)
	}
}

func TestWhichUndecidedReportsAFullRoomGivesUp(t *testing.T) {
	const count, future = 5000, api.Instant(1 << 60)
	var ids []api.ReportID
	for n := range uint64(count) {
		ids = append(ids, api.ReportID{Run: 1, N: n + 1})
	}
	for name, c := range map[string]struct {
		report  api.Report
		weighed uint64
		stay    bool
	}{
		"reminders":            {api.Report{Unheard: []api.Unheard{{}}}, 0, true},
		"surveys":              {api.Report{Surveys: []api.Survey{{}}}, 0, true},
		"tallies":              {api.Report{Tallies: []api.Tally{{}}}, 0, true},
		"fresh hits":           {*lossVia(future, 1, 1, 2), 0, true},
		"fresh hits, weighed":  {*lossVia(future, 1, 1, 2), count, false},
		"a backlog's, weighed": {*lossVia(-future, 1, 1, 2), count, true},
	} {
		f, limits := newFixture(t), Retention{ReportAge: day, ReportBytes: 100_000, FindingAge: day, FindingBytes: 1}
		f.pass(time.Minute)
		f.uploadLike(c.report, ids...)
		f.retain(new(Sorter), limits, count, Outlook{Format: Format, Weighed: c.weighed})
		if left := len(f.seqs(ReportQuery{})); (left == count) != c.stay {
			t.Errorf("%s: %d of %d are left", name, left, count)
		}
	}
}

func TestReportsThatWaitForTheLocatorDoNotAge(t *testing.T) {
	f, limits := newFixture(t), Retention{ReportAge: time.Minute, ReportBytes: 1 << 30, FindingAge: day, FindingBytes: 1}
	f.pass(time.Minute)
	saved := f.apply(bare(1, 1, 1, 10)).Latest
	f.pass(time.Minute)
	f.pass(time.Hour)
	for i, waitingSince := range []api.Instant{saved, 0} {
		f.retain(new(Sorter), limits, 10, Outlook{Format: Format, WaitingSince: waitingSince})
		if left := len(f.seqs(ReportQuery{})); left != 10*(1-i) {
			t.Errorf("waiting since %d: %d reports are left", waitingSince, left)
		}
	}
}
