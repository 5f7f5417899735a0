package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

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

// Verified adds a test of a link to a finding.
type Verified struct {
	Finding string `json:"finding"`
	api.Verification
}

// A finding keeps its first acknowledgement and its latest, and its latest tests, up to these numbers.
const (
	keptAcknowledgements = 100
	keptVerifications    = 64
)

// returnFormat is the first in which a finding can return without being saved as open.
const returnFormat = 5

func findingKey(id string) []byte { return []byte(findingTable + id) }

// Finding returns one finding.
func Finding(tx *kv.Tx, id string) (*api.Finding, error) {
	data := tx.Get(findingKey(id))
	if data == nil {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	var f api.Finding
	err := json.Unmarshal(data, &f)
	f.Severity = f.Graded()
	return &f, err
}

// saveFinding adds or replaces a finding. The fields that the store owns carry over.
func (w *writer) saveFinding(f *api.Finding, format int) error {
	old, err := Finding(w.Tx, f.ID)
	if errors.Is(err, ErrNotFound) {
		old = &api.Finding{FirstRevision: w.Revision + 1}
	} else if err != nil {
		return err
	}
	f.FirstRevision, f.Returned, f.Verified = old.FirstRevision, old.Returned, old.Verified
	f.Acknowledged, f.Acknowledgements = old.Acknowledged, acknowledgements(old)
	if format >= Format6 {
		f.Formerly = formerPlaces(old, f)
	}
	switch {
	case format >= returnFormat:
		otherFault := format >= Format7 && old.Continues != "" && f.Continues != old.Continues && old.Acknowledged != nil
		if old.Revision > 0 && f.ReturnsAfter(old) || otherFault { // it must page again
			f.Acknowledged, f.Returned = nil, w.Revision+1
		}
		if f.Continues != old.Continues && f.Acknowledged == nil {
			w.carryAcknowledgement(f)
		}
	case w.format2:
	case f.State == api.Open && old.State != api.Open, f.Graded() == api.Critical && old.Graded() != api.Critical:
		f.Acknowledged = nil
	}
	if format >= Format8 {
		w.pageForGrowth(old, f, format)
	} else { // as the members that do not know these fields save it
		f.LossRatePeak, f.DarkRacks = 0, nil
	}
	return w.replace(old, f)
}

// carryAcknowledgement gives a finding that of the one that it continues, unless it is worse.
func (w *writer) carryAcknowledgement(f *api.Finding) {
	if was, err := Finding(w.Tx, f.Continues); err == nil && was.Acknowledged != nil && (was.Graded() == api.Critical || f.Graded() != api.Critical) {
		f.Acknowledged, f.Acknowledgements = was.Acknowledged, slices.Concat(acknowledgements(was), f.Acknowledgements)
	}
}

func checkpointNote(id string) string { return "finding/" + id }

// Checkpoint returns the one that was saved with a finding's latest version, or nil.
func Checkpoint(tx *kv.Tx, id string) []byte { return Note(tx, checkpointNote(id)) }

func (w *writer) saveCheckpoint(id string, checkpoint []byte) {
	w.FindingBytes += int64(len(checkpoint) - len(Checkpoint(w.Tx, id)))
	w.saveNote(checkpointNote(id), checkpoint)
}

// acknowledgements returns them all. Format 2 kept only the one in force.
func acknowledgements(f *api.Finding) []api.Acknowledgement {
	if f.Acknowledgements == nil && f.Acknowledged != nil {
		return []api.Acknowledgement{*f.Acknowledged}
	}
	return f.Acknowledgements
}

func (w *writer) acknowledge(ack *Ack) error {
	return w.amend(ack.Finding, func(f *api.Finding) {
		if w.format2 {
			f.Acknowledged, f.Acknowledgements = nil, nil
		}
		all := append(acknowledgements(f), ack.Acknowledgement)
		f.Acknowledgements = slices.Delete(all, 1, 1+max(len(all)-keptAcknowledgements, 0))
		f.Acknowledged = cmp.Or(f.Acknowledged, &ack.Acknowledgement)
	})
}

func (w *writer) verified(v Verified, format int) error {
	if traffic := v.Traffic; format < Format8 && traffic != nil {
		traffic.ECT = nil // as the members that do not know this field save it
	}
	return w.amend(v.Finding, func(f *api.Finding) {
		f.Verified = append(f.Verified, v.Verification)
		f.Verified = f.Verified[max(len(f.Verified)-keptVerifications, 0):]
	})
}

// amend edits the fields that the store owns.
func (w *writer) amend(id string, edit func(*api.Finding)) error {
	old, err := Finding(w.Tx, id)
	if errors.Is(err, ErrNotFound) {
		return nil // pruned since the leader looked
	} else if err != nil {
		return err
	}
	f := *old
	edit(&f)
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
