package importer

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"dropsight/internal/topology"
)

// NetBox shows a device as "NAME (ASSET TAG)" and a port as "NAME (LABEL)". But a name may end in brackets
// itself, and a device without one is "MODEL (ID)". So brackets go only if what is left still tells it from all others.

const label = `\p{Zs}\((?:[^()]|\([^()]*\))*\)`

var anyLabel, lastLabel = regexp.MustCompile(label), regexp.MustCompile(label + `$`)

// unlabelled is for judging a name by its words.
func unlabelled(name string) string { return anyLabel.ReplaceAllString(name, "") }

// labels settles the names of all devices, or of all ports. An end with no port is a device.
type labels struct {
	exact map[end]bool         // names that a file gives without any label
	shown map[end]map[end]bool // NetBox's forms of each name
}

func newLabels() labels { return labels{map[end]bool{}, map[end]map[end]bool{}} }

func (l labels) strip(e end) end {
	switch {
	case l.exact[e.key()]:
	case e.port == "":
		e.device = lastLabel.ReplaceAllString(e.device, "")
	default:
		e.port = lastLabel.ReplaceAllString(e.port, "")
	}
	return e
}

func (l labels) show(e end) {
	name := l.strip(e).key()
	if l.shown[name] == nil {
		l.shown[name] = map[end]bool{}
	}
	l.shown[name][e.key()] = true
}

func (l labels) plain(e end) end {
	if name := l.strip(e); len(l.shown[name.key()]) == 1 {
		return name
	}
	return e
}

// plainNames returns what a device and port in NetBox's lists are called elsewhere.
func (d *draft) plainNames() (func(end) end, error) {
	var shown []end
	for _, c := range d.netbox.cables {
		shown = append(shown, c.ends[:]...)
	}
	for _, f := range d.netbox.fronts {
		shown = append(shown, end{f.device, f.rear})
	}
	devices, ports := newLabels(), newLabels()
	d.eachRow(func(r *topology.Row) {
		for _, e := range []end{near(*r).key(), far(*r).key()} {
			devices.exact[end{device: e.device}], ports.exact[e] = true, true
		}
	})
	for _, e := range shown {
		devices.show(end{device: e.device})
	}
	for _, name := range slices.SortedFunc(maps.Keys(devices.shown), func(a, b end) int { return strings.Compare(a.device, b.device) }) {
		if forms := devices.shown[name]; len(forms) > 1 && devices.exact[name] && !forms[name] {
			return nil, fmt.Errorf("NetBox has %d devices named %s; in the other files, write each as its list of cables does: NAME (ASSET TAG), or else NAME (SITE)", len(forms), name.device)
		}
	}

	onDevice := func(e end) end { return end{devices.plain(end{device: e.device}).device, e.port} }
	for _, f := range d.netbox.fronts {
		ports.exact[onDevice(f.end).key()] = true
	}
	for _, e := range shown {
		ports.show(onDevice(e))
	}
	return func(e end) end {
		e = onDevice(e)
		// A front and a rear port may share a name, and differ in their labels.
		if name := ports.strip(e); ports.exact[name.key()] {
			return name
		}
		return ports.plain(e)
	}, nil
}
