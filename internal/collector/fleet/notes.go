package fleet

import (
	"net/http"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// noteReader reads the notes for one decision, each once. A note that cannot be read looks like none,
// which would admit anybody, so the decision stands only if err is nil afterwards.
type noteReader struct {
	view func(func(*kv.Tx) error) error
	read map[string][]byte
	err  error
}

func (n *Node) newNoteReader() *noteReader { return &noteReader{view: n.Peers.Node.View} }

func unreadable(err error) error {
	return httpapi.Refuse(http.StatusServiceUnavailable, "this node cannot read its store: %v", err)
}

func (r *noteReader) note(name string) []byte {
	note, known := r.read[name]
	if known {
		return note
	}
	err := r.view(func(tx *kv.Tx) error {
		note = store.Note(tx, name)
		return nil
	})
	if err != nil {
		r.err = unreadable(err)
	}
	if r.read == nil {
		r.read = map[string][]byte{}
	}
	r.read[name] = note
	return note
}

func (r *noteReader) ofHost(d *identity.Directory, kind string, host api.StableID) []byte {
	if note := r.note(hostNote(kind, host)); note != nil {
		return note
	}
	return r.note(kind + d.FirstName(host))
}

// serving returns a copy of the directory that looks up through r what it does not hold.
func (r *noteReader) serving(d identity.Directory) *identity.Directory {
	d.ByName = func(name string) []byte { return r.note(formerNote + strings.ToLower(name)) }
	d.Used = func(host api.StableID) identity.Used { return identity.ParseUsed(r.ofHost(&d, shownNote, host)) }
	return &d
}
