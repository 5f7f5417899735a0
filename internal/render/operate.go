package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// Pauses writes which hosts are paused, and which agents do not know it yet.
func Pauses(w io.Writer, s *api.PauseStatus) error {
	p := newPage()
	p.row(fmt.Sprintf("%d of %s paused.", s.Paused-s.Untold, count(s.Hosts, "host")))
	if s.Waiting.Count > 0 {
		p.row("Yet to follow: " + someOf(s.Waiting.Some, s.Waiting.Count) + ".")
	}
	if s.Silent.Count > 0 {
		p.row("Silent, and unchanged until they check in: " + someOf(s.Silent.Some, s.Silent.Count) + ".")
	}
	if s.Stopped.Count > 0 {
		p.row("Not running, so not told until they start: " + someOf(s.Stopped.Some, s.Stopped.Count) + ".")
	}
	p.pauses(s.Pauses)
	return p.writeTo(w)
}

func (p *page) pauses(pauses []api.Pause) {
	p.section("Pauses", len(pauses), func(i int) []any {
		order, state := pauses[i], "paused"
		if order.Resumed {
			state = "probing, as an exception"
		}
		return []any{cmp.Or(order.Device, "the fleet"), state, seconds(order.Since), order.By, order.Note}
	}, "DEVICE", "STATE", "SINCE", "BY", "NOTE")
}

// someOf names the first few of so many.
func someOf(names []string, total int) string {
	const named = 5
	names = names[:min(len(names), named)]
	if total > len(names) {
		return strings.Join(names, ", ") + " and " + count(total-len(names), "other")
	}
	return strings.Join(names, ", ")
}

// Revocations writes the credentials that are shut out.
func Revocations(w io.Writer, list []api.Revocation) error {
	p := newPage()
	if len(list) == 0 {
		p.row("Nothing is revoked.")
	} else {
		p.row("REVOKED", "AT", "BY", "NOTE")
	}
	for _, r := range list {
		what := "every agent.pem"
		if r.Host != "" {
			what = "all issued to " + r.Host + " until then"
			if r.Reassigned != 0 {
				what += ", but not the machine that has the name now"
			}
			if len(r.Formerly) > 0 {
				var names []string
				for _, lost := range r.Formerly {
					if !slices.Contains(names, lost.Name) {
						names = append(names, lost.Name)
					}
				}
				what += ", and its files as " + someOf(names, len(names)) + ", whoever uses them now"
			}
		} else if r.Certificate != "" {
			what = "certificate " + r.Certificate
		}
		p.row(what, seconds(r.At), r.By, r.Note)
	}
	return p.writeTo(w)
}

func callsTrafficClean(v api.Verification) bool {
	return v.Traffic != nil && slices.ContainsFunc(v.Directions, func(d api.LinkTest) bool { return d.Outcome == api.Clean })
}

// Verifications writes the results of link tests.
func Verifications(w io.Writer, results []api.Verification) error {
	p := newPage()
	for _, v := range results {
		if len(v.Directions) == 2 && (v.Outcome == api.Clean && !strings.HasPrefix(v.Summary, "from ") || v.Summary == v.Directions[0].Summary) {
			p.row(strings.Replace(v.Directions[0].Link.String(), " -> ", " <-> ", 1), v.Outcome, v.Summary)
			continue
		}
		for _, d := range v.Directions {
			p.row(d.Link, d.Outcome, d.Summary)
		}
	}
	if i := slices.IndexFunc(results, callsTrafficClean); i >= 0 {
		p.row(results[i].Traffic.Summary)
	}
	if i := slices.IndexFunc(results, func(v api.Verification) bool { return v.Assumes != "" }); i >= 0 {
		p.row(results[i].Assumes)
	}
	for _, v := range results {
		for _, d := range v.Directions {
			p.section("Some flips on "+Inert(d.Link.String()), len(d.Flips), func(i int) []any {
				f := d.Flips[i]
				return []any{f.Layer, f.Offset, f.Bit, f.Value, f.Count}
			}, "LAYER", "BYTE", "BIT", "ARRIVED AS", "COUNT")
		}
	}
	return p.writeTo(w)
}
