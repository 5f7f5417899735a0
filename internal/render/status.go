package render

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// Status writes the health of the fleet. Unless all is set, it lists only the agents that need attention.
func Status(w io.Writer, s *api.Status, all bool) error {
	states := map[string]int{}
	var listed []api.AgentStatus
	for _, a := range s.Agents {
		states[a.State]++
		if all || a.State != "probing" && a.State != "paused" || a.DiskFull || a.Spooled > 0 {
			listed = append(listed, a)
		}
	}
	summary := []string{fmt.Sprintf("%d of %d probing", states["probing"], len(s.Agents))}
	delete(states, "probing")
	for _, state := range slices.Sorted(maps.Keys(states)) {
		summary = append(summary, fmt.Sprint(states[state], " ", state))
	}

	p := newPage()
	p.row("Agents", strings.Join(summary, ", "))
	p.field("Versions", versions(s.Versions))
	p.field("Profile", s.Profile)
	if s.MaxMbit > 0 {
		p.row("Limit", fmt.Sprintf("%g Mbit/s from each host", s.MaxMbit))
	}
	p.row("Background loss", percent(s.Background)+" per path")
	if kept := s.Stored; !kept.AllSince.IsZero() {
		p.row("Reports kept", fmt.Sprintf("all since %s; flips and hosts' events since %s", seconds(kept.AllSince), seconds(kept.RareSince)))
	}
	for _, gap := range s.Stored.Gaps {
		p.row("Lost in a restore", fmt.Sprintf("%s to %s", seconds(gap.From), seconds(gap.To)))
	}
	p.section("Notices", len(s.Notices), func(i int) []any { return []any{s.Notices[i]} })
	p.pauses(s.Pauses)
	p.section("Agents that are refused", len(s.Strangers), func(i int) []any {
		a := s.Strangers[i]
		return []any{a.Hostname, a.From, cmp.Or(a.Version, "-"), a.Reason}
	}, "HOSTNAME", "FROM", "VERSION", "REASON")
	p.section("Collectors", len(s.Collectors), func(i int) []any {
		c := s.Collectors[i]
		return []any{c.Address, c.Role, c.Index}
	}, "ADDRESS", "ROLE", "LOG INDEX")
	title := "Agents that need attention (--all lists every one)"
	if all {
		title = "Agents"
	}
	p.section(title, len(listed), func(i int) []any {
		a, n := listed[i], listed[i].Counters
		spooled := fmt.Sprint(a.Spooled)
		if a.DiskFull {
			spooled += " DISK FULL"
		}
		return []any{a.Name, a.State, cmp.Or(a.Version, "-"), seconds(a.LastSeen), n.Sent, n.Received, n.Lost, n.Corrupt, n.Late, n.HostSide, n.Unknown, spooled}
	}, "NAME", "STATE", "VERSION", "LAST SEEN", "SENT", "RECEIVED", "LOST", "CORRUPT", "LATE", "HOST-SIDE", "UNKNOWN", "SPOOLED")
	return p.writeTo(w)
}

func versions(agents map[string]int) string {
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(agents)) {
		parts = append(parts, fmt.Sprintf("%s on %s", version, count(agents[version], "agent")))
	}
	return strings.Join(parts, ", ")
}

// Silences writes the devices whose alerts are held back.
func Silences(w io.Writer, mutes []api.Mute) error {
	p := newPage()
	if len(mutes) == 0 {
		p.row("No device is silenced.")
	} else {
		p.row("DEVICE", "UNTIL", "BY", "NOTE")
	}
	for _, m := range mutes {
		lifted := ""
		if m.Lifted != nil {
			lifted = strings.TrimSuffix("lifted by "+m.Lifted.By+": "+m.Lifted.Note, ": ")
		}
		p.row(m.Target(), seconds(m.Until), m.By, m.Note, lifted)
	}
	return p.writeTo(w)
}

// KeyRotation says in one line which agents a rotation of the probe key is waiting for.
func KeyRotation(s api.KeyStatus) string {
	step := "accept"
	if s.Phase == api.KeySigning {
		step = "sign with"
	}
	return Inert(fmt.Sprintf("Waiting for %s to %s the new key", someOf(s.Waiting, len(s.Waiting)), step))
}
