package client

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

// slowLink lets the requests that share it arrive at 1.6 MB/s together.
type slowLink struct {
	turn    sync.Mutex
	carried atomic.Int64
}

func (l *slowLink) serve(_ http.ResponseWriter, r *http.Request) {
	for err := error(nil); err == nil; {
		l.turn.Lock()
		time.Sleep(10 * time.Millisecond)
		l.turn.Unlock()
		var n int64
		n, err = io.CopyN(io.Discard, r.Body, 16<<10)
		l.carried.Add(n)
	}
}

// bulkSize is far more than the kernel buffers for a slow reader.
const bulkSize = 12 << 20

func bulk() []api.Report { return []api.Report{{Agent: strings.Repeat("x", bulkSize)}} }

func TestCopiesOfAnUploadDoNotFillASlowLink(t *testing.T) {
	t.Parallel()
	fleet, link := clienttest.NewFleet(t), new(slowLink)
	c := New([]string{fleet.Serve(link.serve), fleet.Serve(link.serve), fleet.Serve(link.serve)}, fleet.Load(creds.Agent))
	if err := c.Upload(t.Context(), bulk()); err != nil || link.carried.Load() > 2*bulkSize {
		t.Errorf("the link carried %d bytes for %d: %v", link.carried.Load(), bulkSize, err)
	}
	t.Log(link.carried.Load())
}

func TestAnUploadLeavesANodeBehindASlowLink(t *testing.T) {
	t.Parallel()
	fleet, link := clienttest.NewFleet(t), new(slowLink)
	slow := fleet.Serve(link.serve)
	fast := fleet.Serve(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	c := New([]string{slow, fast}, fleet.Load(creds.Agent))
	c.answered(slow, false)
	if err := c.Upload(t.Context(), bulk()); err != nil || c.candidates()[0] != fast {
		t.Errorf("it stayed with the slow node: %v", err)
	}
}
