package kv

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"

	"github.com/tidwall/btree"
	bolt "go.etcd.io/bbolt"
)

const sumSize = 4

// Tx is a transaction. The slices that it returns are valid only until it ends.
// A method that meets damage does not return: the transaction fails with ErrCorrupt.
type Tx struct {
	bucket *bolt.Bucket
	scout  scout
	sum    uint64      // of all records' checksums
	lent   [][2][]byte // the keys and stored values that it has handed out, and that no page's checksum may cover

	pending btree.Map[string, []byte] // what it has put: see pending.go
}

func newTx(inner *bolt.Tx, t tree) *Tx {
	tx := &Tx{scout: scout{tree: t, pages: map[uint64]page{}, thinned: map[uint64]leaf{}}}
	_, _, tx.sum = tx.scout.page(t.root).bucket()
	if tx.bucket = inner.Bucket(bucketName); tx.bucket == nil {
		panic(damage("it has no root"))
	}
	return tx
}

// Key joins a prefix and numbers into a key that sorts by those numbers.
func Key(prefix string, numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// Number returns the last number that Key put in b.
func Number(b []byte) uint64 { return binary.BigEndian.Uint64(b[len(b)-8:]) }

// Get returns nil if there is no such key.
func (tx *Tx) Get(key []byte) []byte {
	tx.scout.reach(key)
	stored := tx.stored(key)
	if stored == nil {
		return nil
	}
	return tx.lend(key, stored)
}

// Put sets a key to the concatenation of parts.
func (tx *Tx) Put(key []byte, parts ...[]byte) {
	stored := bytes.Join(append([][]byte{make([]byte, sumSize)}, parts...), nil)
	sum := checksum(key, stored[sumSize:])
	binary.BigEndian.PutUint32(stored, sum)
	tx.scout.reach(key)
	tx.sum += uint64(sum) - storedSum(tx.stored(key))
	tx.pending.Set(string(key), stored)
}

// Delete removes a key if it is there. It must not be called from inside an iteration.
func (tx *Tx) Delete(key []byte) {
	tx.scout.thin(key)
	tx.sum -= storedSum(tx.stored(key))
	tx.pending.Delete(string(key))
	must(tx.bucket.Delete(key))
}

// Ascend yields the records whose keys have the prefix, starting at the first key that is not below from.
func (tx *Tx) Ascend(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return tx.offer(prefix, tx.withPending(tx.fileFrom(from), from, true))
}

func (tx *Tx) fileFrom(from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		c, limit := tx.bucket.Cursor(), tx.scout.after(from)
		key, stored := c.Seek(from)
		for key != nil && yield(key, stored) {
			if limit != nil && bytes.Compare(key, limit) >= 0 {
				limit = tx.scout.after(key)
			}
			key, stored = c.Next()
		}
	}
}

// Descend yields the records whose keys have the prefix and are below before, from the highest down.
// It is for transactions that have deleted nothing.
func (tx *Tx) Descend(prefix, before []byte) iter.Seq2[[]byte, []byte] {
	return tx.offer(prefix, tx.withPending(tx.fileBelow(before), before, false))
}

func (tx *Tx) fileBelow(before []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		tx.scout.after(before)
		c, limit := tx.bucket.Cursor(), tx.scout.before(before)
		start := c.Prev
		if key, _ := c.Seek(before); key == nil {
			start = c.Last
		}
		key, stored := start()
		for key != nil && yield(key, stored) {
			if bytes.Compare(key, limit) < 0 {
				limit = tx.scout.before(key)
			}
			key, stored = c.Prev()
		}
	}
}

// offer yields the values of records, for as long as their keys have the prefix.
func (tx *Tx) offer(prefix []byte, records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, stored := range records {
			if !bytes.HasPrefix(key, prefix) || !yield(key, tx.lend(key, stored)) {
				return
			}
		}
	}
}

// lend returns the value of a sound record. It points into the file, so recheck must look at it again.
func (tx *Tx) lend(key, stored []byte) []byte {
	if tx.scout.large {
		tx.lent = append(tx.lent, [2][]byte{bytes.Clone(key), stored})
	}
	return unseal(key, stored)
}

// recheck finds damage that came while pages and values were in use.
func (tx *Tx) recheck() {
	tx.scout.recheck()
	for _, r := range tx.lent {
		unseal(r[0], r[1])
	}
}

// Sum is a digest of the records, with the transaction's changes so far. Files that hold the same records have the same Sum.
func (tx *Tx) Sum() uint64 { return tx.sum }

// Verify reads every page and record that the transaction began with.
func (tx *Tx) Verify() { tx.scout.verify() }

// Size is how many bytes WriteTo writes.
func (tx *Tx) Size() int64 { return tx.bucket.Tx().Size() }

// WriteTo writes a copy of the file as the transaction sees it, with any damage: check the copy.
func (tx *Tx) WriteTo(w io.Writer) (int64, error) { return tx.bucket.Tx().WriteTo(w) }

// unseal returns the value of a sound record.
func unseal(key, stored []byte) []byte {
	if len(stored) < sumSize || storedSum(stored) != uint64(checksum(key, stored[sumSize:])) {
		panic(damage("a record fails its checksum"))
	}
	return stored[sumSize:]
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(len(key)), castagnoli, key), castagnoli, value)
}

func storedSum(stored []byte) uint64 {
	if stored == nil {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(stored))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
