package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/lab/listing"
)

const retryEvery = 50 * time.Millisecond

// Ask makes one query of one node, and decodes its JSON answer into out.
func (c *Cluster) Ask(ctx context.Context, n *Node, path string, out any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.Address+path, nil)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s: %s", n.Name, path, response.Status, body)
	}
	return json.Unmarshal(body, out)
}

// Get asks the nodes in turn, each time with more patience, until one answers or ctx ends.
func (c *Cluster) Get(ctx context.Context, path string, out any) error {
	var last error
	for try := 0; ; try++ {
		patience := 500 * time.Millisecond * time.Duration(1+try/len(c.Nodes))
		once, cancel := context.WithTimeout(ctx, min(patience, 5*time.Second))
		err := c.Ask(once, c.Nodes[try%len(c.Nodes)], path, out)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			last = err
		}
		if !clock.Sleep(ctx, retryEvery) {
			return fmt.Errorf("no collector answers: %w", errors.Join(last, context.Cause(ctx)))
		}
	}
}

// Status waits for the cluster's status.
func (c *Cluster) Status(ctx context.Context) (status api.Status, err error) {
	err = c.Get(ctx, api.PathStatus, &status)
	return status, err
}

// ReportIDs returns the ID of every saved report, in no order.
func (c *Cluster) ReportIDs(ctx context.Context) (all []api.ReportID, err error) {
	err = listing.EachID(ctx, c.Get, func(id api.ReportID) { all = append(all, id) })
	return all, err
}

// Findings returns every finding.
func (c *Cluster) Findings(ctx context.Context) (all []api.Finding, err error) {
	all = []api.Finding{}
	for after := uint64(0); ; {
		var page []api.Finding
		if err := c.Get(ctx, changesPath(after), &page); err != nil || len(page) == 0 {
			return all, err
		}
		for _, f := range page {
			all = append(slices.DeleteFunc(all, func(old api.Finding) bool { return old.ID == f.ID }), f)
			after = max(after, f.Revision)
		}
	}
}

// Follow calls seen with each new version of a finding, as soon as any node shows it, until ctx ends.
func (c *Cluster) Follow(ctx context.Context, seen func(api.Finding)) {
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		latest = map[string]uint64{}
	)
	for _, n := range c.Nodes {
		wg.Go(func() {
			for after := uint64(0); ctx.Err() == nil; {
				var page []api.Finding
				once, cancel := context.WithTimeout(ctx, 2*time.Second)
				err := c.Ask(once, n, changesPath(after)+"&wait=500ms", &page)
				cancel()
				if err != nil {
					clock.Sleep(ctx, retryEvery)
					continue
				}
				mu.Lock()
				for _, f := range page {
					after = max(after, f.Revision)
					if f.Revision > latest[f.ID] {
						latest[f.ID] = f.Revision
						seen(f)
					}
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
}

// Select resolves an index, "leader", "follower" or "all". It waits for a leader if it has to.
func (c *Cluster) Select(ctx context.Context, which string) ([]*Node, error) {
	if which == "all" {
		return c.Nodes, nil
	}
	if i, err := strconv.Atoi(which); err == nil && i >= 0 && i < len(c.Nodes) {
		return c.Nodes[i : i+1], nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var picked []*Node
	for _, s := range status.Collectors {
		i := slices.Index(c.Addresses(), s.Address)
		switch {
		case i < 0 || (s.Address == status.Leader) != (which == "leader"):
		case s.Role == which:
			return c.Nodes[i : i+1], nil
		default: // a follower that is in trouble already, if there is no other
			picked = c.Nodes[i : i+1]
		}
	}
	if picked == nil {
		return nil, fmt.Errorf("no collector is the %s", which)
	}
	return picked, nil
}

func changesPath(after uint64) string { return fmt.Sprintf("%s?after=%d", api.PathFindings, after) }
