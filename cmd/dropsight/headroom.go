package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"dropsight/internal/clock"
)

// In a storm, each collection holds up acknowledgements, so a small heap may grow to four times what is live.
// A large one may grow by mostHeadroom, or else double.
const (
	mostGCPercent, leastGCPercent = 300, 100
	mostHeadroom                  = 1 << 30
)

func gcPercent(live uint64) int {
	return int(min(max(100*mostHeadroom/max(live, 1), leastGCPercent), mostGCPercent))
}

// paceGarbage keeps to gcPercent until ctx ends, unless the environment sets GOGC.
func paceGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set, running := 0, true; running; running = clock.Sleep(ctx, time.Second) {
		metrics.Read(live)
		if percent := gcPercent(live[0].Value.Uint64()); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
	}
}
