package store

import (
	"bytes"
	"encoding/json"
	"iter"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// unread is a field that is passed over.
type unread struct{}

func (unread) UnmarshalJSON([]byte) error { return nil }

// outline is a finding whose long lists are not decoded.
type outline struct {
	api.Finding
	Why         unread `json:"why"`
	Tuples      unread `json:"tuples"`
	CleanTuples unread `json:"clean_tuples"`
	Paths       unread `json:"paths"`
	Witnesses   unread `json:"witnesses"`
	Flips       unread `json:"flips"`
	MoreFlips   unread `json:"more_flips"`
	Timeline    unread `json:"timeline"`
	Verified    unread `json:"verified"`
}

// EachFault yields the revision of each finding that fits, with a function that decodes it until the next is yielded.
// That gives its place, times and rates, and little of its evidence. It gives nil unless the finding is critical,
// or of loss or corruption.
func EachFault(tx *kv.Tx, q FindingQuery) iter.Seq2[uint64, func() (*api.Finding, error)] {
	loss, corruption, critical := kindTerm(api.Loss), kindTerm(api.Corruption), []byte(`"severity":"critical"`)
	return func(yield func(uint64, func() (*api.Finding, error)) bool) {
		for revision, s := range q.matches(tx) {
			decode := func() (*api.Finding, error) {
				data := tx.Get(findingKey(s.id()))
				if s.kind() != loss && s.kind() != corruption && !bytes.Contains(data, critical) {
					return nil, nil
				}
				var f outline
				err := json.Unmarshal(data, &f)
				return &f.Finding, err
			}
			if !yield(revision, decode) {
				return
			}
		}
	}
}
