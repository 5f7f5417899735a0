package alert

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"dropsight/internal/clock"
)

// PathReach tells another collector on GET which receivers this one can reach now, by their keys.
// The query may say, by key, for how long each has been failing.
const PathReach = "/v1/peer/alerts/reach"

const (
	// stuckFor is how long a receiver takes none of its waiting events before the collectors compare what they can reach.
	stuckFor     = time.Second
	reachTimeout = 2 * time.Second
	compareEvery = 5 * time.Second
	// handOverEvery keeps two nodes that each have a flaw from passing the lead to and fro.
	handOverEvery = 30 * time.Second
)

// Peers are the other collectors.
type Peers struct {
	Addresses func() []string
	Transport http.RoundTripper
}

func (p Peers) get(ctx context.Context, address, path string, timeout time.Duration, out any) error {
	_, err := call(ctx, &http.Client{Transport: p.Transport, Timeout: timeout}, http.MethodGet, "https://"+address+path, nil, nil, out)
	return err
}

// reachable reports whether the receiver's server answers, other than through a gateway that cannot reach it. It sends no event and no secret.
func (r *receiver) reachable(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, r.origin, nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := receiverClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode < http.StatusBadGateway || resp.StatusCode > http.StatusGatewayTimeout
}

func (a *Alerter) reached(ctx context.Context) []string { return a.reachedDuring(ctx, nil) }

func (a *Alerter) reachedDuring(ctx context.Context, outages url.Values) []string {
	receivers := a.current.Load().receivers
	keys := make([]string, len(receivers))
	var asking sync.WaitGroup
	for i, r := range receivers {
		asking.Go(func() {
			if !r.deniedDuring(outages) && r.reachable(ctx) {
				keys[i] = r.key
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" })
}

// ServeReach answers PathReach.
func (a *Alerter) ServeReach(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(a.reachedDuring(r.Context(), r.URL.Query())) // the peer asks again
}

// GiveWay hands the lead to a peer that reaches a receiver which this leader cannot, and all that it can. It returns when ctx ends.
// If there is none, the nodes take turns: it then spares the receivers for which nothing waits.
// A repeat that fails counts too, since Alertmanager may have lost the alert. But no turn is taken from one Alertmanager for another's repeats.
func (a *Alerter) GiveWay(ctx context.Context, peers Peers, handOver func(ctx context.Context, address string) error) {
	waited := map[*receiver]int64{} // how many events each had taken, if others waited at the last look
	compared := false               // with no result, since a receiver got stuck
	for pause := stuckFor; clock.Sleep(ctx, pause); {
		pause = stuckFor
		var stuck, served, unrepeated []*receiver
		before := waited
		waited = map[*receiver]int64{}
		for _, r := range a.current.Load().receivers {
			if r.waiting.Load() == 0 {
				if served = append(served, r); r.unrepeated.Load() > 0 {
					unrepeated = append(unrepeated, r)
				}
				continue
			}
			waited[r] = r.sent.Load()
			if sent, was := before[r]; was && sent == waited[r] {
				stuck = append(stuck, r)
			}
		}
		if len(stuck) == 0 {
			stuck, served = unrepeated, slices.DeleteFunc(served, func(r *receiver) bool { return r.repeat > 0 })
		}
		if len(stuck) == 0 {
			compared = false
			continue
		}
		if !compared {
			served = nil
		}
		pause, compared = compareEvery, true
		better := a.betterPlaced(ctx, peers, stuck, served...)
		if len(better) == 0 && len(unrepeated) > 0 && !slices.Equal(stuck, unrepeated) { // the stuck ones may be down for all
			stuck, better = unrepeated, a.betterPlaced(ctx, peers, unrepeated)
		}
		if a.handOverToAny(ctx, better, handOver) {
			return
		}
		if len(better) > 0 {
			a.sendThrough(ctx, peers, better[rand.N(len(better))], stuck)
		}
	}
}

// handOverToAny reports whether one of the peers has taken the lead.
func (a *Alerter) handOverToAny(ctx context.Context, addresses []string, handOver func(context.Context, string) error) bool {
	if last := a.handedOver.Load(); last != nil && clock.Mono()-*last < handOverEvery {
		return false
	}
	for _, address := range addresses {
		slog.Warn("handing over, because this node cannot reach an alert receiver that another can", "to", address)
		if handOver(ctx, address) == nil {
			a.handedOver.Store(new(clock.Mono()))
			return true
		}
	}
	return false
}

// betterPlaced returns the peers that reach one of the stuck receivers that this node does not, and all that it does but the spared.
func (a *Alerter) betterPlaced(ctx context.Context, peers Peers, stuck []*receiver, spared ...*receiver) (better []string) {
	addresses := peers.Addresses()
	if len(addresses) == 0 {
		return nil
	}
	theirs, outages := make([][]string, len(addresses)), a.outages()
	path := PathReach + "?" + outages.Encode()
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { _ = peers.get(ctx, address, path, reachTimeout+time.Second, &theirs[i]) }) // one that is away reaches nothing
	}
	own := a.reachedDuring(ctx, outages)
	asking.Wait()
	needed := slices.DeleteFunc(slices.Clone(own), func(key string) bool {
		return slices.ContainsFunc(spared, func(r *receiver) bool { return r.key == key })
	})
	for i, reached := range theirs {
		gains := slices.ContainsFunc(stuck, func(r *receiver) bool { return slices.Contains(reached, r.key) && !slices.Contains(own, r.key) })
		if gains && !slices.ContainsFunc(needed, func(key string) bool { return !slices.Contains(reached, key) }) {
			better = append(better, addresses[i])
		}
	}
	return better
}
