package uplink

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

// garble spools reports with 6,400 flips all over a jumbo frame, and returns how many flips that makes.
func garble(u *Uplink, seconds int) (flips int) {
	rng := rand.New(rand.NewPCG(1, 0))
	for second := range seconds {
		r := api.Report{Agent: "web17", At: api.Instant(0).Add(time.Duration(second) * time.Second)}
		for range 50 {
			h := api.Hit{Kind: api.Corruption, At: r.At, Trains: 1, Sent: 1, Harmed: 1}
			for n, first := 0, rng.IntN(8*8900); n < 128; n, flips = n+1, flips+1 {
				h.Flips = append(h.Flips, api.Flip{Layer: "payload", Offset: (first + n) / 8, Bit: uint8(first+n) % 8, Value: uint8(rng.IntN(2)), Count: 1})
			}
			r.Hits = append(r.Hits, h)
		}
		u.spool.Add(r)
	}
	return flips
}

func TestAMergedReportIsSavedAtOnceIfTheCollectorsTakeParts(t *testing.T) {
	for name, status := range map[string]int{
		"they do": 0, "one is older": http.StatusNotFound,
		"a part times out": http.StatusRequestTimeout, "they lose the parts": http.StatusConflict,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var mu sync.Mutex
			uploadOf, saved, uploads := map[api.ReportID]int{}, map[api.ReportID]api.Report{}, 0
			var staged []api.Report
			fleet := clienttest.NewFleet(t)
			address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
				var upload api.Upload
				body, err := io.ReadAll(r.Body)
				if err != nil || api.Unmarshal(body, &upload) != nil || len(body) > api.MaxUpload {
					panic(http.ErrAbortHandler)
				}
				mu.Lock()
				defer mu.Unlock()
				uploads++
				isPart, query := r.URL.Path == api.PathReportParts, r.URL.Query()
				if isPart && status != 0 && uploads == 4 {
					if status == http.StatusConflict {
						staged = nil
					}
					w.WriteHeader(status)
					return
				}
				if slices.ContainsFunc(staged, func(r api.Report) bool { return r.ID == upload.Reports[0].ID }) {
					t.Error("a part that had arrived was sent again")
				}
				staged = append(staged, upload.Reports...)
				if query.Get("part") != query.Get("of") {
					return
				}
				for _, report := range staged {
					uploadOf[report.ID], saved[report.ID] = uploads, report
				}
				staged = nil
			})
			u := must.Get(Open(t.TempDir(), client.New([]string{address}, fleet.Load(creds.Agent))))
			defer u.spool.Close()
			missing := garble(u, 12)
			for tries := 0; u.spool.Len() > 0 && tries < 20; tries++ {
				_ = u.deliverAll(t.Context()) // what arrives is checked
			}
			mu.Lock()
			defer mu.Unlock()
			apart := false
			for id, r := range saved {
				for _, h := range r.Hits {
					for _, f := range h.Flips {
						missing -= f.Count
					}
				}
				for other, part := range saved {
					apart = apart || len(r.Replaces) > 0 && part.At == r.At && uploadOf[other] != uploadOf[id]
				}
			}
			if missing != 0 || apart {
				t.Errorf("%d flips are missing; parts came apart: %v", missing, apart)
			}
		})
	}
}

// Each try that times out fills the link for 20 s, and holds up heartbeats.
func TestALinkThatIsTooSlowForAWholeReportIsNotFilledAgain(t *testing.T) {
	t.Parallel()
	var timedOut atomic.Int64
	fleet := clienttest.NewFleet(t)
	address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		if n, _ := io.Copy(io.Discard, r.Body); n > api.MaxUpload {
			timedOut.Add(1)
			w.WriteHeader(http.StatusRequestTimeout)
		}
	})
	u := must.Get(Open(t.TempDir(), client.New([]string{address}, fleet.Load(creds.Agent))))
	defer u.spool.Close()
	garble(u, 12)
	for tries := 0; u.spool.Len() > 0 && tries < 20; tries++ {
		_ = u.deliverAll(t.Context()) // the spool is checked
	}
	if u.spool.Len() > 0 {
		t.Fatal("reports were left")
	}
	if n := timedOut.Load(); n > 0 {
		t.Errorf("%d uploads timed out", n)
	}
}

// TestABacklogCrossesALinkOf24Kbit shows that a slow link carries this much in one request.
func TestABatchThatALinkIsTooSlowForGoesInParts(t *testing.T) {
	t.Parallel()
	const carried = 256 << 10
	fleet := clienttest.NewFleet(t)
	address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		if n, _ := io.Copy(io.Discard, r.Body); n > carried {
			w.WriteHeader(http.StatusRequestTimeout)
		}
	})
	u := must.Get(Open(t.TempDir(), client.New([]string{address}, fleet.Load(creds.Agent))))
	defer u.spool.Close()
	spoolBacklog(u, 8) // five are held, and then fill one batch
	if err := u.deliverAll(t.Context()); err != nil || u.spool.Len() > 0 {
		t.Errorf("%d reports are left: %v", u.spool.Len(), err)
	}
}
