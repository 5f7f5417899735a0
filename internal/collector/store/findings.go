package store

import (
	"encoding/json"
	"errors"
	"fmt"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// ErrNotFound means that no finding has an id.
var ErrNotFound = errors.New("no such finding")

// Ack acknowledges a finding.
type Ack struct {
	Finding string `json:"finding"`
	api.Acknowledgement
}

func findingKey(id string) []byte { return []byte(findingTable + id) }

// Finding returns one finding.
func Finding(tx *kv.Tx, id string) (*api.Finding, error) {
	data := tx.Get(findingKey(id))
	if data == nil {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	var f api.Finding
	return &f, json.Unmarshal(data, &f)
}

// saveFinding adds or replaces a finding. The fields that the store owns carry over.
func (w *writer) saveFinding(f *api.Finding) error {
	old, err := Finding(w.Tx, f.ID)
	if errors.Is(err, ErrNotFound) {
		old = &api.Finding{FirstRevision: w.Revision + 1}
	} else if err != nil {
		return err
	}
	f.FirstRevision, f.Acknowledged = old.FirstRevision, old.Acknowledged
	return w.replace(old, f)
}

func (w *writer) acknowledge(ack *Ack) error {
	old, err := Finding(w.Tx, ack.Finding)
	if errors.Is(err, ErrNotFound) {
		return nil // pruned since the leader looked
	} else if err != nil {
		return err
	}
	f := *old
	f.Acknowledged = &ack.Acknowledgement
	return w.replace(old, &f)
}

func (w *writer) replace(old, f *api.Finding) error {
	w.Revision++
	f.Revision = w.Revision
	data, err := json.Marshal(f)
	if err != nil {
		return err
	}
	w.unlist(old)
	w.Put(findingKey(f.ID), data)
	w.FindingBytes += int64(len(data))
	entry := summarize(f, w.Latest)
	for _, term := range termsOf(f) {
		w.Put(kv.Key(indexTable, term, f.Revision), entry)
	}
	w.repin(f.ID, old.Reports, f.Reports)
	return nil
}

// unlist removes a finding and its index entries, but not its reports.
func (w *writer) unlist(f *api.Finding) {
	if f.Revision == 0 {
		return
	}
	w.FindingBytes -= int64(len(w.Get(findingKey(f.ID))))
	w.Delete(findingKey(f.ID))
	for _, term := range termsOf(f) {
		w.Delete(kv.Key(indexTable, term, f.Revision))
	}
}
