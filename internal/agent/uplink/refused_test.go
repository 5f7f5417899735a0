package uplink

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
	"dropsight/internal/known"
	"dropsight/internal/must"
)

// choosy is a collector that stages parts, and refuses the reports of the agent "former".
type choosy struct {
	sync.Mutex
	staged map[int][]api.Report
	saves  int
	old    bool // it takes no parts
	small  bool // any upload in parts is past its limits
	saveOf map[api.ReportID]int
}

func (c *choosy) serve(w http.ResponseWriter, r *http.Request) {
	var upload api.Upload
	if body, err := io.ReadAll(r.Body); err != nil || api.Unmarshal(body, &upload) != nil {
		panic(http.ErrAbortHandler)
	}
	if slices.ContainsFunc(upload.Reports, func(r api.Report) bool { return r.Agent == "former" }) {
		w.WriteHeader(http.StatusUnprocessableEntity)
		return
	}
	c.Lock()
	defer c.Unlock()
	if c.old && r.URL.Path == api.PathReportParts {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	part, _ := strconv.Atoi(r.URL.Query().Get("part"))
	if c.staged[part] = upload.Reports; r.URL.Query().Get("part") != r.URL.Query().Get("of") {
		return
	}
	if c.small && r.URL.Path == api.PathReportParts {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	}
	c.saves++
	for n := min(part, 1); n <= part; n++ {
		for _, report := range c.staged[n] {
			c.saveOf[report.ID] = c.saves
		}
	}
}

func openWithChoosy(t *testing.T, dir string) (*Uplink, *choosy) {
	fleet, c := clienttest.NewFleet(t), &choosy{staged: map[int][]api.Report{}, saveOf: map[api.ReportID]int{}}
	return must.Get(Open(dir, client.New([]string{fleet.Serve(c.serve)}, fleet.Load(creds.Agent)))), c
}

// spoolBacklog adds reports of 100 kB, of which all but the first three are held.
func spoolBacklog(u *Uplink, count int, refused ...int) {
	for i := range count {
		r := event(strings.Repeat("x", 100_000))
		if r.Mono = time.Duration(i + 1); slices.Contains(refused, i) {
			r.Agent = "former"
		}
		u.spool.Add(r)
	}
}

// After a rollback of the disk, a merge is right only if the collectors know all the held reports or none.
func TestHeldReportsAreSavedTogetherThoughSomeAreRefused(t *testing.T) {
	t.Parallel()
	for count, refused := range map[int][]int{7: {5}, 11: {3, 4, 7}, 12: {11}, 13: {10, 11, 12}, 5: {3, 4}} {
		u, c := openWithChoosy(t, t.TempDir())
		spoolBacklog(u, count, refused...)
		if err := u.deliverAll(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.Lock()
		for id, save := range c.saveOf {
			if id.N > 3 && save != c.saves {
				t.Errorf("with %v of %d refused, report %d was saved ahead of the others", refused, count, id.N)
			}
		}
		passed, _ := u.Delivered()
		hb := newHeart(u).message()
		if len(c.saveOf) != count-len(refused) || hb.Spooled != len(refused) || hb.SetAside != len(refused) || passed != time.Duration(count) {
			t.Errorf("with %v of %d refused, %d are saved, %d spooled, %d set aside and %d passed",
				refused, count, len(c.saveOf), hb.Spooled, hb.SetAside, passed)
		}
		c.Unlock()
		u.spool.Close()
	}
}

func TestARefusedReportBlocksNothingThoughTheDiskTakesNoFileForIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "refused"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	u, _ := openWithChoosy(t, dir)
	spoolBacklog(u, 8, 0)
	if err := u.deliverAll(t.Context()); err != nil || u.spool.Len() != 1 || len(slices.Collect(u.spool.Refused())) != 1 {
		t.Errorf("%d reports are left: %v", u.spool.Len(), err)
	}
	u.spool.Close()
	u, _ = openWithChoosy(t, dir)
	defer u.spool.Close()
	if left := u.spool.Next(); len(left) != 1 || left[0].Agent != "former" {
		t.Errorf("the next run finds %d reports", len(left))
	}
}

func TestAReportThatWasRefusedForAMomentIsSoonOfferedAgain(t *testing.T) {
	c := newCollector(t)
	c.refuse = "early"
	u, _ := c.start(t.TempDir())
	u.Submit(event("early"))
	c.await("the refusal", func() bool { return u.spool.LenRefused() == 1 })
	time.Sleep(100 * time.Millisecond) // the first new offer comes at once
	c.set(func() { c.refuse = "nothing" })
	c.await("the report", func() bool { return len(c.saved) == 1 && u.spool.Len() == 0 })
}

func TestReportsStayInLineWhileTheirAgentWaitsForItsHost(t *testing.T) {
	t.Parallel()
	u, _ := openWithChoosy(t, t.TempDir())
	defer u.spool.Close()
	spoolBacklog(u, 2, 0, 1)
	h := newHeart(u)
	h.noteAdmission(&client.Refusal{Status: http.StatusConflict})
	if err := u.deliverAll(t.Context()); err == nil || u.spool.LenRefused() != 0 {
		t.Errorf("%d reports are set aside: %v", u.spool.LenRefused(), err)
	}
	u.doubtRefusals(0) // the wait is over
	h.noteAdmission(&client.Refusal{Status: http.StatusConflict})
	if err := u.deliverAll(t.Context()); err != nil || u.spool.LenRefused() != 2 {
		t.Errorf("later, %d are: %v", u.spool.LenRefused(), err)
	}
}

func TestHeldReportsAreSavedTogetherBesideAnOldCollector(t *testing.T) {
	t.Parallel()
	u, c := openWithChoosy(t, t.TempDir())
	defer u.spool.Close()
	c.Lock()
	c.old = true
	c.Unlock()
	spoolBacklog(u, 12)
	if err := u.deliverAll(t.Context()); client.StatusOf(err) != http.StatusNotFound || u.spool.Len() != 9 {
		t.Fatalf("%d of the 9 held reports wait: %v", u.spool.Len(), err)
	}
	c.Lock()
	c.old = false
	c.Unlock()
	if err := u.deliverAll(t.Context()); err != nil || u.spool.Len() > 0 {
		t.Fatalf("after the upgrade, %d reports are left: %v", u.spool.Len(), err)
	}
	c.Lock()
	defer c.Unlock()
	if c.saveOf[api.ReportID{Run: u.runID, N: 4}] != c.saves {
		t.Error("they are saved part by part")
	}
}

func TestHeldReportsAreSavedTogetherPastAnUploadsLimits(t *testing.T) {
	t.Parallel()
	known.Expect(t, "rollback-large-backlog", "part by part", savedTogether(t))
}

// savedTogether delivers a backlog to collectors that refuse it as a whole.
func savedTogether(t *testing.T) error {
	u, c := openWithChoosy(t, t.TempDir())
	defer u.spool.Close()
	c.Lock()
	c.small = true
	c.Unlock()
	spoolBacklog(u, 12)
	if err := u.deliverAll(t.Context()); err != nil || u.spool.Len() > 0 {
		t.Fatalf("%d reports are left: %v", u.spool.Len(), err)
	}
	c.Lock()
	defer c.Unlock()
	var failure error
	if c.saveOf[api.ReportID{Run: u.runID, N: 4}] != c.saves {
		failure = errors.New("they are saved part by part")
	}
	return failure
}
