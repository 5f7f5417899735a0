package store

import (
	"bytes"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// On a noisy fabric, nearly all reports show background loss. When a chunk goes for want of room, the others stay,
// each in a tier. They are pinned as if by a finding with the tier's name.

// reportsPerChunk is about the most that a chunk holds.
const reportsPerChunk = 128

// TierTotals are the counters of one tier.
type TierTotals struct {
	Bytes int64  `json:"bytes"` // a part of Totals.ReportBytes
	From  uint64 `json:"from"`  // the first Seq
}

// tier points to its counters in some Totals.
type tier struct {
	name  string
	bytes *int64
	from  *uint64
}

// rare has the reports that hold a flip, a host's event or a silence.
func (t *Totals) rare() tier { return tier{"", &t.RareBytes, &t.RareFrom} }

// onset and later have the reports of findings: see Sorter.
func (t *Totals) onset() tier { return tier{"/onset", &t.Onset.Bytes, &t.Onset.From} }
func (t *Totals) later() tier { return tier{"/later", &t.Later.Bytes, &t.Later.From} }

// tiers come in the order in which they give up their room.
func (t *Totals) tiers() []tier { return []tier{t.later(), t.onset(), t.rare()} }

func (t *Totals) tierBytes() int64 { return t.Later.Bytes + t.Onset.Bytes + t.RareBytes }

// RescuedBytes returns the size of the tiers.
func RescuedBytes(tx *kv.Tx) (int64, error) {
	t, err := ReadTotals(tx)
	return t.tierBytes(), err
}

func (r record) rare() bool {
	// Most reports in CBOR lack even the words, and so need no decoding.
	mentions := func(word string) bool { return bytes.Contains(r.body(), []byte(word)) }
	if !r.isCompact() && !mentions("\x64host") && !mentions("silences") && !mentions("corruption") {
		return false
	}
	var report api.Report
	if r.decode(&report) != nil {
		return false
	}
	corrupt := func(h api.Hit) bool { return h.Kind == api.Corruption }
	return len(report.Host)+len(report.Silences) > 0 || slices.ContainsFunc(report.Hits, corrupt)
}

// rescue moves all but the noise of a chunk to the tiers.
func (w *writer) rescue(c chunk, sorted Sorted) {
	for seq, r := range c.all() {
		_, onset := slices.BinarySearch(sorted.Onset, seq)
		_, later := slices.BinarySearch(sorted.Later, seq)
		var to tier
		switch {
		case r.rare():
			to = w.rare()
		case onset:
			to = w.onset()
		case later:
			to = w.later()
		default:
			continue
		}
		header := chunkHeader(seq, c.saved())
		w.Put(pinKey(seq, to.name), header, r)
		if *to.bytes == 0 {
			*to.from = seq
		}
		w.count(to, len(header)+len(r))
	}
}

func (w *writer) dropOldest(from tier) {
	c := from.oldest(w.Tx)
	seq := c.first()
	w.count(from, -len(c))
	w.Delete(pinKey(seq, from.name))
	*from.from = seq + 1
	if next := from.oldest(w.Tx); next != nil {
		*from.from = next.first()
	}
}

func (w *writer) count(t tier, size int) {
	*t.bytes += int64(size)
	w.ReportBytes += int64(size)
}

// oldest returns nil if the tier is empty.
func (t tier) oldest(tx *kv.Tx) chunk {
	if *t.bytes > 0 {
		for key, c := range tx.Ascend(kv.Key(pinTable), kv.Key(pinTable, *t.from)) {
			if bytes.Equal(key, pinKey(chunk(c).first(), t.name)) {
				return c
			}
		}
	}
	return nil
}
