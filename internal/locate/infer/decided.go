package infer

import "dropsight/internal/locate/route"

// decided reports whether a fault among many needs no examination, since a finding names its link and it has no new hit.
// A search looks back several seconds, so it meets most faults again and again after their evidence is complete.
// Such a fault is still fitted, and gives way to a better explanation that the examination of another one finds.
func (s *search) decided(f *fault) bool {
	if !f.named || f.site.Kind != route.Link {
		return false
	}
	named, news := 0, 0.0
	for _, g := range s.faults {
		if g.named {
			named++
		}
	}
	f.each(func(e *entry) {
		if !s.Hits[e.hit].Weighed {
			news += f.harm(e) / s.intensity[e.hit]
		}
	})
	return named >= Crowd && news < 1
}
