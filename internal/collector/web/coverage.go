package web

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// How many ports a coverage lists, if some are thin and if none is.
const thinListed, lowestListed = 500, 10

// Cover sums up how well the fabric is watched. If a device is given, it lists the cable on that port.
func Cover(f *api.Fabric, device, port string) api.Coverage {
	c := api.Coverage{Target: f.Target, Total: len(f.Ports), Ports: []api.FabricPort{}}
	hosts, switches := map[string]bool{}, map[string]bool{}
	for _, d := range f.Devices {
		hosts[d.Name] = d.Tier == 0
	}
	var thin []api.FabricPort
	for _, p := range f.Ports {
		if !p.Thin(f.Target) {
			continue
		}
		thin = append(thin, p)
		if p.Unwatched {
			c.Unwatched++
		}
		if hosts[p.FromDevice] {
			switches[p.ToDevice] = true
		} else {
			switches[p.FromDevice] = true
		}
	}
	c.Thin, c.Switches = len(thin), append([]string{}, slices.Sorted(maps.Keys(switches))...)
	switch {
	case device != "":
		c.Ports = append(c.Ports, cable(f.Ports, device, port)...)
	case len(thin) > 0:
		c.Ports = lowest(thin, thinListed)
	default:
		c.Ports = lowest(f.Ports, lowestListed)
	}
	return c
}

// cable returns the direction that leaves a port, then the one that enters it.
func cable(ports []api.FabricPort, device, port string) (both []api.FabricPort) {
	for _, p := range ports {
		if strings.EqualFold(p.FromDevice, device) && strings.EqualFold(p.FromPort, port) {
			both = slices.Insert(both, 0, p)
		} else if strings.EqualFold(p.ToDevice, device) && strings.EqualFold(p.ToPort, port) {
			both = append(both, p)
		}
	}
	return both
}

// lowest returns the n ports with the lowest rates, in order, without sorting them all.
func lowest(ports []api.FabricPort, n int) []api.FabricPort {
	low := make([]api.FabricPort, 0, n+1)
	for _, p := range ports {
		if len(low) < n || p.Rate < low[n-1].Rate {
			i, _ := slices.BinarySearchFunc(low, p.Rate, func(q api.FabricPort, rate float64) int { return cmp.Or(cmp.Compare(q.Rate, rate), -1) })
			low = slices.Insert(low, i, p)[:min(len(low)+1, n)]
		}
	}
	return low
}
