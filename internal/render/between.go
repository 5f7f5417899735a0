package render

import (
	"cmp"
	"fmt"
	"io"

	"dropsight/internal/api"
)

// Between writes whether the network harmed a pair of hosts, with the findings and the gaps behind that.
func Between(w io.Writer, b *api.Between) error {
	p, outcome := newPage(), string(b.Outcome)
	if b.Outcome == api.CannotSay {
		outcome = "cannot say"
	}
	p.row(fmt.Sprintf("%s <-> %s  %s  from %s to %s", b.A, b.B, outcome, seconds(b.Since), seconds(b.Until)))
	p.row(b.Summary)
	if b.Traffic != nil && b.Outcome != api.Harmed {
		p.row(b.Traffic.Summary)
	}
	p.relevant(b.Findings)
	p.section("Not watched", len(b.Unwatched), func(i int) []any {
		u := b.Unwatched[i]
		return []any{cmp.Or(u.What, "everything") + andOthers(u.Others, "other link"), seconds(u.From), span(u.Until.Sub(u.From)), u.Why}
	}, "WHAT", "FROM", "FOR", "WHY")
	if b.More {
		p.row()
		p.row("There is more: ask about a shorter span.")
	}
	return p.writeTo(w)
}

func (p *page) relevant(findings []api.Relevant) {
	p.section("Findings", len(findings), func(i int) []any {
		return append(findingRow(&findings[i].Finding), findings[i].Bearing)
	}, append(findingHeader(), "BEARING")...)
}
