package topology

import (
	"cmp"
	"iter"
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

// LinksOf yields each of a saved finding's links that the topology has, after the name that the finding gives it.
func (t *Topology) LinksOf(f *api.Finding) iter.Seq2[api.Link, LinkID] {
	return func(yield func(api.Link, LinkID) bool) {
		names := f.Links()
		for i, ids := range f.PlaceIDs().Links {
			l, stays := t.LinkByStable(ids.Link)
			if !stays { // a cable that has left and returned has the id that its ports give it
				l, stays = t.LinkByStable(api.FirstLinkID(ids.From, names[i].FromPort, ids.To, names[i].ToPort))
			}
			if stays && !yield(names[i], l) {
				return
			}
		}
	}
}

// Relabel gives a saved finding's place and tests the names that they have in this topology. What has left keeps its names.
// A finding from a release without ids is given those first. Copies of the finding do not change.
func (t *Topology) Relabel(f *api.Finding) {
	f.IDs = f.PlaceIDs()
	f.Verified = slices.Clone(f.Verified)
	for i, v := range f.Verified {
		for way, d := range v.Directions {
			if l, stays := t.LinkByStable(f.TestedLink(d)); stays {
				f.Verified[i] = t.LabelTest(v, [...]LinkID{l, t.Links[l].Reverse}[way%2])
			}
		}
	}
	present := map[api.Link]api.Link{}
	for name, l := range t.LinksOf(f) {
		present[name] = t.API(l)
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

// LabelTest returns a test with the names and ids of a cable. first is the link of its first direction.
func (t *Topology) LabelTest(v api.Verification, first LinkID) api.Verification {
	v.Directions = slices.Clone(v.Directions)
	for i, l := 0, first; i < len(v.Directions); i, l = i+1, t.Links[l].Reverse {
		v.Directions[i].Link, v.Directions[i].LinkID = t.API(l), t.StableLink(l)
	}
	return v
}
