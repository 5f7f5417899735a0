package store

import (
	"bytes"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// A report is rare if it holds a flip, a host's event or a silence. On a noisy fabric, nearly all others show background loss.
// When a chunk goes for want of room, its rare reports stay, pinned as if by a finding with no id.

// rarePerChunk is about the most reports that a chunk holds.
const rarePerChunk = 128

func rareKey(seq uint64) []byte { return pinKey(seq, "") }

func (r record) rare() bool {
	// Most reports lack even the words, and so need no decoding.
	mentions := func(word string) bool { return bytes.Contains(r.body(), []byte(word)) }
	if !mentions("\x64host") && !mentions("silences") && !mentions("corruption") {
		return false
	}
	var report api.Report
	corrupt := func(h api.Hit) bool { return h.Kind == api.Corruption }
	return api.Unmarshal(r.body(), &report) == nil && (len(report.Host)+len(report.Silences) > 0 || slices.ContainsFunc(report.Hits, corrupt))
}

func (w *writer) keepRare(c chunk) {
	for seq, r := range c.all() {
		if r.rare() {
			header := chunkHeader(seq, c.saved())
			w.Put(rareKey(seq), header, r)
			if w.RareBytes == 0 {
				w.RareFrom = seq
			}
			w.countRare(len(header) + len(r))
		}
	}
}

func (w *writer) dropRare(key []byte) {
	c := chunk(w.Get(key))
	w.RareFrom = c.first() + 1
	w.countRare(-len(c))
	w.Delete(key)
	if _, next := oldestRare(w.Tx, w.Totals); next != nil {
		w.RareFrom = next.first()
	}
}

func (t *Totals) countRare(size int) {
	t.RareBytes += int64(size)
	t.ReportBytes += int64(size)
}

func oldestRare(tx *kv.Tx, t Totals) ([]byte, chunk) {
	if t.RareBytes > 0 {
		for key, c := range tx.Ascend(kv.Key(pinTable), kv.Key(pinTable, t.RareFrom)) {
			if bytes.Equal(key, rareKey(chunk(c).first())) {
				return key, c
			}
		}
	}
	return nil, nil
}
