package kv

import "iter"

// bbolt splits a page only when it commits. Until then, each new key moves all that follow it on its page,
// so keys that come out of order take quadratic time. A transaction therefore keeps what it puts in a tree of its own,
// and hands that over in order at its end.

// stored returns a key's value with its checksum, or nil.
func (tx *Tx) stored(key []byte) []byte {
	if stored, ok := tx.pending.Get(string(key)); ok {
		return stored
	}
	return tx.bucket.Get(key)
}

// flush gives bbolt the pending records. Put has checked their pages.
func (tx *Tx) flush() {
	for key, stored := range tx.pending.Scan {
		must(tx.bucket.Put([]byte(key), stored))
	}
}

// withPending merges the pending records into those of the file: upwards from a key, or downwards from below it.
func (tx *Tx) withPending(file iter.Seq2[[]byte, []byte], from []byte, upwards bool) iter.Seq2[[]byte, []byte] {
	if tx.pending.Len() == 0 {
		return file
	}
	return func(yield func(key, stored []byte) bool) {
		pending := tx.pending.Iter()
		more, step := pending.Seek(string(from)), pending.Next
		if !upwards {
			step = pending.Prev
			if more {
				more = pending.Prev()
			} else {
				more = pending.Last()
			}
		}
		for key, stored := range file {
			for ; more && pending.Key() != string(key) && pending.Key() < string(key) == upwards; more = step() {
				if !yield([]byte(pending.Key()), pending.Value()) {
					return
				}
			}
			if more && pending.Key() == string(key) {
				stored = pending.Value()
				more = step()
			}
			if !yield(key, stored) {
				return
			}
		}
		for more && yield([]byte(pending.Key()), pending.Value()) {
			more = step()
		}
	}
}
