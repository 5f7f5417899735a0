package fleet

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/verify"
	"dropsight/internal/topology"
)

const (
	// Up to batchSize cables are tested side by side. Those of one switch share its hosts' limits and its answers.
	batchSize = 4
	// leastSpare probes/s of each host end a test in about a minute.
	leastSpare  = 10_000
	mostTargets = 1000
	// A batch that is older than retestWithin tests no cable again.
	retestWithin = 40 * time.Second
)

// cable is one that a batch may test.
type cable struct {
	name    string // as DEVICE:PORT
	link    topology.LinkID
	finding *api.Finding // that named it, if any
	// missing is the result for a finding's cable that the topology lacks. There is then no link.
	missing *api.Verification
}

// ServeVerifyBatch tests the next few cables of some targets.
func (m *Manager) ServeVerifyBatch(w http.ResponseWriter, r *http.Request) error {
	var request api.BatchRequest
	if err := httpapi.ReadExactly(w, r, &request); err != nil {
		return err
	}
	if len(request.Targets) == 0 || len(request.Targets) > mostTargets {
		return httpapi.BadRequest(`give from 1 to %d "targets": devices, ports as DEVICE:PORT, or findings`, mostTargets)
	}
	o, err := m.ordersForTests(r.Context(), request.By)
	if err != nil {
		return err
	}
	if mtu := o.plan.Options.MTU; request.Size != 0 && (request.Size < api.LeastTestSize || request.Size > mtu) {
		return httpapi.BadRequest("the size must be from %d to the collectors' --mtu, which is %d", api.LeastTestSize, mtu)
	}
	cables, err := m.cablesOf(r.Context(), o, request.Targets)
	if err != nil {
		return err
	}
	batch := api.Batch{Tested: []string{}, Results: []api.Verification{}}
	for _, c := range cables {
		batch.Cables = append(batch.Cables, c.name)
	}
	cables = slices.DeleteFunc(cables, func(c cable) bool { return slices.Contains(request.Skip, c.name) })
	var links []topology.LinkID
	var findings []api.Finding
	var tested []string
	for _, c := range cables[:min(len(cables), o.sideBySide())] {
		if c.missing != nil {
			c.missing.At, c.missing.By = m.Wall(), tester(request.By)
			batch.Tested, batch.Results = append(batch.Tested, c.name), append(batch.Results, *c.missing)
			continue
		}
		others, err := m.findingsOn(r.Context(), o.topology, c.link)
		if err != nil {
			return err
		}
		if c.finding != nil {
			findings = append(findings, *c.finding)
		}
		links, findings, tested = append(links, c.link), append(findings, others...), append(tested, c.name)
	}
	if len(links) > 0 {
		began := clock.Mono()
		results, err := m.testInTurn(r.Context(), o, links, findings, request.Size)
		// Tests side by side may have used up each other's answers from a switch.
		for i := 0; i < len(links) && len(links) > 1 && err == nil; i++ {
			if results[i].Outcome == api.Untested && clock.Mono()-began < retestWithin {
				var alone []api.Verification
				alone, err = m.testInTurn(r.Context(), o, links[i:i+1], findings, request.Size)
				if copy(results[i:], alone); errors.Is(err, errTopologyChanged) { // the first results stand
					err = nil
				}
			}
		}
		if err == nil {
			err = m.record(o, results, tester(request.By), findings)
		}
		if err != nil {
			return err
		}
		batch.Tested, batch.Results = append(batch.Tested, tested...), append(batch.Results, results...)
	}
	return httpapi.WriteJSON(w, batch)
}

// sideBySide returns how many cables to test at once. Under a low limit, more would only make each test slower.
func (o *orders) sideBySide() int {
	spare := 0.0
	for _, host := range o.hosts {
		spare += o.spare(host) / float64(len(o.hosts))
	}
	return min(max(1, int(spare/leastSpare)), batchSize)
}

// cablesOf returns each cable of the targets once.
func (m *Manager) cablesOf(ctx context.Context, o *orders, targets []string) (cables []cable, err error) {
	t, listed := o.topology, map[topology.LinkID]bool{}
	for _, target := range targets {
		links, finding, err := m.linksOfTarget(ctx, o, target)
		if err != nil {
			return nil, err
		}
		if len(links) == 0 {
			return nil, httpapi.Refuse(http.StatusConflict, "%.100q has no cable in the topology", target)
		}
		for _, l := range links {
			if name := t.API(l); !listed[l] {
				listed[l], listed[t.Links[l].Reverse] = true, true
				cables = append(cables, cable{name: name.FromDevice + ":" + name.FromPort, link: l, finding: finding})
			}
		}
		if finding == nil {
			continue
		}
		if v, ok := verify.Unlisted(t, finding); ok {
			cables = append(cables, cable{name: finding.ID, missing: &v})
		}
	}
	return cables, nil
}

// linksOfTarget also returns the finding, if the target is one.
func (m *Manager) linksOfTarget(ctx context.Context, o *orders, target string) ([]topology.LinkID, *api.Finding, error) {
	if d, ok := o.named(target); ok {
		return o.topology.Devices[d].Out, nil, nil
	}
	if device, port, ok := strings.Cut(target, ":"); ok {
		link, err := o.linkAt(device, port)
		return []topology.LinkID{link}, nil, err
	}
	f, err := m.Finding(ctx, target)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil, httpapi.Refuse(http.StatusNotFound, "%.100q is neither a device of the topology nor a finding", target)
	} else if err != nil {
		return nil, nil, err
	}
	return verify.CablesOf(o.topology, f), f, nil
}
