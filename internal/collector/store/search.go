package store

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"dropsight/internal/api"
)

// search is what someone looks for, in any letter case: DEVICE:PORT in full, or part of a device's name or of an id.
type search struct {
	text   string
	device string // set if the text names a port
	quoted []byte // the part of text that a stored finding must hold
}

func newSearch(text string) search {
	s := search{text: strings.ToLower(text)}
	name, _, isPort := strings.Cut(s.text, ":")
	if isPort {
		s.device = name
	}
	quoted, _ := json.Marshal(name) // a string always encodes
	s.quoted = quoted[1 : len(quoted)-1]
	return s
}

// finds reports whether a stored finding fits. It decodes only the fields before the loss rate, which say where the finding is.
func (s search) finds(stored []byte) bool {
	head, _, _ := bytes.Cut(stored, []byte(`,"loss_rate":`))
	head = bytes.ToLower(head)
	var f api.Finding
	if !bytes.Contains(head, s.quoted) || json.Unmarshal(append(head, '}'), &f) != nil {
		return false
	}
	if s.device != "" {
		return slices.ContainsFunc(f.Links(), func(l api.Link) bool {
			return l.FromDevice+":"+l.FromPort == s.text || l.ToDevice+":"+l.ToPort == s.text
		})
	}
	names := []string{f.ID, f.Device, f.Host}
	for _, l := range f.Links() {
		names = append(names, l.FromDevice, l.ToDevice)
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, s.text) })
}
