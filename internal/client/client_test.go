package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func accept(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

func hang(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func refer(w http.ResponseWriter, leader string) {
	w.Header().Set(api.LeaderHeader, leader)
	w.WriteHeader(http.StatusServiceUnavailable)
}

// believing returns a client that tries the first node first.
func believing(f clienttest.Fleet, nodes ...string) *Client {
	c := New(nodes, f.Load(creds.Operator))
	c.home = nodes[0]
	return c
}

func TestLearnsALeaderThatWasNotListed(t *testing.T) {
	f := clienttest.NewFleet(t)
	var referrals atomic.Int32
	var connections sync.Map
	leader := f.Serve(func(w http.ResponseWriter, r *http.Request) { connections.Store(r.RemoteAddr, true); accept(w, r) })
	c := believing(f, f.Serve(func(w http.ResponseWriter, _ *http.Request) { referrals.Add(1); refer(w, leader) }))
	for range 20 {
		if err := c.Upload(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	}
	n := 0
	for range connections.Range {
		n++
	}
	if referrals.Load() != 1 || n != 1 {
		t.Errorf("%d referrals and %d connections, want one of each", referrals.Load(), n)
	}
}

func TestMovesWhenAdvisedButNotOverAndOver(t *testing.T) {
	f := clienttest.NewFleet(t)
	for _, status := range []int{http.StatusNoContent, http.StatusServiceUnavailable} {
		var asked atomic.Int32
		advised := f.Serve(func(w http.ResponseWriter, _ *http.Request) { asked.Add(1); w.WriteHeader(status) })
		c := believing(f, f.Serve(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(api.MoveHeader, advised) }))
		for range 10 {
			if err := c.Upload(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
		}
		if want := map[int]int32{http.StatusNoContent: 9, http.StatusServiceUnavailable: 1}[status]; asked.Load() != want {
			t.Errorf("a node that answers %d was asked %d times, want %d", status, asked.Load(), want)
		}
	}
}

func TestLeavesALostLeader(t *testing.T) {
	f := clienttest.NewFleet(t)
	for name, lost := range map[string]string{"dead": f.Dead(), "hung": f.Serve(hang), "stopped": f.Listen().Addr().String()} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			heir := f.Serve(func(w http.ResponseWriter, r *http.Request) {
				if asked.Add(1) <= 2 { // the election is still to come
					refer(w, lost)
				}
			})
			c := believing(f, lost, heir)
			if err := c.Upload(t.Context(), nil); err != nil || c.home != heir {
				t.Errorf("error %v, leader %s, want %s", err, c.home, heir)
			}
		})
	}
}

func TestWaitsForASlowLeader(t *testing.T) {
	f := clienttest.NewFleet(t)
	var uploads atomic.Int32
	hedged := make(chan struct{})
	leader := f.Serve(func(w http.ResponseWriter, r *http.Request) {
		uploads.Add(1)
		<-hedged
		<-hedged
	})
	follower := f.Serve(func(w http.ResponseWriter, r *http.Request) {
		select {
		case hedged <- struct{}{}:
		case <-r.Context().Done():
		}
		refer(w, leader)
	})
	if err := believing(f, leader, follower).Upload(t.Context(), nil); err != nil || uploads.Load() != 1 {
		t.Errorf("error %v after %d uploads", err, uploads.Load())
	}
}

func TestAgentsOfABusyNodeHedgeAtDifferentTimes(t *testing.T) {
	f := clienttest.NewFleet(t)
	c := believing(f, f.Serve(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(api.SpreadHeader, "6s") }))
	var waits []time.Duration
	for range 100 {
		if err := c.Upload(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		waits = append(waits, time.Duration(c.backoff.Load()))
	}
	if least, most := slices.Min(waits), slices.Max(waits); least > 2*time.Second || most < 4*time.Second || most > 6*time.Second+maxLag {
		t.Errorf("agents wait from %v to %v", least, most)
	}
}

func TestReadsASlowReplyToItsEnd(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFleet(t)
	const pieces = 60
	slow := f.Serve(func(w http.ResponseWriter, _ *http.Request) {
		for range pieces {
			_, _ = io.WriteString(w, "x")
			w.(http.Flusher).Flush()
			time.Sleep((stallTimeout + time.Second) / pieces)
		}
	})
	var body []byte
	if err := believing(f, slow).Do(t.Context(), http.MethodGet, "/", nil, &body); err != nil || len(body) != pieces {
		t.Errorf("error %v after %d bytes", err, len(body))
	}
}

func TestBrokenReply(t *testing.T) {
	f := clienttest.NewFleet(t)
	whole := f.Serve(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "whole") })
	broken := f.Serve(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "wh")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	var body []byte
	if err := believing(f, broken, whole).Do(t.Context(), http.MethodGet, "/", nil, &body); err != nil || string(body) != "whole" {
		t.Errorf("buffered: %q, error %v", body, err)
	}
	var stream strings.Builder
	if err := believing(f, broken, whole).Do(t.Context(), http.MethodGet, "/", nil, &stream); err == nil || stream.String() != "wh" {
		t.Errorf("streamed: %q, error %v", stream.String(), err)
	}
}

func TestWritesReachOneNode(t *testing.T) {
	f := clienttest.NewFleet(t)
	var writes atomic.Int32
	healthy := f.Serve(func(http.ResponseWriter, *http.Request) { writes.Add(1) })
	if err := believing(f, f.Dead(), healthy).Do(t.Context(), http.MethodPost, "/", 1, nil); err == nil || writes.Load() != 0 {
		t.Errorf("a write that may have been carried out was repeated: error %v", err)
	}
	declining := f.Serve(func(w http.ResponseWriter, _ *http.Request) { refer(w, "") })
	for _, first := range []string{declining, f.Listen().Addr().String()} {
		if err := believing(f, first, healthy).Do(t.Context(), http.MethodPost, "/", 1, nil); err != nil || writes.Swap(0) != 1 {
			t.Errorf("a write that was not carried out did not move on: error %v", err)
		}
	}
}

func TestADownloadIsAskedOfOneNodeAtATime(t *testing.T) {
	f := clienttest.NewFleet(t)
	var asked atomic.Int32
	slow := func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		time.Sleep(3 * queryHedge)
		_, _ = io.WriteString(w, "copy")
	}
	broken := f.Serve(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	var got strings.Builder
	if err := believing(f, broken, f.Serve(slow), f.Serve(slow)).Do(t.Context(), http.MethodGet, api.PathBackup, nil, &got); err != nil || got.String() != "copy" || asked.Load() != 1 {
		t.Errorf("%d nodes made a copy, and it gave %q, %v", asked.Load(), got.String(), err)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	f := clienttest.NewFleet(t)
	refusing := f.Serve(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		_ = json.NewEncoder(w).Encode(api.Error{Message: "not for you"})
	})
	if _, err := believing(f, refusing).Status(t.Context()); StatusOf(err) != http.StatusForbidden || !strings.Contains(err.Error(), "not for you") {
		t.Errorf("refusal: %v", err)
	}
	if _, err := believing(clienttest.NewFleet(t), refusing).Status(t.Context()); err == nil || !strings.Contains(err.Error(), "another fleet") {
		t.Errorf("foreign credentials: %v", err)
	}
	var asked atomic.Int32
	leaderless := f.Serve(func(w http.ResponseWriter, _ *http.Request) { asked.Add(1); refer(w, "") })
	_, err := believing(f, leaderless).Heartbeat(t.Context(), &api.Heartbeat{})
	if _, ok := errors.AsType[Unreachable](err); !ok || StatusOf(err) != 0 || !strings.Contains(err.Error(), leaderless) {
		t.Errorf("no leader: %v", err)
	}
	if asked.Load() > 30 {
		t.Errorf("one heartbeat made %d attempts", asked.Load())
	}
}

func queryInt(r *http.Request, key string) int {
	n, _ := strconv.Atoi(r.URL.Query().Get(key))
	return n
}

func TestListsAreComplete(t *testing.T) {
	const total = 2*pageSize + 500
	f := clienttest.NewFleet(t)
	c := believing(f, f.Serve(func(w http.ResponseWriter, r *http.Request) {
		page := []any{}
		for n := queryInt(r, "after") + 1; n <= total && len(page) < queryInt(r, "limit"); n++ {
			if r.URL.Path == api.PathReports {
				page = append(page, api.SavedReport{Seq: uint64(n)})
			} else { // the first finding changes again at the very end
				page = append(page, api.Finding{ID: fmt.Sprint(n % (total - 1)), From: api.Instant(n % (total - 1)), Revision: uint64(n)})
			}
		}
		_ = json.NewEncoder(w).Encode(page)
	}))
	if findings, err := c.Findings(t.Context(), Filter{}); err != nil || len(findings) != total-1 || findings[1].Revision != total {
		t.Errorf("%d findings, error %v", len(findings), err)
	}
	if reports, err := c.Reports(t.Context(), ReportFilter{After: 10}); err != nil || len(reports) != total-10 {
		t.Errorf("%d reports, error %v", len(reports), err)
	}
}

func TestFollowCrossesAFailover(t *testing.T) {
	f := clienttest.NewFleet(t)
	changes := []api.Finding{
		{ID: "a", State: api.Open, Revision: 1}, {ID: "b", State: api.Closed, Revision: 2},
		{ID: "a", State: api.Closed, Revision: 3}, {ID: "c", State: api.Open, Revision: 4},
	}
	var requests atomic.Int32
	node := func(knows int) string {
		return f.Serve(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1) == 2 {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			if after := queryInt(r, "after"); after < knows {
				_ = json.NewEncoder(w).Encode(changes[after : after+1])
				return
			}
			panic(http.ErrAbortHandler)
		})
	}
	var seen string
	err := believing(f, node(1), node(4)).Follow(t.Context(), Filter{State: api.Open}, func(f *api.Finding) error {
		if seen += fmt.Sprint(f.ID, f.Revision); f.ID == "c" {
			return context.Canceled
		}
		return nil
	}, func(error) {})
	if seen != "a1a3c4" || !errors.Is(err, context.Canceled) {
		t.Errorf("saw %s, error %v", seen, err)
	}
}

func TestAWritePassesOverANodeThatHangsAndNeverReachesIt(t *testing.T) {
	f := clienttest.NewFleet(t)
	wake, got := make(chan struct{}), make(chan error, 1)
	hung := f.Serve(func(_ http.ResponseWriter, r *http.Request) {
		<-wake
		_, err := io.ReadAll(r.Body)
		got <- err
	})
	healthy := f.Serve(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := believing(f, hung, healthy).Do(ctx, http.MethodPost, "/", nil, nil)
	close(wake)
	if late := <-got; err != nil || late == nil {
		t.Errorf("the write gave %v, and the node that woke read it with %v", err, late)
	}
}

func TestAnUploadMovesOnFromANodeThatLostItsLeader(t *testing.T) {
	f := clienttest.NewFleet(t)
	unsure := f.Serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })
	if err := believing(f, unsure, f.Serve(accept)).Upload(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

func TestANodeThatHangsWithAWriteIsLeftAndOnlyAnIdempotentOneIsRepeated(t *testing.T) {
	for path, want := range map[string]int32{api.PathPause: 1, api.PathVerify: 0} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			f := clienttest.NewFleet(t)
			var hung atomic.Bool
			var writes atomic.Int32
			first := f.Serve(func(_ http.ResponseWriter, r *http.Request) {
				if !hung.Swap(true) {
					_, _ = io.Copy(io.Discard, r.Body)
				}
				select {
				case <-r.Context().Done():
				case <-t.Context().Done():
				}
			})
			healthy := f.Serve(func(_ http.ResponseWriter, r *http.Request) {
				if _, err := io.ReadAll(r.Body); err == nil {
					writes.Add(1)
				}
			})
			c := believing(f, first)
			time.AfterFunc(3*time.Second, func() { c.answered(healthy, true) }) // it is not there to be asked first
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if err := c.Do(ctx, http.MethodPost, path, 1, nil); writes.Load() != want || (want == 0) != errors.Is(err, errUnsure) || want == 1 && err != nil {
				t.Errorf("%d writes reached the other node: %v", writes.Load(), err)
			}
		})
	}
}

func TestAChangeOfMembersIsNotRepeatedEvenIfItsBodyWasNotAskedFor(t *testing.T) {
	f := clienttest.NewFleet(t)
	older := f.Serve(func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			conn.Close()
		}
	})
	if err := believing(f, older, f.Serve(accept)).Do(t.Context(), http.MethodDelete, api.PathMembers+"/h:1", nil, nil); !errors.Is(err, errUnsure) {
		t.Error(err)
	}
}
