package store

import (
	"iter"

	"github.com/golang/snappy"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// StagedNames gives the hosts' names in the parts before one, each with when its part was staged.
func StagedNames(tx *kv.Tx, p api.Part) iter.Seq2[string, api.Instant] {
	return func(yield func(string, api.Instant) bool) {
		for n, size := 1, 0; n < p.N && size <= MaxUploadBytes; n++ {
			note := partNote(p.Upload, uint64(n))
			date := Note(tx, note+dateSuffix)
			if date == nil {
				continue
			}
			records, _ := snappy.Decode(nil, Note(tx, note)) // a missing part has none
			size += len(records)
			for r := range Records(records).all() {
				if !yield(string(r.agent()), api.Instant(kv.Number(date))) {
					return
				}
			}
		}
	}
}
