package spool

import (
	"fmt"
	"os"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// outage is an agent that cannot reach the collectors.
type outage struct {
	dir                   string
	now, losses, greatest int
}

// restart runs it so many times, for so many reports each.
func (o *outage) restart(times, reports int) {
	for range times {
		s := must.Get(Open(o.dir))
		s.disk.sync = func(*os.File) error { return nil }
		for range reports {
			o.now++
			r := dense(time.Duration(o.now) * time.Second)
			s.Add(r)
			s.Next()
			o.losses, o.greatest = o.losses+harmed(r), max(o.greatest, s.disk.size)
		}
		crash(s)
	}
}

// deliver returns the losses in reports that are new to the collectors.
func (o *outage) deliver(saved map[api.ReportID]bool) (n int) {
	s := must.Get(Open(o.dir))
	defer s.Close()
	for _, r := range drain(s) {
		if !saved[r.ID] {
			saved[r.ID], n = true, n+harmed(r)
		}
	}
	return n
}

// dense returns a report of 10 kB that thinning hardly shortens.
func dense(at time.Duration) api.Report {
	r := report(at, 1)
	r.Host = []api.HostEvent{{Cause: api.Overload, At: r.At, Until: r.At.Add(time.Second), Detail: fmt.Sprintf("%10000d", 0)}}
	return r
}

func TestAnAgentThatKeepsRestartingWhileCutOffStaysSmall(t *testing.T) {
	for _, c := range [][2]int{{30, 20}, {6, 220}} {
		o := outage{dir: t.TempDir()}
		o.restart(c[0], c[1])
		if n := o.deliver(map[api.ReportID]bool{}); n != o.losses || o.greatest > 3<<20 {
			t.Errorf("%v: %d of %d losses arrive, and the log reached %d bytes", c, n, o.losses, o.greatest)
		}
	}
}

// doubledByRestarts copies the disk after some runs of so many reports, delivers, and rolls it back. Restarts then overfill it.
func doubledByRestarts(t *testing.T, runs, reports, restarts int) error {
	o, backup, saved := outage{dir: t.TempDir()}, t.TempDir(), map[api.ReportID]bool{}
	o.restart(runs, reports)
	must.Do(os.CopyFS(backup, os.DirFS(o.dir)))
	n := o.deliver(saved)
	o.dir = backup
	o.restart(restarts, 50)
	if n += o.deliver(saved); n < o.losses || o.greatest > 3<<20 {
		t.Fatalf("%d of %d losses arrive, and the log reached %d bytes", n, o.losses, o.greatest)
	} else if n > o.losses {
		return fmt.Errorf("%d losses are saved twice", n-o.losses)
	}
	return nil
}

func TestRestartsThatOverfillARolledBackSpoolDoubleNothing(t *testing.T) {
	for _, c := range [][3]int{{1, 150, 4}, {1, 228, 12}, {4, 55, 6}} {
		if err := doubledByRestarts(t, c[0], c[1], c[2]); err != nil {
			t.Errorf("%v: %v", c, err)
		}
	}
}

func TestRestartsDoubleNothingOfACopyThatRestartsHadFilled(t *testing.T) {
	if err := doubledByRestarts(t, 4, 70, 4); err != nil {
		t.Error(err)
	}
}
