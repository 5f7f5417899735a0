package term

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

func TestAConfirmedReadWaitsForNothingAndEndsWithItsTerm(t *testing.T) {
	started, slowDisk := make(chan *Term, 1), make(chan struct{})
	node, err := replica.Open(replica.Config{
		Address: "node:1", Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Formats: replica.Formats{Oldest: store.Format, Newest: store.Format},
		Apply: func(*kv.Tx, []byte) error { <-slowDisk; return nil },
		Lead:  func(ctx context.Context, raft *replica.Leadership) { started <- &Term{Ctx: ctx, Raft: raft} },
	})
	if err != nil {
		t.Fatal(err)
	}
	running, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { _ = node.Run(running); close(stopped) }()
	term := <-started
	read := func(ctx context.Context, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err := Read(ctx, term, store.ReadTotals)
		return err
	}
	confirmed, err := term.Confirmed(t.Context())
	if _, failed := term.Commit([]byte("later")); err != nil || failed != nil {
		t.Fatal(err, failed)
	}
	if err := read(t.Context(), 50*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a new read did not wait for what is committed: %v", err)
	}
	if err := read(confirmed, 10*time.Second); err != nil {
		t.Errorf("a confirmed read: %v", err)
	}
	close(slowDisk)
	stop()
	<-stopped
	if err := read(confirmed, 10*time.Second); !errors.Is(err, replica.ErrNotLeader) {
		t.Errorf("after the term: %v", err)
	}
}
