package listing

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestListersVisitEachReportOnceAcrossShortPagesAndGaps(t *testing.T) {
	var saved, visited []uint64
	for n := range uint64(3 * blockSeqs) {
		saved = append(saved, 1+n, 20*blockSeqs+3*n, 1<<40+n)
	}
	slices.Sort(saved)
	fleet := clienttest.NewFleet(t)
	address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64)
		limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
		first, _ := slices.BinarySearch(saved, after+1)
		page := []api.SavedReport{}
		for _, seq := range saved[first:min(first+min(limit, 700), len(saved))] {
			page = append(page, api.SavedReport{Report: api.Report{ID: api.ReportID{N: seq}}, Seq: seq})
		}
		_ = json.NewEncoder(w).Encode(page)
	})
	viewer := client.New([]string{address}, fleet.Load(creds.Viewer))
	get := func(ctx context.Context, path string, out any) error {
		return viewer.Do(ctx, http.MethodGet, path, nil, out)
	}
	err := EachID(t.Context(), get, func(id api.ReportID) { visited = append(visited, id.N) })
	if slices.Sort(visited); err != nil || !slices.Equal(visited, saved) {
		t.Errorf("visited %d of %d: %v", len(visited), len(saved), err)
	}
}
