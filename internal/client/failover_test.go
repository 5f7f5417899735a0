package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

// BenchmarkFailover harms the leader of three real collectors while 200 agents upload ten times a second.
// It reports the longest that an agent went without an acknowledgement, and the requests that each spent in vain.
//
//	go test ./internal/client -run '^$' -bench Failover -benchtime 8x
func BenchmarkFailover(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "dropsight")
	if out, err := exec.Command("go", "build", "-o", binary, "dropsight/cmd/dropsight").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		b.Run(strings.Fields(signal.String())[0], func(b *testing.B) {
			var gaps []time.Duration
			var wasted float64
			for b.Loop() {
				g, w := failOver(b, binary, signal)
				gaps, wasted = append(gaps, g...), wasted+float64(w)
			}
			slices.Sort(gaps)
			b.ReportMetric(float64(gaps[len(gaps)/2].Milliseconds()), "ms-median")
			b.ReportMetric(float64(gaps[len(gaps)*99/100].Milliseconds()), "ms-p99")
			b.ReportMetric(float64(gaps[len(gaps)-1].Milliseconds()), "ms-worst")
			b.ReportMetric(wasted/float64(len(gaps)), "wasted/agent")
		})
	}
}

func failOver(b *testing.B, binary string, signal syscall.Signal) (gaps []time.Duration, wasted int64) {
	fleet := clienttest.NewFleet(b)
	var nodes []string
	for range 3 {
		l := fleet.Listen()
		nodes = append(nodes, l.Addr().String())
		l.Close()
	}
	processes := map[string]*exec.Cmd{}
	for _, node := range nodes {
		cmd := exec.Command(binary, "collector", "--listen", node, "--peers", strings.Join(nodes, ","), "--data", b.TempDir(), "--credentials", fleet.Path(creds.Collector))
		if err := cmd.Start(); err != nil {
			b.Fatal(err)
		}
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
		processes[node] = cmd
	}
	status, err := New(nodes, fleet.Load(creds.Viewer)).Status(b.Context())
	if err != nil {
		b.Fatal(err)
	}

	var harmed atomic.Bool
	var waste atomic.Int64
	ctx, cancel := context.WithTimeout(b.Context(), 4500*time.Millisecond)
	defer cancel()
	time.AfterFunc(1500*time.Millisecond, func() { harmed.Store(processes[status.Leader].Process.Signal(signal) == nil) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) {
		if harmed.Load() {
			waste.Add(1)
		}
	}})
	gaps = make([]time.Duration, 200)
	var wg sync.WaitGroup
	for i := range gaps {
		wg.Go(func() {
			c := New(nodes, fleet.Load(creds.Agent))
			defer c.Close()
			time.Sleep(rand.N(100 * time.Millisecond))
			for n := uint64(1); ctx.Err() == nil; n++ {
				start := time.Now()
				for c.Upload(ctx, []api.Report{{ID: api.ReportID{Run: uint64(i), N: n}, Agent: fmt.Sprint("host", i)}}) != nil && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
				if harmed.Load() {
					gaps[i] = max(gaps[i], time.Since(start))
					waste.Add(-1)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	wg.Wait()
	return gaps, waste.Load()
}
