package locate

import (
	"slices"

	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// cutOff makes a verdict a switch's, if its only rival is that all of the switch's cables upwards failed at once.
// Either way the switch is what they have in common, as when its routing restarts.
func cutOff(f *route.Fabric, v *infer.Verdict) {
	const nearlyAll = 0.8
	sites := append([]route.Site{v.Site}, v.Rivals...)
	i := slices.IndexFunc(sites, func(s route.Site) bool { return s.Kind != route.Cable })
	if i < 0 || v.Misfit || sites[i] != (route.Site{Kind: route.Switch, Device: sites[i].Device}) {
		return
	}
	whole := sites[i]
	up := slices.DeleteFunc(f.Members(route.Site{Kind: route.Upwards, Device: whole.Device}), func(l topology.LinkID) bool { return f.Weight(l) == 0 })
	if len(up) < 2 || len(sites) != len(up)+1 || slices.ContainsFunc(up, func(l topology.LinkID) bool { return !slices.Contains(sites, f.CableSite(l)) }) {
		return
	}
	// The same sites are rivals when it is not known which one cable failed, but far less is lost then.
	cables := 1.0
	if v.Site != whole {
		cables = float64(len(up))
	}
	if v.Rate[infer.Whole]/cables < nearlyAll {
		return
	}
	for c := range v.Rate {
		v.Rate[c] /= cables
	}
	v.Site, v.Rivals, v.Exposure = whole, nil, v.Exposure*cables
}
