// Package termtest gives tests a leader's term, on a lone node that needs no network.
package termtest

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/timeline"
)

// Address is the node's.
const Address = "node:1"

// Start returns a node once it leads. It stops when the test ends.
func Start(t *testing.T) (*replica.Node, *term.Term) { return StartIn(t, store.Format) }

// StartIn is Start with the data in a given format.
func StartIn(t *testing.T, format int) (*replica.Node, *term.Term) {
	dir, log, started := t.TempDir(), slog.New(slog.DiscardHandler), make(chan *term.Term, 1)
	node, err := replica.Open(replica.Config{
		Address: Address, Dir: dir, Log: log, Formats: replica.Formats{Oldest: format, Newest: format}, Apply: store.Apply,
		Lead: func(ctx context.Context, raft *replica.Leadership) {
			started <- &term.Term{Ctx: ctx, Raft: raft, Timeline: timeline.Open(filepath.Join(dir, "timeline.db")), Log: log}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = node.Run(t.Context()) })
	return node, <-started
}

// Eventually fails the test unless something comes to hold.
func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
	}
}
