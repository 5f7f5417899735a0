package store

import (
	"encoding/binary"
	"iter"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// Records are reports one after another, framed so that they can be saved and filtered without decoding them.
// Each is its id, the lengths of its agent's name and of its body, and then those two.
type Records []byte

const recordHeader = 8 + 8 + 4 + 4

// Append adds a report. body is its CBOR, or comes from Compact.
func (r Records) Append(id api.ReportID, agent string, body []byte) Records {
	r = binary.BigEndian.AppendUint64(r, id.Run)
	r = binary.BigEndian.AppendUint64(r, id.N)
	r = binary.BigEndian.AppendUint32(r, uint32(len(agent)))
	r = binary.BigEndian.AppendUint32(r, uint32(len(body)))
	return append(append(r, agent...), body...)
}

// Retire adds a record that is no report: from then on, reports with these ids are repeats. It needs format 5.
// It has no body, and the last N in place of a name.
func (r Records) Retire(ids api.IDRange) Records {
	return r.Append(ids.First, string(binary.BigEndian.AppendUint64(nil, ids.Last)), nil)
}

func (r Records) all() iter.Seq[record] {
	return func(yield func(record) bool) {
		for rest := r; len(rest) > 0; {
			size := record(rest).size()
			if !yield(record(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

// whole reports whether r is nothing but records with ids.
func (r Records) whole() bool {
	for len(r) >= recordHeader && record(r).size() <= len(r) && record(r).id().N > 0 {
		size := record(r).size()
		if inner, _, ok := record(r[:size]).part(); ok && !inner.whole() {
			return false
		}
		r = r[size:]
	}
	return len(r) == 0
}

type record []byte

func (r record) id() api.ReportID { return api.ReportID{Run: kv.Number(r[:8]), N: kv.Number(r[:16])} }
func (r record) agentEnd() int    { return recordHeader + int(binary.BigEndian.Uint32(r[16:])) }
func (r record) size() int        { return r.agentEnd() + int(binary.BigEndian.Uint32(r[20:])) }
func (r record) agent() []byte    { return r[recordHeader:r.agentEnd()] }
func (r record) body() []byte     { return r[r.agentEnd():] }

// retires returns the ids of a record from Retire.
func (r record) retires() (ids idRange, ok bool) {
	if len(r.body()) > 0 || len(r.agent()) != 8 {
		return idRange{}, false
	}
	return idRange{r.id().Run, r.id().N, max(r.id().N, kv.Number(r.agent()))}, true
}

// chunk is reports with consecutive Seq that were saved together: the first Seq, when, and their Records.
type chunk []byte

func chunkHeader(first uint64, saved api.Instant) []byte { return kv.Key("", first, uint64(saved)) }

func (c chunk) first() uint64      { return kv.Number(c[:8]) }
func (c chunk) saved() api.Instant { return api.Instant(kv.Number(c[:16])) }

func (c chunk) all() iter.Seq2[uint64, record] {
	return func(yield func(uint64, record) bool) {
		seq := c.first()
		for r := range Records(c[16:]).all() {
			if !yield(seq, r) {
				return
			}
			seq++
		}
	}
}
