package render

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// FlowPath writes a flow's links each way, with their findings.
func FlowPath(w io.Writer, flow *api.FlowPath) error {
	p, t, outcome := newPage(), flow.Tuple, string(flow.Outcome)
	if flow.Outcome == api.CannotSay {
		outcome = "cannot say"
	}
	p.row(fmt.Sprintf("%s %s -> %s  %s  at %s", t.Proto,
		netip.AddrPortFrom(t.Src, t.SrcPort), netip.AddrPortFrom(t.Dst, t.DstPort), outcome, seconds(flow.At)))
	p.row(flow.Summary)
	way := func(from, to string, links []api.Link) {
		p.section(Inert("From "+from+" to "+to), len(links), func(i int) []any {
			var ids []string
			for _, f := range flow.Findings {
				if f.State == api.Open && (slices.Contains(f.Links(), links[i]) || f.Device == links[i].ToDevice) {
					ids = append(ids, f.ID)
				}
			}
			if i > 0 && links[i-1].ToDevice != links[i].FromDevice {
				ids = append(ids, "(after a gap)")
			}
			return []any{links[i], strings.Join(ids, " ")}
		})
	}
	way(flow.From, flow.To, flow.Forward)
	way(flow.To, flow.From, flow.Reverse)
	p.relevant(flow.Findings)
	p.section("Not known", len(flow.Doubts), func(i int) []any { return []any{flow.Doubts[i]} })
	return p.writeTo(w)
}
