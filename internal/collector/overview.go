package collector

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/web"
	"dropsight/internal/topology"
)

// overview also returns the full status that it was made from.
func (l *Leader) overview(ctx context.Context) (*api.Overview, *api.Status, error) {
	status, err := l.manager.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	now := l.Wall()
	queries := []store.FindingQuery{{State: api.Open}, {State: api.Closed, Since: now.Add(-api.MissedFor)}}
	for _, kind := range []api.Kind{api.Loss, api.Corruption, api.Delay, api.Congestion, api.Harm} {
		queries = append(queries, store.FindingQuery{Kind: kind, State: api.Closed, Since: now.Add(-24 * time.Hour), Newest: true, Limit: web.EndedListed})
	}
	// One read, so that a finding that closes meanwhile is not left out.
	findings, err := term.Read(ctx, l.Term, func(tx *kv.Tx) ([]api.Finding, error) {
		byID := map[string]api.Finding{}
		for _, q := range queries {
			page, _, err := store.Findings(tx, q)
			if err != nil {
				return nil, err
			}
			for _, f := range page {
				byID[f.ID] = f
			}
		}
		return slices.Collect(maps.Values(byID)), nil
	})
	if err != nil {
		return nil, nil, err
	}
	unrepaired, err := l.unrepaired(ctx, now)
	if err != nil {
		return nil, nil, err
	}
	failed, err := l.manager.FailedTests(ctx, now.Add(-web.RepairsFor))
	if err != nil {
		return nil, nil, err
	}
	mutes, err := l.records.MutesByPresentName(ctx)
	return new(web.Summarize(*status, findings, unrepaired, failed, mutes, now)), status, err
}

// repairs are the faults of links, as far as the store has been read.
type repairs struct {
	sync.Mutex
	web.Repairs
	revision uint64
	topology *topology.Topology // whose names they all have
}

// unrepaired reads on in the store, so a page that asks every second costs only the findings that have changed.
func (l *Leader) unrepaired(ctx context.Context, now time.Time) ([]api.Finding, error) {
	t, watched, err := l.manager.Watched(ctx)
	if err != nil {
		return nil, err
	}
	r := &l.repairs
	r.Lock()
	defer r.Unlock()
	if r.topology != t {
		r.topology, r.revision = t, 0
	}
	queries := []store.FindingQuery{{After: r.revision}}
	if r.revision == 0 { // most findings are of hosts
		since := now.Add(-web.RepairsFor)
		r.Repairs, queries = web.Repairs{}, []store.FindingQuery{{Kind: api.Loss, Since: since}, {Kind: api.Corruption, Since: since}, {Kind: api.Delay, Since: since}}
	}
	totals, err := term.View(l.Term, store.ReadTotals)
	if err != nil {
		return nil, err
	}
	for _, q := range queries {
		for q.Limit = records.DefaultPage; ; {
			page, err := l.Findings(ctx, q)
			if err != nil {
				return nil, err
			}
			for _, f := range page {
				if t != nil {
					t.Relabel(&f)
				}
				if t != nil && len(maps.Collect(t.LinksOf(&f))) == 0 { // other cables may have its names now
					delete(r.Repairs, f.ID)
				} else {
					r.Note(&f)
				}
				q.After = f.Revision
			}
			if len(page) == 0 {
				break
			}
		}
	}
	r.revision = totals.Revision
	return r.Unrepaired(watched, now), nil
}

func (l *Leader) serveCoverage(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	device, port := p.Text("device"), p.Text("port")
	if err := p.Err(); err != nil {
		return err
	}
	fabric, err := l.manager.Fabric(r.Context())
	if err != nil {
		return err
	}
	if device != "" && !slices.ContainsFunc(fabric.Devices, func(d api.FabricDevice) bool { return strings.EqualFold(d.Name, device) }) {
		return httpapi.Refuse(http.StatusNotFound, "the topology has no device %.100q", device)
	}
	coverage := web.Cover(fabric, device, port)
	if device != "" && len(coverage.Ports) > 0 {
		if coverage.Tests, err = l.manager.TestsOf(r.Context(), coverage.Ports[0].Link); err != nil {
			return err
		}
	}
	return httpapi.WriteJSON(w, coverage)
}
