package review

import (
	"maps"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/linkloss"
)

// faintPlaces returns the links whose loss stands out, in the times that no finding has.
func (r *reviewer) faintPlaces(saved Notes) (places []api.PlaceReview, err error) {
	series := linkloss.NewSeries(r.Topology, r.Since, r.Until, r.step)
	var day linkloss.Stretch
	for _, n := range slices.Sorted(maps.Keys(r.days)) {
		if err := day.Decode(saved(lossNote(n))); err != nil {
			return nil, err
		}
		series.Add(day)
	}
	series.Add(r.UnsavedLoss)
	for link, counts := range series.Outstanding() {
		p := place{PlaceReview: api.PlaceReview{Findings: []string{}}}
		for _, c := range counts {
			p.steps = append(p.steps, mean{Sum: float64(c.Harm), Weight: float64(c.Seconds)})
		}
		for _, twin := range r.Topology.Twins(link) {
			p.Suspects = append(p.Suspects, r.Topology.API(twin))
		}
		if len(p.Suspects) == 1 {
			p.Link, p.Suspects = &p.Suspects[0], nil
		}
		places = append(places, p.summary())
	}
	return places, nil
}
