package ingest

import (
	"context"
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

func TestABatchThatPanicsFailsAlone(t *testing.T) {
	in := NewBatcher[int](t.Context())
	go in.Run(0, func(_ context.Context, batch []int) (string, error) { return []string{"a"}[batch[0]], nil })
	if _, err := in.Submit(1, 1); err == nil {
		t.Error("it succeeded")
	}
	if leader, err := in.Submit(0, 1); leader != "a" {
		t.Errorf("the next got %q, %v", leader, err)
	}
}
