package store

import (
	"slices"

	"dropsight/internal/api"
)

// keptRenamings bounds a finding's former places.
const keptRenamings = 64

// formerPlaces returns the names that a finding's place had before its new version.
func formerPlaces(old, f *api.Finding) []api.FormerPlace {
	if !f.Renames(old) {
		return old.Formerly
	}
	places := append(slices.Clip(old.Formerly), api.FormerPlace{
		Link: old.Link, Suspects: old.Suspects, Device: old.Device, Host: old.Host,
		LastSeen: old.LastSeen, Until: f.LastSeen,
	})
	return places[max(len(places)-keptRenamings, 0):]
}
