package loop

import (
	"math"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A cause is a site with the chance that each sample crossed it.
type cause struct {
	site    route.Site
	crossed []float64
	link    *topology.Link // nil if the site is wider
	own     bool           // it is the place on trial
}

// cost returns the odds against a cause, beside some others. Ports of one switch often fail together,
// but that must not speak for the place: two faults nearby would then make a third between them cheap.
func (c *cause) cost(others []cause) float64 {
	switch {
	case c.link == nil:
		return penalty + wider
	case len(others) > 0 && !others[0].own && slices.ContainsFunc(others, func(o cause) bool { return o.link != nil && (o.link.From == c.link.From || o.link.To == c.link.To) }):
		return kindred
	}
	return penalty
}

// lead returns the odds by which the best explanation with the place beats the best without it, and the links of that.
func (tr *trial) lead() (odds float64, links []topology.LinkID) {
	all := scaled(slices.Concat(tr.witnesses, tr.controls), tr.witnesses)
	sites := []route.Site{{Kind: route.Everywhere}}
	for _, s := range all {
		if s.short > 0 {
			sites = append(sites, s.sites...)
		}
	}
	slices.SortFunc(sites, route.Compare)
	var rivals []cause
	for _, site := range slices.Compact(sites) {
		rival := cause{site: site}
		if site.Kind == route.Link {
			rival.link = &tr.Fabric.Links[site.Link]
		}
		for _, s := range all {
			rival.crossed = append(rival.crossed, float64(tr.Fabric.Crosses(site, s.Route)))
		}
		if site.Kind != route.Link || !slices.Contains(tr.place, site.Link) {
			rivals = append(rivals, rival)
		}
	}
	own := cause{crossed: append(slices.Repeat([]float64{1 / tr.ways}, len(tr.witnesses)), make([]float64, len(tr.controls))...), link: &tr.Fabric.Links[tr.link], own: true}
	without, likeliest := math.Inf(-1), []cause(nil)
	for _, first := range rivals {
		if slices.ContainsFunc(first.crossed[:len(tr.witnesses)], func(p float64) bool { return p > 0 }) {
			if likelihood, causes := best(all, []cause{first}, rivals); likelihood > without {
				without, likeliest = likelihood, causes
			}
		}
	}
	for _, c := range likeliest {
		if c.link != nil {
			links = append(links, c.site.Link)
		}
	}
	with, _ := best(all, []cause{own}, rivals)
	return with - without, links
}

// best returns the likelihood of some causes, together with whichever others add to it.
func best(all []sample, causes, others []cause) (float64, []cause) {
	const most = 4
	for likelihood := fit(all, causes); ; {
		var next []cause
		for _, other := range others {
			with := append(slices.Clip(causes), other)
			if l := fit(all, with); l > likelihood {
				likelihood, next = l, with
			}
		}
		if next == nil {
			return likelihood, causes
		}
		if causes = next; len(next) == most {
			return likelihood, causes
		}
	}
}

// fit returns the likelihood of some causes at their best rates, over the baseline's and less their costs.
func fit(all []sample, causes []cause) (likelihood float64) {
	const steps = 6
	var space [3][8]float64
	rates, exposure, own := space[0][:len(causes)], space[1][:len(causes)], space[2][:len(causes)]
	for k, c := range causes {
		for i, s := range all {
			rates[k], exposure[k] = rates[k]+c.crossed[i]*s.short, exposure[k]+c.crossed[i]*s.trains
		}
		rates[k] /= max(exposure[k], 1e-9)
	}
	chance := func(i int) float64 {
		sum := all[i].baseline
		for k, c := range causes {
			sum += rates[k] * c.crossed[i]
		}
		return sum
	}
	for range steps {
		clear(own)
		for i, s := range all {
			if s.short > 0 {
				part := s.short / chance(i)
				for k, c := range causes {
					own[k] += part * rates[k] * c.crossed[i]
				}
			}
		}
		for k := range rates {
			rates[k] = own[k] / max(exposure[k], 1e-9)
		}
	}
	for i, s := range all {
		counts := func(chance float64) float64 {
			return s.short*math.Log(chance/s.baseline) - (chance-s.baseline)*s.trains
		}
		// A five-tuple keeps to one of parallel links, so it meets all of a fault on one or none of it.
		k := slices.IndexFunc(causes, func(c cause) bool { return c.link != nil && c.crossed[i] > 0 && c.crossed[i] < route.Certain })
		if k < 0 {
			likelihood += counts(chance(i))
			continue
		}
		p := causes[k].crossed[i]
		missed := max(chance(i)-p*rates[k], s.baseline)
		met, spared := counts(missed+rates[k]), counts(missed)
		likelihood += max(met, spared) + math.Log(p*math.Exp(min(met-spared, 0))+(1-p)*math.Exp(min(spared-met, 0)))
	}
	for k, c := range causes {
		likelihood -= c.cost(causes[:k])
	}
	return likelihood
}
