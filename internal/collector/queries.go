package collector

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

const (
	defaultPage = 1000
	maxPage     = 10_000
	reportBytes = 4 << 20 // in one page, as saved
	maxWait     = time.Minute
)

// Findings returns the findings that fit q, up to its Limit.
func (l *Leader) Findings(ctx context.Context, q store.FindingQuery) ([]api.Finding, error) {
	return read(ctx, l, func(tx *kv.Tx) ([]api.Finding, error) {
		page, _, err := store.Findings(tx, q)
		return page, err
	})
}

// Finding returns one finding, or store.ErrNotFound.
func (l *Leader) Finding(ctx context.Context, id string) (*api.Finding, error) {
	return read(ctx, l, func(tx *kv.Tx) (*api.Finding, error) { return store.Finding(tx, id) })
}

// Totals returns the store's counters.
func (l *Leader) Totals(ctx context.Context) (store.Totals, error) {
	return read(ctx, l, store.ReadTotals)
}

func (l *Leader) serveFinding(w http.ResponseWriter, r *http.Request) error {
	f, err := l.Finding(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return writeJSON(w, f)
}

func (l *Leader) serveFindings(w http.ResponseWriter, r *http.Request) error {
	p := newParams(r)
	q := store.FindingQuery{
		Newest: !p.values.Has("after"), After: p.number("after"), Before: p.number("before"), Limit: p.limit(),
		Since: p.time("since"), Until: p.time("until"), Device: p.text("device"), Search: p.text("q"),
		Kind:  choice(p, "kind", api.Kinds()...),
		State: choice(p, "state", api.Open, api.Closed, api.Withdrawn),
	}
	waiting, cancel := context.WithTimeout(r.Context(), p.duration("wait", maxWait))
	defer cancel()
	if err := p.err(); err != nil {
		return err
	}
	var array []byte
	var last uint64
	var more bool
	for again := true; again; {
		totals, err := read(r.Context(), l, func(tx *kv.Tx) (store.Totals, error) {
			array, last, more = store.FindingsJSON(tx, q)
			return store.ReadTotals(tx)
		})
		if err != nil {
			return err
		}
		if again = last == 0; again {
			httpapi.Idle(w, func() { again = l.awaitRevision(waiting, totals.Revision) })
		}
	}
	if more && q.Newest {
		linkNext(w, r, "before", last)
	} else if more {
		linkNext(w, r, "after", last)
	}
	writeBody(w, http.StatusOK, contentJSON, append(array, '\n'))
	return nil
}

// awaitRevision reports whether it is worth reading again: a finding has changed since revision, or the term has ended.
func (l *Leader) awaitRevision(ctx context.Context, revision uint64) bool {
	for ctx.Err() == nil {
		changed := l.Changed()
		if totals, err := view(l, store.ReadTotals); err != nil || totals.Revision > revision {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-l.ctx.Done():
			return true
		}
	}
	return false
}

func (l *Leader) serveReports(w http.ResponseWriter, r *http.Request) error {
	p := newParams(r)
	q := store.ReportQuery{After: p.number("after"), Agent: p.text("agent"), Finding: p.text("finding"), Limit: p.limit(), Bytes: reportBytes, Index: &l.byAgent}
	if err := p.err(); err != nil {
		return err
	}
	var more bool
	page, err := read(r.Context(), l, func(tx *kv.Tx) (page []api.SavedReport, err error) {
		page, more, err = store.Reports(tx, q)
		return page, err
	})
	if err != nil {
		return err
	}
	if more {
		linkNext(w, r, "after", page[len(page)-1].Seq)
	}
	return writeJSON(w, page)
}

// indexReports keeps byAgent up to date. It lets the term settle first, and works at most half of the time.
func (l *Leader) indexReports() {
	for wait := 5 * time.Second; pause(l.ctx, wait, nil); {
		began := time.Now()
		more, err := view(l, func(tx *kv.Tx) (bool, error) { return l.byAgent.Extend(tx, reportBytes) })
		if wait = time.Second; more && err == nil {
			wait = time.Since(began)
		}
	}
}

// linkNext tells the caller that the list goes on, and where.
func linkNext(w http.ResponseWriter, r *http.Request, cursor string, value uint64) {
	next := r.URL.Query()
	next.Set(cursor, strconv.FormatUint(value, 10))
	w.Header().Set("Link", fmt.Sprintf(`<%s?%s>; rel="next"`, r.URL.Path, next.Encode()))
}

// confirm returns nil if this node led at some moment during the call.
func (l *Leader) confirm(ctx context.Context) error {
	return l.raft.Read(ctx, func(*kv.Tx) error { return nil })
}

// currentOrders waits a little for a new leader to have planned.
func (l *Leader) currentOrders(ctx context.Context) (*orders, error) {
	if l.orders.Load() == nil {
		pause(ctx, 5*time.Second, l.planned)
	}
	if o := l.orders.Load(); o != nil {
		return o, nil
	}
	return nil, fmt.Errorf("%w yet: it is still planning", replica.ErrNotLeader)
}

// confirmedOrders is currentOrders for those who must not be shown a deposed leader's.
func (l *Leader) confirmedOrders(ctx context.Context) (*orders, error) {
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	return l.currentOrders(ctx)
}
