package hole

import (
	"slices"

	"dropsight/internal/locate/deduce"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
)

// A switch that filters what it forwards to a rack looks just like its dead link to that rack, but its own answers still cross the link.
// Answers are scarce, so one is enough, whoever got it, and it counts for as long as the loss goes on.

// heedAnswers makes a suspect of the switch before a link that seems dead, if its answers have crossed that.
// answered says that a volley has just shown so.
func (h *Hunter) heedAnswers(o *Outage, answered bool) {
	if o.Site.Kind != route.Link {
		return
	}
	last := h.filters[o.Site.Link]
	if !answered && (last == 0 || o.On.From.Sub(last) > unwatchedFor) && !h.surveysAnswered(o) {
		return
	}
	if o.total() {
		h.filters[o.Site.Link] = max(last, o.Last)
	}
	if !o.Filtered {
		o.Filtered = true
		o.addRivals([]deduce.Cause{{Site: route.Site{Kind: route.Switch, Device: o.fabric.Links[o.Site.Link].From}, Grain: deduce.Tuple}}) // no survey clears that
	}
}

// surveysAnswered reports whether such an answer came to a survey of the outage's own network, while it was measured.
func (h *Hunter) surveysAnswered(o *Outage) bool {
	return slices.ContainsFunc(h.loop.Surveys.AnsweredOver(o.Site.Link, interval.Of(o.On.From, o.Last).Widen(-interval.Grain)), func(p *survey.Path) bool {
		return o.fabric.Network(p.Tuple.Src) == o.fabric.Network(o.rows[0].tuple.Src)
	})
}
