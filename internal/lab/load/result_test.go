package load

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestVerifyCatchesAWrongList(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		page := []api.SavedReport{}
		if r.URL.Query().Get("after") == "0" {
			for i, id := range []api.ReportID{{Run: 7, N: 1}, {Run: 7, N: 3}, {Run: 7, N: 3}, {Run: 7, N: 4}, {Run: 7, N: 9}, {Run: 8, N: 2}} {
				page = append(page, api.SavedReport{Report: api.Report{ID: id}, Seq: uint64(i + 1)})
			}
		}
		_ = json.NewEncoder(w).Encode(page)
	})
	viewer, err := creds.Load(fleet.Path(creds.Viewer))
	if err != nil {
		t.Fatal(err)
	}
	// Reports 4 and 5 were sent but not acknowledged, so they may be listed or not.
	agents := []*agent{{id: 7, made: 5, sent: 5, latencies: make([]time.Duration, 3)}}
	r := summarize(agents, time.Second)
	if err := r.verify(t.Context(), client.New([]string{address}, viewer), agents); err != nil {
		t.Fatal(err)
	}
	if r.Lost != 1 || r.Duplicated != 1 || r.Invented != 1 || r.Err() == nil {
		t.Errorf("got %+v", r)
	}
}
