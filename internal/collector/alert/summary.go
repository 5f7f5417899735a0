package alert

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/render"
)

// summary is enough to act on without opening the page.
func summary(f *api.Finding) string {
	where, what := render.Where(f), render.What(f)
	var text string
	switch {
	case f.LinkFault():
		text = fmt.Sprintf("%s on %s: %s", f.Kind, where, what)
	case alertName(f) == linkFault:
		text = fmt.Sprintf("%s: %s (no port is isolated)", where, what)
	default:
		text = fmt.Sprintf("%s: %s (no link is blamed)", where, what)
	}
	parts := []string{text, sizes(f), ending(f), drainLeaves(f)}
	return strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), "; ")
}

// sizes names the packet sizes that lose at least a tenth as much as the worst.
func sizes(f *api.Finding) string {
	if !f.BySize {
		return ""
	}
	worst := 0.0
	for _, s := range f.Sizes {
		worst = max(worst, s.LossRate)
	}
	hit := slices.DeleteFunc(slices.Clone(f.Sizes), func(s api.SizeLoss) bool { return s.LossRate == 0 || s.LossRate < worst/10 })
	if len(hit) == 0 || len(hit) == len(f.Sizes) {
		return ""
	}
	return "it hits packets of " + some(hit, 4, func(s api.SizeLoss) string {
		if s.MinBytes == s.MaxBytes {
			return fmt.Sprint(s.MinBytes)
		}
		return fmt.Sprintf("%d-%d", s.MinBytes, s.MaxBytes)
	}) + " bytes"
}

func drainLeaves(f *api.Finding) string {
	if f.Drain == nil {
		return ""
	}
	return render.Inert(f.Drain.Summary)
}

func unreachable(f *api.Finding) string {
	return some(f.Unreachable, 16, func(r api.Reach) string { return render.Inert(r.From + " cannot reach " + r.To) })
}

func ending(f *api.Finding) string {
	if f.State != api.Closed {
		return ""
	}
	if proof := f.Proof(); proof == api.Clean || proof == api.Harmed {
		return "a test since was " + string(proof)
	}
	return map[api.Ending]string{
		api.UnderTraffic: "it stopped under traffic",
		api.Drained:      "routes moved off the link, which is no sign of a repair",
	}[f.Ending]
}

// verifiedSummary gives the latest test of each cable.
func verifiedSummary(f *api.Finding) string {
	latest := f.LatestTests()
	slices.Reverse(latest)
	return some(latest, 4, func(v api.Verification) string {
		where := render.Where(f)
		if len(v.Directions) > 0 {
			where = v.Directions[0].Link.String()
		}
		if v.Outcome == api.Clean && !v.At.After(f.LastSeen) {
			return render.Inert(where + " tested clean, and has been harmed since")
		}
		return render.Inert(fmt.Sprintf("%s is %s (%s)", where, v.Outcome, v.Summary))
	})
}

func (g *Group) summary() string {
	causes := slices.SortedFunc(maps.Keys(g.Causes), func(a, b api.Cause) int { return cmp.Or(g.Causes[b]-g.Causes[a], cmp.Compare(a, b)) })
	counts := some(causes, len(causes), func(c api.Cause) string { return fmt.Sprint(g.Causes[c], " ", render.Inert(string(c))) })
	text := fmt.Sprintf("%d findings together, first on %s: %s (no link is blamed)", g.Findings, g.First, counts)
	if g.Open > 0 {
		text += fmt.Sprintf("; %d open: %s", g.Open, strings.Join(g.OpenOn[:min(len(g.OpenOn), 5)], ", "))
	}
	if g.Open > 5 {
		text += ", ..."
	}
	return text
}

// some lists the first items, and counts the rest.
func some[T any](items []T, most int, name func(T) string) string {
	var names []string
	for _, item := range items[:min(len(items), most)] {
		names = append(names, name(item))
	}
	if len(items) > most {
		names = append(names, fmt.Sprint("and ", len(items)-most, " more"))
	}
	return strings.Join(names, ", ")
}
