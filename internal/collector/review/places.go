package review

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/api"
)

const (
	// listed is how many places a list has, and listedFindings how many findings a place.
	listed, listedFindings = 20, 5
	// worsening is the least growth that is listed. Less may be chance, in the rates of brief or faint faults.
	worsening = 3
)

// place adds up the findings of one link, switch or shortlist.
type place struct {
	api.PlaceReview
	latest *site
	steps  []mean // of the rate, weighted by seconds
}

func placeKey(f *api.Finding) string {
	ids := f.PlaceIDs()
	if f.Device != "" {
		return string(ids.Device)
	}
	var links []api.StableID
	for _, l := range ids.Links {
		links = append(links, l.Link)
	}
	slices.Sort(links)
	return fmt.Sprint(links)
}

// addToPlace takes the findings of a place in the order of their last changes.
func (r *reviewer) addToPlace(f *Outline, spells []spell) {
	p := r.places[f.site.key]
	if p == nil {
		p = &place{steps: make([]mean, r.steps())}
		r.places[f.site.key] = p
	}
	p.latest, p.Open = f.site, p.Open || f.open
	p.Findings = append(p.Findings[max(0, len(p.Findings)+1-listedFindings):], f.id)
	for _, s := range spells {
		p.Episodes++
		for at, until := time.UnixMicro(s.from), time.UnixMicro(s.until); at.Before(until); {
			i := at.Sub(r.Since) / r.step
			stepEnd, midnight := r.Since.Add((i+1)*r.step), at.Truncate(dayLength).Add(dayLength)
			end := slices.MinFunc([]time.Time{until, stepEnd, midnight}, time.Time.Compare)
			p.steps[i].add(r.rateOn(f, at), end.Sub(at).Seconds())
			at = end
		}
	}
}

// rateOn prefers the diary's rate for a finding that is open, since its own is only the present one,
// and for a finding of several days, since its own is one figure for all of them.
func (r *reviewer) rateOn(f *Outline, at time.Time) float64 {
	rate := r.days[dayOf(at)].Rates[f.id]
	if dayOf(at) == dayOf(r.Now) {
		rate.join(r.UnsavedRates[f.id])
	}
	if rate.Weight > 0 && (f.open || f.severalDays) {
		return rate.value()
	}
	return f.lossRate
}

func meanOf(steps []mean) (all mean) {
	for _, s := range steps {
		all.add(s.value(), s.Weight)
	}
	return all
}

func (p *place) summary() api.PlaceReview {
	s, all := p.PlaceReview, meanOf(p.steps)
	s.LossRate, s.HarmedSeconds = all.value(), all.Weight
	for _, step := range p.steps {
		s.Rates = append(s.Rates, step.value())
	}
	harmed := slices.DeleteFunc(slices.Clone(p.steps), func(m mean) bool { return m.Sum == 0 })
	if half := len(harmed) / 2; half > 0 {
		s.Growth = meanOf(harmed[len(harmed)-half:]).value() / meanOf(harmed[:half]).value()
	}
	return s
}

// top returns the places whose measure is at least some, the highest first.
func top(places []api.PlaceReview, least float64, measure func(api.PlaceReview) float64) []api.PlaceReview {
	list := slices.DeleteFunc(append([]api.PlaceReview{}, places...), func(p api.PlaceReview) bool { return measure(p) < least })
	slices.SortStableFunc(list, func(a, b api.PlaceReview) int {
		return cmp.Or(cmp.Compare(measure(b), measure(a)), slices.Compare(a.Findings, b.Findings))
	})
	return list[:min(len(list), listed)]
}

func (r *reviewer) listPlaces(answer *api.Review, faint []api.PlaceReview) {
	var all []api.PlaceReview
	for _, p := range r.places {
		now := p.latest.finding
		r.Topology.Relabel(&now)
		p.Link, p.Suspects, p.Device = now.Link, now.Suspects, now.Device
		all = append(all, p.summary())
	}
	harm := func(p api.PlaceReview) float64 { return p.LossRate * p.HarmedSeconds }
	answer.Places = len(all)
	answer.Worst = top(all, 0, harm)
	answer.Faint = top(faint, 0, harm)
	answer.Repeats = top(all, 2, func(p api.PlaceReview) float64 { return float64(p.Episodes) })
	answer.Worsening = top(append(all, faint...), worsening, func(p api.PlaceReview) float64 { return p.Growth })
}
