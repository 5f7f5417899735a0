package score

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// history is every version of one finding that the lab saw.
type history struct {
	versions   []version
	final      api.Finding
	falseBlame bool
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
	add := func(s Sighting) *history {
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

// pagedBy reports whether the finding was critical by then, and still is.
func (h *history) pagedBy(deadline time.Time) bool {
	return h.final.Graded() == api.Critical &&
		slices.ContainsFunc(h.versions, func(v version) bool { return v.Finding.Graded() == api.Critical && !v.At.After(deadline) })
}

// blamed returns the links that a finding holds responsible. An unknown one merely lists its suspects.
func blamed(f *api.Finding) []api.Link {
	if f.Link == nil && f.Kind == api.Unknown {
		return nil
	}
	return f.Links()
}

func touches(l api.Link, device string) bool { return l.FromDevice == device || l.ToDevice == device }

func sameLinks(a, b []api.Link) bool { return subset(a, b) && subset(b, a) }

func subset(a, b []api.Link) bool {
	return !slices.ContainsFunc(a, func(l api.Link) bool { return !slices.Contains(b, l) })
}
