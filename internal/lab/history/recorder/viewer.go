package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/history"
)

const (
	pageSize   = 1000
	queryEvery = 100 * time.Millisecond // of each list, at each node
)

// list is the reports or the findings, as the API pages them. T is a row of the API, and S its summary.
type list[T, S any] struct {
	path      string
	summarize func(*T) S
	position  func(S) uint64 // what the next page comes after
	pages     func(*history.History) *[]history.Page[S]
}

var (
	reportList = list[api.SavedReport, history.Report]{
		api.PathReports, summarizeReport, func(r history.Report) uint64 { return r.Seq },
		func(h *history.History) *[]history.Page[history.Report] { return &h.ReportPages },
	}
	findingList = list[api.Finding, history.Finding]{
		api.PathFindings, summarizeFinding, func(f history.Finding) uint64 { return f.Revision },
		func(h *history.History) *[]history.Page[history.Finding] { return &h.FindingPages },
	}
)

func summarize(r *api.Report) history.Report {
	rare := len(r.Host) > 0 || len(r.Hits) > 0 && r.Hits[0].Kind == api.Corruption
	return history.Report{ID: r.ID, Digest: digest(r), Bytes: len(encode(api.Marshal, r)), Rare: rare}
}

func summarizeReport(r *api.SavedReport) history.Report {
	s := summarize(&r.Report)
	s.Seq, s.Saved = r.Seq, r.Saved
	return s
}

func summarizeFinding(f *api.Finding) history.Finding {
	s := history.Finding{
		ID: f.ID, Revision: f.Revision, FirstRevision: f.FirstRevision, Digest: digest(f),
		Subject: history.Subject{Kind: f.Kind, Host: f.Host, Cause: f.Cause},
		State:   f.State, Harmed: f.Harmed, Acknowledged: len(f.Acknowledgements) > 0,
	}
	if f.Link != nil {
		s.Link = f.Link.String()
	}
	for _, l := range f.Suspects {
		s.Suspects += l.String() + "\n"
	}
	for _, flip := range f.AllFlips() {
		s.Flips += flip.Count
	}
	return s
}

func (r *Recorder) startViewers(ctx context.Context) {
	var seq, revision atomic.Uint64
	for node := range r.cfg.Nodes {
		r.spawn(&r.all, func(rng *rand.Rand) { reportList.watch(ctx, r, node, &seq, rng) })
		r.spawn(&r.all, func(rng *rand.Rand) { findingList.watch(ctx, r, node, &revision, rng) })
	}
	r.spawn(&r.all, func(rng *rand.Rand) { r.operate(ctx, rng) })
}

// watch keeps asking one node for the end of the list, as any node last showed it, and at times for an older part.
// It does not wait for answers, so a node that wakes from a pause finds queries from after it was deposed.
func (l list[T, S]) watch(ctx context.Context, r *Recorder, node int, end *atomic.Uint64, rng *rand.Rand) {
	for clock.Sleep(ctx, time.Duration(rng.Int64N(int64(2*queryEvery)))) {
		after := end.Load()
		if rng.IntN(10*len(r.cfg.Nodes)) == 0 {
			after -= rng.Uint64N(min(after, 1<<20) + 1)
		}
		after -= min(after, 3)
		r.all.Go(func() {
			page, err := l.page(ctx, r, node, after)
			if err != nil {
				return
			}
			r.record(func(h *history.History) {
				if *l.pages(h) = append(*l.pages(h), page); len(page.Rows) > 0 {
					end.Store(max(end.Load(), l.position(page.Rows[len(page.Rows)-1])))
				}
			})
		})
	}
}

func (l list[T, S]) page(ctx context.Context, r *Recorder, node int, after uint64) (history.Page[S], error) {
	var rows []T
	o := r.viewer.get(ctx, node, fmt.Sprintf("%s?after=%d&limit=%d", l.path, after, pageSize), &rows)
	page := history.Page[S]{Call: o.Call, After: after, Last: !o.more}
	for i := range rows {
		page.Rows = append(page.Rows, l.summarize(&rows[i]))
	}
	return page, o.err
}

func (l list[T, S]) all(ctx context.Context, r *Recorder, node int) (all []S, err error) {
	for after := uint64(0); ; after = l.position(all[len(all)-1]) {
		page, err := l.page(ctx, r, node, after)
		if all = append(all, page.Rows...); err != nil || page.Last || len(page.Rows) == 0 {
			return all, err
		}
	}
}

func (r *Recorder) readAll(ctx context.Context, node int) (s history.State, err error) {
	s.Node, s.Start = node, r.Now()
	if s.Findings, err = findingList.all(ctx, r, node); err == nil {
		s.Reports, err = reportList.all(ctx, r, node)
	}
	s.End = r.Now()
	return s, err
}

// operate acknowledges findings through any node, while the leader goes on updating them.
func (r *Recorder) operate(ctx context.Context, rng *rand.Rand) {
	body := encode(json.Marshal, api.Acknowledgement{By: "history"})
	for clock.Sleep(ctx, time.Second) {
		var latest []history.Finding
		r.record(func(h *history.History) {
			if n := len(h.FindingPages); n > 0 {
				latest = h.FindingPages[n-1].Rows
			}
		})
		i := slices.IndexFunc(latest, func(f history.Finding) bool { return !f.Acknowledged })
		if i < 0 {
			continue
		}
		path := api.PathFindings + "/" + url.PathEscape(latest[i].ID) + "/ack"
		if o := r.operator.do(ctx, rng.IntN(len(r.cfg.Nodes)), http.MethodPost, path, contentJSON, body, nil); o.err == nil {
			r.record(func(h *history.History) { h.Acks = append(h.Acks, history.Ack{Call: o.Call, Finding: latest[i].ID}) })
		}
	}
}
