package uplink

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

// scripted is a collector whose heartbeats get the latest reply, or 404 while that is nil.
func scripted(t *testing.T) (c *collector, reply *atomic.Pointer[api.HeartbeatReply], wake chan struct{}) {
	t.Parallel()
	fleet := clienttest.NewFleet(t)
	c, reply, wake = &collector{t: t}, new(atomic.Pointer[api.HeartbeatReply]), make(chan struct{})
	reply.Store(&api.HeartbeatReply{
		Name: "web17", Interval: 10 * time.Millisecond, Roster: &api.Roster{Version: "r1"}, Assignment: &api.Assignment{Version: "a1", Roster: "r1"},
	})
	c.client = client.New([]string{fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathWake {
			select {
			case <-wake:
			case <-r.Context().Done():
			}
		} else if latest := reply.Load(); latest == nil {
			w.WriteHeader(http.StatusNotFound)
		} else {
			data, _ := api.Marshal(latest)
			_, _ = w.Write(data)
		}
	})}, fleet.Load(creds.Agent))
	return c, reply, wake
}

func TestAHostOutsideTheTopologyStaysPausedAcrossARestart(t *testing.T) {
	c, reply, _ := scripted(t)
	dir := t.TempDir()
	u, stop := c.start(dir)
	known := reply.Swap(nil)
	c.await("the pause on the disk", func() bool {
		var s snapshot
		return u.spool.LoadState(&s) && s.Orders.Assignment.Paused
	})
	stop()
	next, _ := c.start(dir)
	if !next.Orders().Assignment.Paused || next.former != u.runID {
		t.Errorf("after a restart from run %d: %+v", next.former, next.Orders().Assignment)
	}
	reply.Store(known)
	c.await("its return", func() bool { return !next.Orders().Assignment.Paused })
}

func TestAWakeFetchesAmendmentsAndTasks(t *testing.T) {
	c, reply, wake := scripted(t)
	u, _ := c.start(t.TempDir())
	wake <- struct{}{} // so it is waiting
	reply.Store(&api.HeartbeatReply{Name: "web17", Interval: time.Hour, Tasks: []api.Task{{ID: 1}}})
	c.await("the first task", func() bool { return len(u.ExchangeTasks(nil)) == 1 })

	reply.Store(&api.HeartbeatReply{
		Name: "web17", Interval: time.Hour, Tasks: []api.Task{{ID: 1}, {ID: 2}}, Amendment: &api.Amendment{Of: "a1", Version: "a2", Paused: true},
	})
	wake <- struct{}{}
	c.await("the pause", func() bool { return u.Orders().Assignment.Paused })
	if tasks := u.ExchangeTasks(nil); len(tasks) != 1 || tasks[0].ID != 2 || u.Orders().Assignment.Version != "a2" {
		t.Errorf("got the tasks %+v and %+v", tasks, u.Orders().Assignment)
	}
}

func TestAfterAGoodbyeTheNextRunWaitsForTheCollectors(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	_, stop := c.start(dir)
	stop()
	c.set(func() { c.cutOff = true })
	next, _ := c.start(dir)
	if !next.Orders().Assignment.Paused {
		t.Error("it probes, although it may have missed a pause")
	}
	c.set(func() { c.cutOff = false })
	c.await("its orders", func() bool { return !next.Orders().Assignment.Paused })
}

func TestAnAgentThatCannotWriteStillWaitsAfterAPauseOrAGoodbye(t *testing.T) {
	for _, pause := range []bool{false, true} {
		t.Run(fmt.Sprint("pause ", pause), func(t *testing.T) {
			c, reply, _ := scripted(t)
			dir := t.TempDir()
			u, stop := c.start(dir)
			c.await("the orders on the disk", func() bool { return u.loadState().Orders != nil })
			c.await("a disk that takes no state", func() bool { return os.Mkdir(filepath.Join(dir, "state.tmp"), 0o700) == nil })
			if pause {
				reply.Store(&api.HeartbeatReply{Name: "web17", Amendment: &api.Amendment{Of: "a1", Version: "a2", Paused: true}})
			} else {
				stop()
			}
			c.await("orders that would keep the next run paused", func() bool {
				s := u.loadState()
				return s.Orders != nil && s.Orders.Assignment.Paused
			})
		})
	}
}
