// Package records serves what the store holds: findings, reports, acknowledgements, silences and backups.
package records

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

// The size of a page.
const (
	DefaultPage = 1000
	maxPage     = 10_000
	ReportBytes = 4 << 20 // of reports, as saved and as sent
)

const maxWait = time.Minute

// Service answers for one term. An error from a Serve method is to become the reply.
type Service struct {
	*term.Term
	Address, Dir string // of the node
	// Topology returns the one in use, or nil if there is none.
	Topology func(context.Context) (*topology.Topology, error)

	byAgent store.ByAgent
	backups atomic.Int32 // under way
}

// ServeFindings gives a page of findings, and may wait for one.
func (s *Service) ServeFindings(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	q := store.FindingQuery{
		Newest: !r.URL.Query().Has("after"), After: p.Number("after"), Before: p.Number("before"), Limit: p.Limit(DefaultPage, maxPage),
		Since: p.Time("since"), Until: p.Time("until"), Involving: strings.TrimSpace(p.Text("device")), Search: p.Text("q"),
		Kind:  httpapi.Choice(p, "kind", api.Kinds()...),
		State: httpapi.Choice(p, "state", api.Open, api.Closed, api.Withdrawn),
	}
	waiting, cancel := context.WithTimeout(r.Context(), p.Duration("wait", maxWait))
	defer cancel()
	if err := p.Err(); err != nil {
		return err
	}
	if err := s.resolveQuery(r.Context(), &q); err != nil {
		return err
	}
	var array []byte
	var last uint64
	var more bool
	for again := true; again; {
		totals, err := term.Read(r.Context(), s.Term, func(tx *kv.Tx) (store.Totals, error) {
			array, last, more = store.FindingsJSON(tx, q)
			if last == 0 && q.Involving != "" && !store.Knows(tx, q.Topology, q.Involving) {
				return store.Totals{}, unknownDevice(q.Involving)
			}
			return store.ReadTotals(tx)
		})
		if err != nil {
			return err
		}
		if again = last == 0; again {
			httpapi.Idle(w, func() { again = s.awaitRevision(waiting, totals.Revision) })
		}
	}
	if more && q.Newest {
		linkNext(w, r, "before", last)
	} else if more {
		linkNext(w, r, "after", last)
	}
	httpapi.WriteBody(w, http.StatusOK, httpapi.ContentJSON, append(array, '\n'))
	return nil
}

// resolveQuery checks a query's span, gives it the topology if it needs one, and turns a device's address into its name.
func (s *Service) resolveQuery(ctx context.Context, q *store.FindingQuery) (err error) {
	if !q.Until.IsZero() && q.Until.Before(q.Since) {
		return httpapi.BadRequest("until is before since")
	}
	if q.Involving == "" && q.Search == "" {
		return nil
	}
	q.Topology, err = s.Topology(ctx)
	q.Involving = deviceName(q.Topology, q.Involving)
	return err
}

// deviceName turns a device's address into its name, and leaves any other text as it is. t may be nil.
func deviceName(t *topology.Topology, text string) string {
	if a, malformed := netip.ParseAddr(text); malformed == nil && t != nil {
		if d, ok := t.Owner(a); ok {
			return t.Devices[d].Name
		}
	}
	return text
}

func unknownDevice(name string) error {
	return httpapi.Refuse(http.StatusNotFound, "neither the topology nor any finding has a device %.200q", name)
}

// awaitRevision reports whether it is worth reading again: a finding has changed since revision, or the term has ended.
func (s *Service) awaitRevision(ctx context.Context, revision uint64) bool {
	for ctx.Err() == nil {
		changed := s.Changed()
		if totals, err := term.View(s.Term, store.ReadTotals); err != nil || totals.Revision > revision {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-s.Ctx.Done():
			return true
		}
	}
	return false
}

// ServeReports gives a page of reports.
func (s *Service) ServeReports(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	q := store.ReportQuery{After: p.Number("after"), Agent: strings.TrimSpace(p.Text("agent")), Finding: p.Text("finding"), Limit: p.Limit(DefaultPage, maxPage), Bytes: ReportBytes, Index: &s.byAgent}
	brief := httpapi.Choice(p, "brief", "true", "false") == "true"
	if err := p.Err(); err != nil {
		return err
	}
	var t *topology.Topology
	if q.Agent != "" {
		var err error
		if t, err = s.Topology(r.Context()); err != nil {
			return err
		}
		q.Agent = deviceName(t, q.Agent)
	}
	var more bool
	page, err := term.Read(r.Context(), s.Term, func(tx *kv.Tx) (page []api.SavedReport, err error) {
		page, more, err = store.Reports(tx, q)
		// A later page may be the end of the reports of a host that has left the topology.
		if err == nil && len(page) == 0 && q.Agent != "" && q.After == 0 && !store.Knows(tx, t, q.Agent) {
			err = unknownDevice(q.Agent)
		}
		return page, err
	})
	if err != nil {
		return err
	}
	body := []byte("[")
	for i := range page {
		if whole := &page[i].Report; brief {
			*whole = api.Report{ID: whole.ID, Agent: whole.Agent, At: whole.At, Wall: whole.Wall}
		}
		report, err := json.Marshal(&page[i])
		if err != nil {
			return err
		}
		if i > 0 && len(body)+len(report) > ReportBytes { // JSON is longer than what is saved
			page, more = page[:i], true
			break
		}
		body = append(append(body, report...), ',')
	}
	if more {
		linkNext(w, r, "after", page[len(page)-1].Seq)
	}
	httpapi.WriteBody(w, http.StatusOK, httpapi.ContentJSON, append(bytes.TrimSuffix(body, []byte(",")), "]\n"...))
	return nil
}

// IndexReports keeps byAgent up to date. It lets the term settle first, and works at most half of the time.
func (s *Service) IndexReports() {
	for wait := 5 * time.Second; clock.Sleep(s.Ctx, wait); {
		began := time.Now()
		more, err := term.View(s.Term, func(tx *kv.Tx) (bool, error) { return s.byAgent.Extend(tx, ReportBytes) })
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
