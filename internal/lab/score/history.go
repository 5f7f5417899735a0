package score

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
)

// history is every version of one finding that the lab saw.
type history struct {
	versions   []version
	final      api.Finding
	falseBlame bool // it has a wrong place or a wrong kind
	wrongPlace bool
	gone       bool // it was seen, but is missing at the end
}

type version struct {
	Sighting
	// evidence is when the harm happened, by the finding's own account.
	evidence Span
}

func histories(r *Run) (all []*history) {
	skewed := r.SkewsCollectors()
	byID := map[string]*history{}
	var names *cabling
	if r.Scenario.Stale != nil {
		names = cablingOf(r.Scenario)
	}
	add := func(s Sighting) *history {
		if names != nil {
			s.Finding = names.translate(s.Finding)
		}
		h := byID[s.Finding.ID]
		if h == nil {
			h = &history{gone: true}
			byID[s.Finding.ID], all = h, append(all, h)
		}
		if len(h.versions) == 0 || h.final.Revision != s.Finding.Revision {
			h.add(s, skewed)
		}
		h.final = s.Finding
		return h
	}
	for _, s := range r.Sightings {
		add(s)
	}
	for _, f := range r.Findings {
		add(Sighting{r.End, f}).gone = false
	}
	return all
}

// add takes a finding's times as they stand, unless collectors' clocks are skewed. Then they count from its first sighting.
func (h *history) add(s Sighting, skewed bool) {
	if !skewed {
		h.versions = append(h.versions, version{s, Span{s.Finding.Started, later(s.Finding.Started, s.Finding.LastSeen)}})
		return
	}
	first := s
	if len(h.versions) > 0 {
		first = h.versions[0].Sighting
	}
	began := first.At.Add(-first.Finding.Opened.Sub(first.Finding.Started))
	f := &s.Finding
	h.versions = append(h.versions, version{s, Span{began.Add(f.From.Sub(first.Finding.From)), began.Add(f.Until.Sub(first.Finding.From))}})
}

func (h *history) last() *version { return &h.versions[len(h.versions)-1] }

// stands reports whether the finding is still there, and has not been taken back.
func (h *history) stands() bool { return !h.gone && h.final.State != api.Withdrawn }

// paged returns the first version, from a given one on, that wakes somebody. It is nil unless the last one does too.
func (h *history) paged(from *version) *version {
	for i := range h.versions {
		if v := &h.versions[i]; pages(&h.final) && pages(&v.Finding) && !v.At.Before(from.At) {
			return v
		}
	}
	return nil
}

func pages(f *api.Finding) bool { return f.Graded() == api.Critical && f.Kind != api.Harm }

// single reports whether links are one link, or the two directions of one cable. A finding that gives no more names it.
func single(links []api.Link) bool {
	return len(links) == 1 || len(links) == 2 && links[0] == scenario.Reverse(links[1])
}

// bothWays returns the links, and then the other directions that they lack.
func bothWays(links []api.Link) []api.Link {
	both := slices.Clone(links)
	for _, l := range links {
		if !slices.Contains(links, scenario.Reverse(l)) {
			both = append(both, scenario.Reverse(l))
		}
	}
	return both
}

func touches(l api.Link, device string) bool { return l.FromDevice == device || l.ToDevice == device }

func subset(a, b []api.Link) bool {
	return !slices.ContainsFunc(a, func(l api.Link) bool { return !slices.Contains(b, l) })
}
