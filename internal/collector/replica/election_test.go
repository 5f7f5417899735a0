package replica

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// BenchmarkElection cuts off the leader of three nodes while it writes. The nodes are 10 ms apart, so that they often stand at once.
//
//	go test ./internal/collector/replica -run '^$' -bench Election -benchtime 150x
func BenchmarkElection(b *testing.B) {
	g := newGroup(b, 3)
	g.delay = 10 * time.Millisecond
	g.start(g.nodes, g.nodes...)
	var gaps []time.Duration
	for b.Loop() {
		g.write(1)
		g.converge(g.nodes...)
		old := g.leader()
		var writer sync.WaitGroup
		writer.Go(func() {
			for g.tryWrite(old) {
				time.Sleep(time.Millisecond)
			}
		})
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		old.cut.Store(true)
		g.write(1)
		gaps = append(gaps, time.Since(began))
		old.cut.Store(false)
		writer.Wait()
	}
	slices.Sort(gaps)
	prompt, _ := slices.BinarySearch(gaps, time.Second)
	b.ReportMetric(float64(gaps[len(gaps)/2].Milliseconds()), "ms-median")
	b.ReportMetric(float64(gaps[len(gaps)-1].Milliseconds()), "ms-worst")
	b.ReportMetric(float64(len(gaps)-prompt), "over-1s")
}
