package spool

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
)

// Files are sequences of records:
//
//	magic(4) checksum(4) length(4) version(1) kind(1) body(length)
//
// The checksum covers all that follows it. After damage, the magic leads to the next record.
const (
	magic      = "\xd5SPL"
	plain      = 2 // adds fields to reports, which format 1 would drop. It is read the same way
	deflated   = 3 // is format 2 with its body compressed
	headerSize = 14

	// deflateFrom is the size of a report that is mostly flips. Each takes 40 bytes, and a jumbo frame has 147,000 kinds.
	deflateFrom = maxReport / 2
)

type kind byte

const (
	kindSealed   kind = 'S' // a report that may have been sent
	kindHeld     kind = 'H' // a report that has not
	kindReleased kind = 'R' // the ids of held reports that may now be sent
	kindAcked    kind = 'A' // the ids of reports that are no longer needed
	kindState    kind = 'T' // see SaveState
)

type record struct {
	kind kind
	body []byte
}

func appendRecord(out []byte, k kind, body []byte) []byte {
	start, version := len(out), byte(plain)
	if len(body) >= deflateFrom && (k == kindSealed || k == kindHeld) {
		body, version = deflate(body), deflated
	}
	out = append(out, magic+"\x00\x00\x00\x00"...)
	out = binary.BigEndian.AppendUint32(out, uint32(len(body)))
	out = append(append(out, version, byte(k)), body...)
	binary.BigEndian.PutUint32(out[start+4:], crc32.ChecksumIEEE(out[start+8:]))
	return out
}

// deflate writes to memory, which cannot fail.
func deflate(body []byte) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed)
	_, _ = w.Write(body)
	_ = w.Close()
	return out.Bytes()
}

// parseRecords returns the intact records in data, and how many bytes belong to none.
// Those leave out a last record that is torn: a crash cut its write short, before anything relied on it.
func parseRecords(data []byte) (records []record, damaged int, torn bool, err error) {
	for len(data) > 0 {
		size := intactSize(data)
		if size == 0 {
			if size = 1 + bytes.Index(data[1:], []byte(magic)); size == 0 {
				if size = len(data); isTorn(data) {
					return records, damaged, true, nil
				}
			}
			damaged += size
		} else if v := data[12]; v == 0 || v > deflated {
			return nil, 0, false, fmt.Errorf("it has format %d and this build reads up to format %d: run the version that wrote it", v, deflated)
		} else if v == deflated {
			if body, err := io.ReadAll(flate.NewReader(bytes.NewReader(data[headerSize:size]))); err == nil {
				records = append(records, record{kind(data[13]), body})
			} else {
				damaged += size
			}
		} else {
			records = append(records, record{kind(data[13]), bytes.Clone(data[headerSize:size])})
		}
		data = data[size:]
	}
	return records, damaged, false, nil
}

// isTorn reports whether data is the start of a record, and not a whole one with a damaged length.
func isTorn(data []byte) bool {
	if n := min(len(data), len(magic)); string(data[:n]) != magic[:n] {
		return false
	}
	if len(data) < headerSize {
		return true
	}
	mended := bytes.Clone(data)
	binary.BigEndian.PutUint32(mended[8:], uint32(len(data)-headerSize))
	return int(binary.BigEndian.Uint32(data[8:])) > len(data)-headerSize && intactSize(mended) == 0
}

// intactSize returns the size of the record that data starts with, or 0 if there is none.
func intactSize(data []byte) int {
	if len(data) < headerSize || string(data[:4]) != magic {
		return 0
	}
	size := headerSize + int(binary.BigEndian.Uint32(data[8:]))
	if size > len(data) || crc32.ChecksumIEEE(data[8:size]) != binary.BigEndian.Uint32(data[4:]) {
		return 0
	}
	return size
}
