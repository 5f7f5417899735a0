package ingest

import (
	"testing"

	"dropsight/internal/api"
)

func TestABacklogOfBulkUploadsDoesNotHoldUpASmallOne(t *testing.T) {
	in := NewBatcher[string](t.Context())
	for range 50 {
		in.add(pending[string]{request: "bulk", size: api.MaxUpload})
	}
	in.add(pending[string]{request: "small", size: 5})
	if batch := in.next(); len(batch) > 4 || batch[0].request != "small" {
		t.Errorf("the next batch has %d uploads, the first of %d bytes", len(batch), batch[0].size)
	}
}
