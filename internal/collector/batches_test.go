package collector

import (
	"net/http"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
)

func TestBatchesTestEachCableOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	fabric := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{3, 1}}}, ECMP: 4})
	c := startCluster(t, 3, string(fabric.CSV()))
	c.pause(api.PauseRequest{}) // so that the tests end at once
	post := func(request api.BatchRequest) (*api.Batch, error) {
		var batch api.Batch
		return &batch, c.operator.Do(t.Context(), http.MethodPost, api.PathVerifyBatch, request, &batch)
	}
	request := api.BatchRequest{Targets: []string{"TOR-0-0-0", "host-0-0-0-1", "host-0-0-1-0:eth0"}}
	first, err := post(request)
	c.must(err)
	c.failOver()
	request.Skip = first.Tested
	second, err := post(request)
	c.must(err)
	if len(first.Cables) != 3+4+1 || !slices.Equal(slices.Concat(first.Tested, second.Tested), first.Cables) {
		t.Errorf("of %v, it tested %v and %v", first.Cables, first.Tested, second.Tested)
	}
	for i, v := range second.Results {
		if l := v.Directions[0].Link; v.Outcome != api.Untested || l.FromDevice+":"+l.FromPort != second.Tested[i] {
			t.Errorf("for %s: %+v", second.Tested[i], v)
		}
	}
	for status, targets := range map[int][]string{400: nil, 404: {"tor-0-0-0", "typo"}} {
		if _, err := post(api.BatchRequest{Targets: targets}); client.StatusOf(err) != status {
			t.Errorf("%q: %v", targets, err)
		}
	}
}
