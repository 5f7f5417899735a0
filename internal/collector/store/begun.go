package store

import "dropsight/internal/collector/store/kv"

// HasBegun reports whether an upload has its first part staged, or a receipt.
func HasBegun(tx *kv.Tx, upload uint64) bool {
	return ReceiptOf(tx, upload) != Incomplete || Note(tx, partNote(upload, 1)+dateSuffix) != nil
}
