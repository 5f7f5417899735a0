package locate

import (
	"cmp"
	"fmt"
	"slices"

	"dropsight/internal/api"
)

// hostFindings returns the findings about hosts that have changed.
func (l *Locator) hostFindings() (findings []api.Finding) {
	l.hosts.check(l.now)
	l.hosts.active = slices.DeleteFunc(l.hosts.active, func(s *spell) bool {
		state := api.Open
		if s.host.away != s && l.now.Sub(s.until) > closeAfter && (s.state != api.Open || l.now.Sub(l.took) > closeAfter) {
			state = api.Closed
		}
		if s.due(state, l.now) {
			f := l.publish(&s.record, state, s.window, s.host.name)
			f.Kind, f.Host, f.Cause, f.Why, f.Reports = api.Host, s.host.name, s.cause, s.why(), slices.Clone(s.reports)
			if s.cause == api.Silent && s.host.away == s && s.host.cutOff(l.now) {
				f.Why = "The agent cannot reach the collectors. Its peers still get its probes."
			}
			if s.cause == api.Silent || s.cause == api.Unlocated {
				f.Kind = api.Unknown
			}
			findings = append(findings, f)
		}
		s.listed = state == api.Open || s.changed
		return !s.listed
	})
	return findings
}

var explanations = map[api.Cause]string{
	api.Paused:        "The agent did not run for a while",
	api.Restarted:     "The agent was restarted",
	api.ClockJump:     "The host's clock was stepped",
	api.Overload:      "The host dropped probes as they arrived",
	api.SendDrops:     "The host dropped probes on their way out",
	api.InterfaceDown: "The host's interface was down",
	api.Unlocated:     "Probes are held up in the host or on its link",
	api.DiskFull:      "The agent cannot write its reports to disk",
	api.Silent:        "The agent's heartbeats stopped: it crashed, is paused or is cut off from the collectors",
	api.Blind:         "The agent cannot read the host's drop counters, so it vouches for no probe",
	api.Stopped:       "The agent was stopped",
	api.ClockDrift:    "The host's clock runs at another rate than the fleet's",
}

func (s *spell) why() string {
	text := cmp.Or(explanations[s.cause], "The agent reported trouble on its host")
	if s.detail != "" {
		text += " (" + s.detail + ")"
	}
	if s.times > 1 {
		text += fmt.Sprintf(", %d times", s.times)
	}
	if s.host.away == s && s.cause != api.Silent && s.cause != api.Stopped {
		text += ", and has not been heard since"
	}
	return text + "."
}

func (hs *hosts) restore(f *api.Finding) {
	h := hs.host(f.Host)
	w := window{f.From, f.Until}
	s := &spell{record: recordOf(f), window: w, last: w, host: h, cause: f.Cause, times: 1, reports: f.Reports, through: f.Through}
	h.spells = append(h.spells, s)
	if f.State != api.Open {
		return
	}
	s.listed = true
	hs.active = append(hs.active, s)
	h.alive = f.Cause != api.Stopped
	if f.Cause == api.Silent || f.Cause == api.Stopped {
		h.away = s
	}
}
