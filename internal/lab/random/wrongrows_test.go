package random

import (
	"bytes"
	"reflect"
	"testing"

	"dropsight/internal/must"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestWrongRowsChangeOnlyTheFile(t *testing.T) {
	for i := range 20 {
		right := must.Get(Draw(1, i))
		wrong := must.Get(WithWrongRows(right, 0.03))
		if !reflect.DeepEqual(wrong.Events, right.Events) || bytes.Equal(wrong.TopologyFile, right.TopologyFile) {
			t.Errorf("run %d has other events, or a right file", i)
		}
		if _, err := plan.New(must.Get(topology.Parse(wrong.TopologyFile)), plan.Options{}); err != nil {
			t.Errorf("run %d: %v", i, err)
		}
	}
}
