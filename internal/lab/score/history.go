package score

import (
	"slices"

	"dropsight/internal/api"
)

// history is every version of one finding that the lab saw.
type history struct {
	versions []version
	final    api.Finding
	gone     bool // it was seen, but is missing at the end
}

type version struct {
	Sighting
	// evidence is roughly when the harm happened, by the finding's own account.
	// It serves only to tell which of several events on a link or host the finding is about.
	evidence Span
}

func histories(r *Run) (all []*history) {
	byID := map[string]*history{}
	add := func(s Sighting) *history {
		h := byID[s.Finding.ID]
		if h == nil {
			h = &history{gone: true}
			byID[s.Finding.ID], all = h, append(all, h)
		}
		if len(h.versions) == 0 || h.final.Revision != s.Finding.Revision {
			h.add(s)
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

func (h *history) add(s Sighting) {
	first := s
	if len(h.versions) > 0 {
		first = h.versions[0].Sighting
	}
	began := first.At.Add(-first.Finding.Opened.Sub(first.Finding.Started))
	f := &s.Finding
	h.versions = append(h.versions, version{s, Span{began.Add(f.From.Sub(first.Finding.From)), began.Add(f.Until.Sub(first.Finding.From))}})
}

// stands reports whether the finding is still there, and has not been taken back.
func (h *history) stands() bool { return !h.gone && h.final.State != api.Withdrawn }

// blamed returns the links that a finding holds responsible. An unknown one merely lists its suspects.
func blamed(f *api.Finding) []api.Link {
	switch {
	case f.Link != nil:
		return []api.Link{*f.Link}
	case f.Kind == api.Unknown:
		return nil
	}
	return f.Suspects
}

func sameLinks(a, b []api.Link) bool { return subset(a, b) && subset(b, a) }

func subset(a, b []api.Link) bool {
	return !slices.ContainsFunc(a, func(l api.Link) bool { return !slices.Contains(b, l) })
}
