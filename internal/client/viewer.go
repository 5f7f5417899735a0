package client

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"dropsight/internal/api"
)

const pageSize = 1000

// MaxLatest is the most findings that Latest can ask for: the API's largest page.
const MaxLatest = 10_000

// Filter selects findings. Zero fields select all.
type Filter struct {
	Since, Until time.Time
	Device       string
	Search       string // DEVICE:PORT, or part of a device's name or of an id
	Kind         api.Kind
	State        api.State
}

// Findings returns every finding that fits, oldest first.
func (c *Client) Findings(ctx context.Context, f Filter) ([]api.Finding, error) {
	byID := map[string]api.Finding{} // a finding that changes meanwhile is on two pages
	for after := uint64(0); ; {
		page, err := c.Changes(ctx, f, after, 0)
		if err != nil {
			return nil, err
		}
		for _, finding := range page {
			byID[finding.ID] = finding
			after = max(after, finding.Revision)
		}
		if len(page) < pageSize {
			break
		}
	}
	return oldestFirst(slices.AppendSeq(make([]api.Finding, 0, len(byID)), maps.Values(byID))), nil
}

// Latest returns the n findings that fit and changed last, oldest first. n is from 1 to MaxLatest.
func (c *Client) Latest(ctx context.Context, f Filter, n int) ([]api.Finding, error) {
	q := f.query(0)
	q.Del("after")
	q.Set("limit", strconv.Itoa(n))
	page, err := c.findings(ctx, q, 0)
	return oldestFirst(append([]api.Finding{}, page...)), err
}

func oldestFirst(findings []api.Finding) []api.Finding {
	slices.SortFunc(findings, func(a, b api.Finding) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID))
	})
	return findings
}

// Changes returns one page of the findings whose Revision is above after, in Revision order.
// If there are none, it waits up to wait for one.
func (c *Client) Changes(ctx context.Context, f Filter, after uint64, wait time.Duration) ([]api.Finding, error) {
	return c.findings(ctx, f.query(after), wait)
}

func (f Filter) query(after uint64) url.Values {
	q := pageQuery(after, map[string]string{"device": f.Device, "q": f.Search, "kind": string(f.Kind), "state": string(f.State)})
	for key, t := range map[string]time.Time{"since": f.Since, "until": f.Until} {
		if !t.IsZero() {
			q.Set(key, t.Format(time.RFC3339Nano))
		}
	}
	return q
}

func (c *Client) findings(ctx context.Context, q url.Values, wait time.Duration) ([]api.Finding, error) {
	if wait > 0 {
		q.Set("wait", wait.String())
	}
	var array []byte
	if err := c.do(ctx, http.MethodGet, api.PathFindings+"?"+q.Encode(), nil, &array, wait); err != nil {
		return nil, err
	}
	return decodeFindings(array)
}

// Finding returns one finding.
func (c *Client) Finding(ctx context.Context, id string) (*api.Finding, error) {
	return get[api.Finding](ctx, c, findingPath(id))
}

// Acknowledge records that someone has taken a finding on. It needs an operator.
func (c *Client) Acknowledge(ctx context.Context, id string, ack api.Acknowledgement) error {
	return c.Do(ctx, http.MethodPost, findingPath(id)+"/ack", ack, nil)
}

func findingPath(id string) string { return api.PathFindings + "/" + url.PathEscape(id) }

// ReportFilter selects saved reports. Zero fields select all.
type ReportFilter struct {
	After   uint64 // Seq
	Agent   string
	Finding string
}

// Reports returns every saved report that fits, in Seq order.
func (c *Client) Reports(ctx context.Context, f ReportFilter) ([]api.SavedReport, error) {
	reports := []api.SavedReport{}
	err := c.EachReport(ctx, f, func(r *api.SavedReport) bool {
		reports = append(reports, *r)
		return true
	})
	return reports, err
}

// EachReport is Reports with one page in memory at a time. It stops early if visit returns false.
func (c *Client) EachReport(ctx context.Context, f ReportFilter, visit func(*api.SavedReport) bool) error {
	for {
		var page []api.SavedReport
		q := pageQuery(f.After, map[string]string{"agent": f.Agent, "finding": f.Finding})
		if err := c.Do(ctx, http.MethodGet, api.PathReports+"?"+q.Encode(), nil, &page); err != nil || len(page) == 0 {
			return err
		}
		for i := range page {
			if !visit(&page[i]) {
				return nil
			}
		}
		f.After = page[len(page)-1].Seq
	}
}

// Status returns the health of collectors and agents.
func (c *Client) Status(ctx context.Context) (*api.Status, error) {
	return get[api.Status](ctx, c, api.PathStatus)
}

// Fabric returns the switch graph with how well each port is watched.
func (c *Client) Fabric(ctx context.Context) (*api.Fabric, error) {
	return get[api.Fabric](ctx, c, api.PathFabric)
}

func get[T any](ctx context.Context, c *Client, path string) (*T, error) {
	v := new(T)
	if err := c.Do(ctx, http.MethodGet, path, nil, v); err != nil {
		return nil, err
	}
	return v, nil
}

func pageQuery(after uint64, filters map[string]string) url.Values {
	q := url.Values{"after": {strconv.FormatUint(after, 10)}, "limit": {strconv.Itoa(pageSize)}}
	for key, value := range filters {
		if value != "" {
			q.Set(key, value)
		}
	}
	return q
}
