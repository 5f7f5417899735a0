package agent

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/settled"
	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
)

// Source is what a reporter asks of a probe loop. The methods are those of prober.Prober, and its times are on clock.Mono.
// The lab has one that sends no probes.
type Source interface {
	Found() *api.Report
	Evidence() api.Report
	Warns() bool
	Warnings() []api.Hit
	Surveys() []api.Survey
	Unheard() []api.Unheard
	Tallies(d engine.Delivered, rates bool) []api.Tally

	Settle(told *api.Settled, roster *api.Roster) *settled.Links
	StartTasks(tasks []api.Task)
	TaskResults() []api.TaskResult
	Spare() float64

	Counters() api.Counters
	Heard() []netip.Addr
	RoundTrips() []api.RoundTrips

	Shedding() bool
	Behind() time.Duration
	Unseen() string
	IdleLeg() bool
	SmallMTU() int
	ReportSmallMTU()
}

// Reporting returns what ends each tick of a probe loop: see reporter.step.
func Reporting(link *uplink.Uplink) func(p Source, orders *uplink.Orders, ready bool, now time.Duration) {
	return newReporter(link).step
}
