package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	bolt "go.etcd.io/bbolt"
)

const sumSize = 4

// Tx is a transaction. The slices that it returns are valid only until it ends.
// A method that meets damage does not return: the transaction fails with ErrCorrupt.
type Tx struct {
	bucket *bolt.Bucket
	sum    uint64 // of all records' checksums
	table  *crc32.Table
}

func newTx(tx *bolt.Tx) *Tx {
	bucket := tx.Bucket(bucketName)
	if bucket == nil {
		panic(damage("it has no root"))
	}
	return &Tx{bucket, bucket.Sequence(), crc32.MakeTable(crc32.Castagnoli)}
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
	stored := tx.bucket.Get(key)
	if stored == nil {
		return nil
	}
	return tx.checked(key, stored)
}

// Put sets a key to the concatenation of parts.
func (tx *Tx) Put(key []byte, parts ...[]byte) {
	stored := bytes.Join(append([][]byte{make([]byte, sumSize)}, parts...), nil)
	sum := tx.checksum(key, stored[sumSize:])
	binary.BigEndian.PutUint32(stored, sum)
	tx.sum += uint64(sum) - storedSum(tx.bucket.Get(key))
	must(tx.bucket.Put(key, stored))
}

// Delete removes a key if it is there. It must not be called from inside an iteration.
func (tx *Tx) Delete(key []byte) {
	tx.sum -= storedSum(tx.bucket.Get(key))
	must(tx.bucket.Delete(key))
}

// Ascend yields the records whose keys have the prefix, starting at the first key that is not below from.
func (tx *Tx) Ascend(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		c := tx.bucket.Cursor()
		key, stored := c.Seek(from)
		for key != nil && tx.offer(yield, prefix, key, stored) {
			key, stored = c.Next()
		}
	}
}

// Descend yields the records whose keys have the prefix and are below before, from the highest down.
// It is for transactions that have deleted nothing.
func (tx *Tx) Descend(prefix, before []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		c := tx.bucket.Cursor()
		start := c.Prev
		if key, _ := c.Seek(before); key == nil {
			start = c.Last
		}
		key, stored := start()
		for key != nil && tx.offer(yield, prefix, key, stored) {
			key, stored = c.Prev()
		}
	}
}

// offer checks a record before it looks at the prefix, so that a damaged key cannot end a scan quietly.
func (tx *Tx) offer(yield func(key, value []byte) bool, prefix, key, stored []byte) bool {
	value := tx.checked(key, stored)
	return bytes.HasPrefix(key, prefix) && yield(key, value)
}

// Size is how many bytes WriteTo writes.
func (tx *Tx) Size() int64 { return tx.bucket.Tx().Size() }

// WriteTo writes a copy of the file as the transaction sees it.
func (tx *Tx) WriteTo(w io.Writer) (int64, error) { return tx.bucket.Tx().WriteTo(w) }

func (tx *Tx) verify() error {
	var sum uint64
	var previous []byte
	for key := range tx.Ascend(nil, nil) {
		stored := tx.bucket.Get(key)
		if stored == nil || bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("%w: a record is out of place", ErrCorrupt)
		}
		sum, previous = sum+storedSum(stored), key
	}
	if sum != tx.sum {
		return fmt.Errorf("%w: its records do not add up", ErrCorrupt)
	}
	return nil
}

func (tx *Tx) checked(key, stored []byte) []byte {
	if len(stored) < sumSize || storedSum(stored) != uint64(tx.checksum(key, stored[sumSize:])) {
		panic(damage("a record fails its checksum"))
	}
	return stored[sumSize:]
}

func (tx *Tx) checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(len(key)), tx.table, key), tx.table, value)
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
