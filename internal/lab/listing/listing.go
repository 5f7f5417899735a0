// Package listing reads the ID of every report that collectors have saved.
package listing

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
)

// A long run saves millions of reports, so several readers list them, each a block of Seq at a time.
const listers, blockSeqs = 4, 5000

// Brief is the parameter that leaves out the reports' evidence, which is nearly all of their JSON.
const Brief = "brief=true"

// Get asks the collectors for a path, and decodes the JSON of their answer into out.
type Get func(ctx context.Context, path string, out any) error

// listing hands out the blocks.
type listing struct {
	mu    sync.Mutex
	next  uint64 // the Seq after which the next block begins
	visit func(api.ReportID)
	get   Get
}

// EachID calls visit for every saved report, in no order, and for one at a time.
func EachID(ctx context.Context, get Get, visit func(api.ReportID)) error {
	l := &listing{visit: visit, get: get}
	group, ctx := errgroup.WithContext(ctx)
	for range listers {
		group.Go(func() (err error) {
			for more := true; more && err == nil; {
				more, err = l.readBlock(ctx)
			}
			return err
		})
	}
	return group.Wait()
}

// readBlock reports whether any report may come after the block that it took.
func (l *listing) readBlock(ctx context.Context) (more bool, err error) {
	l.mu.Lock()
	after, last := l.next, l.next+blockSeqs
	l.next = last
	l.mu.Unlock()
	for after < last {
		var page []struct {
			ID  api.ReportID `json:"id"`
			Seq uint64       `json:"seq"`
		}
		path := fmt.Sprintf("%s?after=%d&limit=%d&%s", api.PathReports, after, last-after, Brief)
		if err := l.get(ctx, path, &page); err != nil || len(page) == 0 {
			return false, err
		}
		l.mu.Lock()
		l.next = max(l.next, page[0].Seq-1) // retention and restores leave long gaps
		for _, saved := range page {
			if after = saved.Seq; after <= last {
				l.visit(saved.ID)
			}
		}
		l.mu.Unlock()
	}
	return true, nil
}
