package topology

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
)

// Identify sets the ids of a finding's place from its names. What the topology lacks gets the empty id.
func (t *Topology) Identify(f *api.Finding) {
	f.IDs = api.PlaceIDs{Device: t.StableNamed(f.Device), Host: t.StableNamed(f.Host)}
	for _, link := range f.Links() {
		ids := api.LinkIDs{From: t.StableNamed(link.FromDevice), To: t.StableNamed(link.ToDevice)}
		if l, found := t.Find(link); found {
			ids.Link = t.StableLink(l)
		}
		f.IDs.Links = append(f.IDs.Links, ids)
	}
}

// StableNamed returns the id of the device that has a name, or the empty id.
func (t *Topology) StableNamed(name string) api.StableID {
	if d, ok := t.Named(name); ok {
		return t.StableDevice(d)
	}
	return ""
}

// NameOf returns a device's present name, or else last if the device has left.
func (t *Topology) NameOf(id api.StableID, last string) string {
	if d, ok := t.DeviceByStable(id); ok {
		return t.Devices[d].Name
	}
	return last
}

// Relabel gives a saved finding's place the names that it has in this topology. What has left keeps its names.
// A finding from a release without ids is given those first. Copies of the finding do not change.
func (t *Topology) Relabel(f *api.Finding) {
	links := f.Links()
	f.IDs = f.PlaceIDs()
	present := map[api.Link]api.Link{}
	for i, ids := range f.IDs.Links {
		if l, stays := t.LinkByStable(ids.Link); stays {
			present[links[i]] = t.API(l)
		}
	}
	if f.Link != nil {
		f.Link = new(cmp.Or(present[*f.Link], *f.Link))
	}
	f.Suspects = slices.Clone(f.Suspects)
	for i, link := range f.Suspects {
		f.Suspects[i] = cmp.Or(present[link], link)
	}
	f.Device, f.Host = t.NameOf(f.IDs.Device, f.Device), t.NameOf(f.IDs.Host, f.Host)
}
