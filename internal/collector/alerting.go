package collector

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/creds"
)

// addAlerts has this node send alerts whenever it leads.
func (c *Collector) addAlerts(alerts *alert.Alerter) {
	peers := alert.Peers{Transport: c.node.Transport(), Addresses: func() []string {
		return slices.DeleteFunc(slices.Clone(c.node.Members()), func(address string) bool { return address == c.cfg.Address })
	}}
	c.Handle("GET "+alert.PathConfig, creds.Collector, alerts)
	c.Handle("GET "+alert.PathReach, creds.Collector, http.HandlerFunc(alerts.ServeReach))
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		c.Handle(method+" "+alert.PathDetour, creds.Collector, http.HandlerFunc(alerts.ServeDetour))
	}
	c.tasks = append(c.tasks, func(ctx context.Context) { alerts.FollowPeers(ctx, peers) })
	c.OnLead(func(ctx context.Context, l *Leader) { alerts.Run(ctx, alertStore{l}) })
	c.OnLead(func(ctx context.Context, l *Leader) { alerts.GiveWay(ctx, peers, l.handOverForAlerts) })
	c.node.Suits = func(ctx context.Context, address string) bool { return alerts.ReachesAsMuch(ctx, peers, address) }
	c.fleet.Notices = alerts.Notices
}

// handOverForAlerts keeps the lead from a node with a slow disk.
func (l *Leader) handOverForAlerts(ctx context.Context, address string) error {
	if l.Raft.HasSlowerDisk(address) {
		return errors.New("its disk is slow")
	}
	return l.Raft.HandOver(ctx, address)
}

// alertStore is a Leader as an alert.Store.
type alertStore struct{ *Leader }

func (s alertStore) Now() api.Instant { return s.Timeline.Now() }

func (s alertStore) Blindness() (why string, lag time.Duration) {
	found := s.analysis.Latest()
	return found.Blindness(), found.Behind
}

// Mutes returns the silences as they are listed. It waits for no plan.
func (s alertStore) Mutes(ctx context.Context) ([]api.Mute, error) {
	mutes, err := s.Leader.Mutes(ctx)
	if err != nil || len(mutes) == 0 {
		return mutes, err
	}
	t, err := s.fleet.TopologyInUse()
	for i, m := range mutes {
		mutes[i] = records.Relabel(t, m)
	}
	return mutes, err
}

func (s alertStore) Revision() uint64 {
	totals, _ := term.View(s.Term, store.ReadTotals) // the next round meets the same error
	return totals.Revision
}

func (s alertStore) Changes(_ context.Context, after uint64) ([]api.Finding, error) {
	page, err := term.View(s.Term, func(tx *kv.Tx) ([]api.Finding, error) {
		page, _, err := store.Findings(tx, store.FindingQuery{After: after, Limit: records.DefaultPage})
		return page, err
	})
	return s.manager.WithDrains(page...), err
}

func (s alertStore) Open(ctx context.Context) ([]api.Finding, uint64, error) {
	totals, err := s.Totals(ctx)
	if err != nil {
		return nil, 0, err
	}
	open, err := s.Findings(ctx, store.FindingQuery{State: api.Open})
	return s.manager.WithDrains(open...), totals.Revision, err
}

func (s alertStore) Finding(ctx context.Context, id string) (*api.Finding, error) {
	f, err := s.Leader.Finding(ctx, id)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &s.manager.WithDrains(*f)[0], nil
}
