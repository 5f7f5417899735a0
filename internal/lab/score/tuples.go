package score

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
)

// checkTuples checks that a finding's five-tuples crossed the link, and isolate it together with its clean ones.
// Where routes moved, each tuple may stand for any route that it had during the fault.
func (j *judge) checkTuples(v *Fault, f *fault, during Span, finding *api.Finding) {
	if len(finding.Tuples) == 0 {
		v.problem("it gives no five-tuples")
		return
	}
	var alsoFaulty []api.Link // twins, whose faults share the finding
	for _, o := range j.onPort(f) {
		alsoFaulty, during.End = append(alsoFaulty, o.link), later(during.End, o.End)
	}
	crosses := func(route []api.Link) bool {
		return slices.ContainsFunc(route, func(l api.Link) bool {
			return f.lies(l) || slices.Contains(alsoFaulty, l) || touches(l, finding.Device) || touches(l, f.Switch)
		})
	}
	var shared []api.Link
	for i, t := range finding.Tuples {
		routes := j.routes(t, during)
		k := slices.IndexFunc(routes, crosses)
		if k < 0 {
			v.problem("five-tuple %s does not cross it", describe(t))
			return
		}
		if i == 0 {
			shared = slices.Clone(routes[k])
		}
		shared = slices.DeleteFunc(shared, func(l api.Link) bool { return !slices.Contains(routes[k], l) })
	}
	if finding.Device != "" || f.wholeSwitch() || f.Do == "link_down" {
		return
	}
	for _, t := range finding.CleanTuples {
		routes := j.routes(t, during)
		k := slices.IndexFunc(routes, func(route []api.Link) bool { return !crosses(route) })
		if k < 0 || slices.ContainsFunc(f.Early, func(h hit) bool { return h.Tuple == t }) {
			v.problem("clean five-tuple %s crosses it", describe(t))
			return
		}
		shared = slices.DeleteFunc(shared, func(l api.Link) bool { return slices.Contains(routes[k], l) })
	}
	shared = slices.DeleteFunc(shared, func(l api.Link) bool { return j.inseparable(f, f.link, l) })
	if len(shared) > 0 {
		v.problem("its five-tuples do not clear %s", shared[0])
	}
}

func (j *judge) routes(t api.Tuple, during Span) (routes [][]api.Link) {
	for _, r := range j.Routes {
		if r.overlaps(during) {
			routes = append(routes, r.Routes[t])
		}
	}
	return routes
}

func describe(t api.Tuple) string {
	return fmt.Sprintf("%s port %d -> %s port %d", t.Src, t.SrcPort, t.Dst, t.DstPort)
}
