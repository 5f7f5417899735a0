package load

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// A long run saves millions of reports, so several readers list them, each a block of Seq at a time.
const listers, blockSeqs = 4, 2000

// listing hands out the blocks.
type listing struct {
	mu    sync.Mutex
	next  uint64 // the Seq after which the next block begins
	visit func(api.ReportID)
}

// eachSavedID calls visit for every saved report, in no order, and for one at a time.
func eachSavedID(ctx context.Context, viewer *client.Client, visit func(api.ReportID)) error {
	l := &listing{visit: visit}
	group, ctx := errgroup.WithContext(ctx)
	for range listers {
		group.Go(func() (err error) {
			for more := true; more && err == nil; {
				more, err = l.readBlock(ctx, viewer)
			}
			return err
		})
	}
	return group.Wait()
}

// readBlock reports whether any report may come after the block that it took.
func (l *listing) readBlock(ctx context.Context, viewer *client.Client) (more bool, err error) {
	l.mu.Lock()
	after, last := l.next, l.next+blockSeqs
	l.next = last
	l.mu.Unlock()
	for after < last {
		var page []struct {
			ID  api.ReportID `json:"id"`
			Seq uint64       `json:"seq"`
		}
		path := fmt.Sprintf("%s?after=%d&limit=%d", api.PathReports, after, last-after)
		if err := viewer.Do(ctx, http.MethodGet, path, nil, &page); err != nil || len(page) == 0 {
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
