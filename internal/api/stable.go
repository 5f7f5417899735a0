package api

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"
)

// StableID identifies a host, a switch, or one direction of a cable, whatever a topology calls it.
// It is 16 hexadecimal digits that mean nothing else. The empty id identifies nothing.
type StableID string

// FirstID returns the id that a device gets from its first name. It is also the id of whatever
// a release without ids saved under that name.
func FirstID(parts ...string) StableID {
	sum := sha256.Sum256([]byte(strings.ToLower(strings.Join(parts, "\n"))))
	return StableID(hex.EncodeToString(sum[:8]))
}

// FirstLinkID is FirstID for a link.
func FirstLinkID(from StableID, fromPort string, to StableID, toPort string) StableID {
	return FirstID(string(from), fromPort, string(to), toPort)
}

// LinkIDs are the ids of a Link and of the devices at its ends.
type LinkIDs struct {
	Link StableID `json:"link"`
	From StableID `json:"from"`
	To   StableID `json:"to"`
}

// FirstIDs returns the ids of a link that a release without ids saved.
func (l Link) FirstIDs() LinkIDs {
	from, to := FirstID(l.FromDevice), FirstID(l.ToDevice)
	return LinkIDs{Link: FirstLinkID(from, l.FromPort, to, l.ToPort), From: from, To: to}
}

// PlaceIDs are the ids of a finding's place.
type PlaceIDs struct {
	Links  []LinkIDs `json:"links,omitempty"` // in the order of Finding.Links
	Device StableID  `json:"device,omitempty"`
	Host   StableID  `json:"host,omitempty"`
}

// PlaceIDs returns a finding's IDs. For one that a release without ids saved, they follow from its names.
func (f *Finding) PlaceIDs() (ids PlaceIDs) {
	links := f.Links()
	if len(f.IDs.Links) == len(links) && (len(links) > 0 || f.IDs.Host != "" || f.IDs.Device != "") {
		return f.IDs
	}
	if f.Device != "" {
		ids.Device = FirstID(f.Device)
	}
	if f.Host != "" {
		ids.Host = FirstID(f.Host)
	}
	for _, l := range links {
		ids.Links = append(ids.Links, l.FirstIDs())
	}
	return ids
}

// Devices yields the name and the id of each device in a finding's place, some more than once.
func (f *Finding) Devices(yield func(string, StableID) bool) {
	ids := f.PlaceIDs()
	if f.Device != "" && !yield(f.Device, ids.Device) || f.Host != "" && !yield(f.Host, ids.Host) {
		return
	}
	for i, l := range f.Links() {
		if !yield(l.FromDevice, ids.Links[i].From) || !yield(l.ToDevice, ids.Links[i].To) {
			return
		}
	}
}

// FormerPlace is a finding's place under earlier names. They changed between LastSeen and Until.
type FormerPlace struct {
	Link     *Link     `json:"link,omitempty"`
	Suspects []Link    `json:"suspects,omitempty"`
	Device   string    `json:"device,omitempty"`
	Host     string    `json:"host,omitempty"`
	LastSeen time.Time `json:"last_seen"`
	Until    time.Time `json:"until"`
}

// Renames reports whether a version has other names than the one before for some of the same place.
func (f *Finding) Renames(old *Finding) bool {
	was, is := old.PlaceIDs(), f.PlaceIDs()
	names := map[StableID]Link{}
	for i, l := range old.Links() {
		names[was.Links[i].Link] = l
	}
	delete(names, "")
	for i, l := range f.Links() {
		if former, same := names[is.Links[i].Link]; same && !former.Is(l) {
			return true
		}
	}
	return is.Host != "" && is.Host == was.Host && !strings.EqualFold(f.Host, old.Host)
}
