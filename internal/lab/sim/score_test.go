package sim

import (
	"maps"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

func TestScore(t *testing.T) {
	topo := build(t, small)
	const faulty, healthy, lossy, congested = 0, 2, 4, 6
	host := fleet(t, Config{Topology: topo}).hosts[0].id
	version := func(l topology.LinkID, severity api.Severity, state api.State, from, until time.Duration) Version {
		return Version{At: (until + 1) * time.Second, Finding: api.Finding{
			ID: "a", Kind: api.Loss, State: state, Severity: severity, Link: new(topo.API(l)), LossRateLow: 1e-4, LossRateHigh: 5e-4,
			From: origin.Add(from * time.Second), Until: origin.Add(until * time.Second),
		}}
	}
	open := func(l topology.LinkID, severity api.Severity, from, until time.Duration) []Version {
		return []Version{version(l, severity, api.Open, from, until)}
	}
	changed := func(change func(*Version)) []Version {
		v := version(faulty, api.Critical, api.Open, 10, 12)
		change(&v)
		return []Version{v}
	}
	named := map[Count]int{Named: 1, Findings: 1, InRange: 1}
	for name, c := range map[string]struct {
		saved []Version
		want  map[Count]int
	}{
		"right":              {open(faulty, api.Critical, 10, 12), named},
		"too late":           {changed(func(v *Version) { v.At = 26 * time.Second }), map[Count]int{Shortlisted: 1}},
		"only a warning":     {open(faulty, api.Warning, 10, 12), map[Count]int{Named: 1, Findings: 1, InRange: 1, Undergraded: 1}},
		"a standing warning": {append(open(faulty, api.Warning, 2, 4), open(faulty, api.Warning, 2, 12)...), map[Count]int{Shortlisted: 1, FalseBlames: 1}},
		"wrong range":        {changed(func(v *Version) { v.LossRateHigh = 2e-4 }), map[Count]int{Named: 1, Findings: 1}},
		"wrong link":         {open(healthy, api.Warning, 10, 12), map[Count]int{FalseBlames: 1}},
		"before the fault":   {open(faulty, api.Critical, 5, 8), map[Count]int{FalseBlames: 1}},
		"after the fault":    {open(faulty, api.Critical, 15, 16), map[Count]int{FalseBlames: 1}},
		"the fault's switch": {changed(func(v *Version) { v.Device = "tor-0-0-0" }), map[Count]int{FalseBlames: 1, Shortlisted: 1}},
		"a lossy port":       {open(lossy, api.Warning, 10, 12), map[Count]int{Warnings: 1}},
		"a lossy port paged": {open(lossy, api.Critical, 10, 12), map[Count]int{FalseBlames: 1}},
		"a burst":            {open(congested, api.Warning, 10, 12), map[Count]int{Warnings: 1}},
		"a burst paged":      {open(congested, api.Critical, 10, 12), map[Count]int{BurstsPaged: 1}},
		"a healthy host":     {changed(func(v *Version) { v.Link, v.Host = nil, topo.Devices[host].Name }), map[Count]int{FalseFindings: 1}},
		"withdrawn later": {
			append(open(healthy, api.Critical, 10, 12), version(healthy, api.Critical, api.Withdrawn, 10, 12)), map[Count]int{FalseBlames: 1},
		},
		"reopened for nothing": {
			[]Version{version(faulty, api.Critical, api.Closed, 10, 12), version(faulty, api.Critical, api.Open, 10, 40)},
			map[Count]int{Named: 1, Findings: 1, InRange: 1, FalseBlames: 1},
		},
	} {
		f := fleet(t, Config{Topology: topo})
		fault := f.Inject(Fault{Link: faulty, At: 10 * time.Second, For: 2 * time.Second, Rate: 0.0003})
		f.Inject(Fault{Link: congested, At: 11 * time.Second, For: time.Millisecond, Rate: burstLoss, Queue: time.Millisecond})
		f.background.loss[lossy], f.Saved = 2e-5, c.saved
		got := score(f, []trial{{faults: []*Fault{fault}}}).Counts
		if delete(got, Due); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
