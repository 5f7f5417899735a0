package sim

import "time"

// Cost is totals over some time of a fleet, or of several.
type Cost struct {
	Seconds     float64 `json:"seconds"`
	HostSeconds float64 `json:"host_seconds"`
	Probes      float64 `json:"probes"`  // of the rotation
	Retests     float64 `json:"retests"` // probes, follow-ups included
	Tests       float64 `json:"tests"`   // probes of the leader's tests
	Hits        float64 `json:"hits"`    // trains that lost probes
	Traces      float64 `json:"traces"`  // TTL-limited probes
	Replies     float64 `json:"replies"`
	Heartbeats  float64 `json:"heartbeats"`
	Reports     float64 `json:"reports"`
	// Background is the locator's measurement, summed over the seconds.
	Background float64 `json:"background"`

	// These two are real time, so they differ from run to run.
	LocatorSeconds float64 `json:"locator_seconds"`
	LongestCall    float64 `json:"longest_call_seconds"`
}

func (c *Cost) add(d Cost) {
	*c = Cost{
		c.Seconds + d.Seconds, c.HostSeconds + d.HostSeconds, c.Probes + d.Probes, c.Retests + d.Retests, c.Tests + d.Tests, c.Hits + d.Hits,
		c.Traces + d.Traces, c.Replies + d.Replies, c.Heartbeats + d.Heartbeats, c.Reports + d.Reports, c.Background + d.Background,
		c.LocatorSeconds + d.LocatorSeconds, max(c.LongestCall, d.LongestCall),
	}
}

// PerPort is the probes/s through a host's port, follow-ups and tests included.
func (c *Cost) PerPort() float64 { return (c.Probes + c.Retests + c.Tests) / c.HostSeconds }

func (c *Cost) time(locator func()) time.Duration {
	start := time.Now()
	locator()
	took := time.Since(start)
	c.LocatorSeconds, c.LongestCall = c.LocatorSeconds+took.Seconds(), max(c.LongestCall, took.Seconds())
	return took
}

// countProbes adds a second to the cost.
func (f *Fleet) countProbes() {
	f.cost.Seconds++
	f.cost.Background += f.locator.Background()
	for _, a := range f.hosts {
		if _, probes := f.traffic.sends(a); a.running() {
			f.cost.HostSeconds++
			f.cost.Probes += probes
		}
	}
}
