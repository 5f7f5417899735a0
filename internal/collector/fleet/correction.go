package fleet

import (
	"encoding/json"

	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// Record is what the group has on file about a node's Offer. It goes out of date in two ways:
// a leader of an older version drops the flags that it does not know, and an operator edits the node's file and loads that.
type Record struct {
	offered
	inUse string // the topology's digest
}

// ReadRecord returns a node's record, or nil if it has made no offer.
func ReadRecord(tx *kv.Tx, node string) *Record {
	var s struct {
		Topology string
		Offers   map[string]offered
	}
	if json.Unmarshal(store.Note(tx, settingsNote), &s) != nil || s.Offers[node].Options == "" {
		return nil
	}
	return &Record{s.Offers[node], s.Topology}
}

// UndatedLoad reports whether an older leader would let any edited file undo the last load, however old the edit.
func UndatedLoad(tx *kv.Tx) bool {
	var s settings
	return json.Unmarshal(store.Note(tx, settingsNote), &s) == nil && s.undatedLoad()
}

// FileUnused reports whether the node's topology file is taken to differ from the one in use.
func (r *Record) FileUnused() bool { return r.Topology != "" && r.Topology != r.inUse }

// Digest is how a Record knows a topology.
func Digest(t *topology.Topology) string { return digest(t.CSV()) }

// Correction returns the offer that puts the record right, or nil if it is. file is the Digest of the node's file as it is now.
func (r *Record) Correction(o Offer, file string) *Offer {
	correction := &Offer{Node: o.Node, Options: o.Options, Corrects: true}
	if r.FileUnused() && file == r.inUse {
		correction.File = file
	} else if r.Options == o.Options.digest() {
		return nil
	}
	return correction
}
