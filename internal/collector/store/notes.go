package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"dropsight/internal/collector/store/kv"
)

// pieceSize bounds values. The file rewrites a value whenever its neighbour changes.
const pieceSize = 16 << 10

// Note returns a named value, or nil.
func Note(tx *kv.Tx, name string) (value []byte) {
	prefix := kv.Key(noteTable, hash(name))
	for _, piece := range tx.Ascend(prefix, prefix) {
		value = append(value, piece...)
	}
	return value
}

func (w *writer) saveNote(name string, value []byte) {
	var old [][]byte
	prefix := kv.Key(noteTable, hash(name))
	for key := range w.Ascend(prefix, prefix) {
		old = append(old, bytes.Clone(key))
	}
	for _, key := range old {
		w.Delete(key)
	}
	for i, piece := range slices.Collect(slices.Chunk(value, pieceSize)) {
		w.Put(kv.Key(string(prefix), uint64(i)), piece)
	}
}

// hash gives names of any length keys of one length.
func hash(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}
