package hosthealth

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
)

// Due returns the findings about hosts that have changed.
func (hs *Hosts) Due(p *publish.Publisher) (findings []api.Finding) {
	hs.check(p.Now)
	hs.judgeFiltered(p.Now)
	hs.active = slices.DeleteFunc(hs.active, func(e *episode) bool {
		state, quiet := api.Open, publish.CloseAfter
		if e.cause == api.Filtered {
			quiet = filteredMemory
		}
		if e.host.away != e && p.Quiet(&e.Record, e.Until, quiet) {
			state = api.Closed
		}
		if p.Due(&e.Record, state) {
			f := p.Publish(&e.Record, state, e.Interval, e.host.name)
			f.Kind, f.Severity, f.Host, f.Cause, f.Why, f.Reports = api.Host, api.Warning, e.host.name, e.cause, e.why(p.Now), slices.Clone(e.reports)
			if e.cause == api.Silent || e.cause == api.Unlocated || e.cause == api.Filtered {
				f.Kind = api.Unknown
			}
			if e.host.away == e && e.cause != api.Silent && e.cause != api.Stopped {
				f.Checkpoint = []byte(e.host.absence())
			}
			if e.dark {
				f.Severity, f.DarkRacks = api.Critical, slices.Clone(e.racks)
			}
			f.Continues, f.Harmed, f.LossRate = e.continues, e.loss.probes, e.loss.rate(e.Interval, state)
			findings = append(findings, f)
		}
		e.listed = state == api.Open || e.Changed
		return !e.listed
	})
	return findings
}

// absence says why a host that is away is so. It is the checkpoint of a finding that has another cause.
func (h *host) absence() api.Cause {
	if h.alive {
		return api.Silent
	}
	return api.Stopped
}

var explanations = map[api.Cause]string{
	api.Paused:        "The agent did not run for a while",
	api.Restarted:     "The agent was restarted",
	api.ClockJump:     "The host's clock was stepped",
	api.Overload:      "The host dropped probes as they arrived",
	api.SendDrops:     "The host dropped probes on their way out",
	api.DoubtfulLoss:  "Probes were lost, and either the host or the network may have dropped them",
	api.InterfaceDown: "The host's interface was down",
	api.HostRoute:     "The host's routes keep probes from reaching some peers",
	api.SmallMTU:      "The host's MTU is below the fleet's, so it gets no long packets",
	api.Unlocated:     "Probes are held up or lost in the host or on its link",
	api.Filtered:      "Probes pass between the host and its peers, but their agents' messages do not, so losses go unseen. Look for a filter on the UDP port for messages",
	api.DiskFull:      "The agent cannot write its reports to disk",
	api.SpoolDamaged:  "Part of the agent's spool was damaged, so reports may be lost",
	api.Silent:        "The agent's heartbeats stopped: it crashed, is paused or is cut off from the collectors",
	api.Blind:         "The agent cannot read the host's drop counters, so it vouches for no probe",
	api.Stopped:       "The agent was stopped",
	api.ClockDrift:    "The host's clock runs at another rate than the fleet's",
}

func (e *episode) why(now api.Instant) string {
	if e.cause == api.Silent && e.host.away == e && e.host.cutOff(now) {
		return "The agent cannot reach the collectors. Its peers still get its probes."
	}
	text := cmp.Or(explanations[e.cause], "The agent reported trouble on its host")
	if e.detail != "" {
		text += " (" + e.detail + ")"
	}
	if e.times > 1 {
		text += fmt.Sprintf(", %d times", e.times)
	}
	if e.host.away == e && e.cause != api.Silent && e.cause != api.Stopped {
		text += map[api.Cause]string{api.Silent: ", and has not been heard since", api.Stopped: ", and has since been stopped"}[e.host.absence()]
	}
	if e.dark {
		text += ". Its whole rack fell silent, and traces no longer reached its switch, as after a loss of power. " +
			"This stands for all racks that did so at that time" + switchesOf(e.racks)
	}
	if e.host.retired {
		text += ". The host has left the topology"
	}
	return text + "."
}

// switchesOf names the first few switches of some racks, as the end of a sentence.
func switchesOf(racks []api.DarkRack) string {
	const mostNamed = 8
	var names []string
	for _, rack := range racks {
		names = append(names, rack.Switches...)
	}
	if len(names) == 0 {
		return ""
	}
	if len(names) > mostNamed {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more", len(names)-mostNamed))
	}
	return ": " + strings.Join(names, ", ")
}

// Restore takes over a finding about a host from a former leader.
func (hs *Hosts) Restore(f *api.Finding) {
	h := hs.host(f.Host)
	v := interval.Of(f.From, f.Until)
	e := &episode{Record: publish.RecordOf(f), Interval: v, last: v, host: h, cause: f.Cause, times: 1, reports: f.Reports, through: f.Through}
	e.loss = restoredLoss(f)
	h.episodes, e.inherited, e.continues = append(h.episodes, e), true, f.Continues
	if f.Severity == api.Critical {
		e.dark, e.racks, hs.paged = true, slices.Clone(f.DarkRacks), append(hs.paged, e)
	}
	if f.State != api.Open {
		return
	}
	e.listed = true
	hs.active = append(hs.active, e)
	why := cmp.Or(api.Cause(f.Checkpoint), f.Cause)
	h.alive = why != api.Stopped
	if why == api.Silent || why == api.Stopped {
		h.away = e
	}
}
