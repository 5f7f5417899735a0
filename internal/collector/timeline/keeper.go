package timeline

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/replica"
)

// Path is where other nodes ask for a Reading.
const Path = "/v1/time"

const (
	followPeriod = 250 * time.Millisecond
	sampleout    = 2 * time.Second
	// A new leader whose reading is older than staleReading asks the other nodes for theirs, for up to pollTimeout.
	staleReading = 10 * time.Second
	pollTimeout  = 300 * time.Millisecond
	// If they can only guess, it waits up to this long for agents. Each calls at least every 2.5 s.
	witnessWait = 3 * time.Second
	// A leader compares the nodes' wall clocks this often.
	wallPeriod = time.Second
)

// Keeper keeps a node's Timeline in step with the other nodes'.
type Keeper struct {
	Timeline *Timeline
	Node     *replica.Node
	Address  string
	Leading  func() bool // Lead has been called for the present term
	Compared func(Skews) // is told of each comparison of wall clocks
	Log      *slog.Logger
}

type timeReply struct {
	Reading
	Leading bool      `json:"leading"`
	Wall    time.Time `json:"wall"`
}

// ServeHTTP gives the node's reading.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	leading := k.Leading()
	_ = httpapi.WriteJSON(w, timeReply{k.Timeline.Read(), leading, clock.Wall().UTC()}) // fails only for a wall clock beyond the year 9999
}

// Run follows the leader's timeline, and keeps it on disk.
func (k *Keeper) Run(ctx context.Context) {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	comparing.Go(func() {
		for clock.Sleep(ctx, wallPeriod) {
			if k.Leading() {
				k.Compared(k.Timeline.SetWall(k.Address, k.poll(ctx, wallPeriod)))
			}
		}
	})
	for wait := time.Duration(0); clock.Sleep(ctx, wait); {
		wait = followPeriod / 10
		if k.Leading() {
			k.Timeline.Tie()
			wait = followPeriod
		} else if leader, err := k.Node.Leader(); err == nil && leader != k.Address {
			sampling, cancel := context.WithTimeout(ctx, sampleout)
			s, leading, err := k.sample(sampling, leader)
			if cancel(); err == nil && leading && k.follow(s, leader) {
				wait = followPeriod
			}
		}
		if err := k.Timeline.Save(); err != nil {
			k.Log.Debug("could not save the timeline", "error", err)
			wait = followPeriod
		}
	}
}

// follow drops a sample that was overtaken by an election.
func (k *Keeper) follow(s Sample, from string) bool {
	leader, _ := k.Node.Leader()
	if leader == from {
		k.Timeline.Follow(s)
	}
	return leader == from
}

// Lead fixes the timeline for a term. floor is the latest moment on record, or 0 in a new group, and the skews are the latest on record.
func (k *Keeper) Lead(ctx context.Context, floor api.Instant, skew time.Duration, own Skews) {
	k.Timeline.checkCallers()
	var samples []Sample
	if r := k.Timeline.Read(); r.Now.Sub(r.Tied) > staleReading {
		samples = k.poll(ctx, pollTimeout)
	}
	inherit := func() {
		k.Timeline.InheritOwn(k.Address, samples, skew, own)
		k.Timeline.Inherit(samples, skew)
	}
	inherit()
	for until := clock.Mono() + witnessWait; floor > 0 && k.Timeline.Disputed(samples) && clock.Mono() < until; {
		if !clock.Sleep(ctx, followPeriod) {
			return
		}
		if len(samples) < len(k.Node.Members())-1 { // the guess that was slow to come may be the right one
			if again := k.poll(ctx, pollTimeout); len(again) > len(samples) {
				samples = again
				inherit()
			}
		}
	}
	if len(k.Node.Members()) == 1 {
		k.Timeline.PreferWall(floor)
	}
	if k.Timeline.Lead(samples, floor); len(samples) > 0 {
		k.Timeline.SetWall(k.Address, samples)
	}
}

// poll samples the other nodes that answer in time.
func (k *Keeper) poll(ctx context.Context, timeout time.Duration) (samples []Sample) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, address := range k.Node.Members() {
		if address == k.Address {
			continue
		}
		asking.Go(func() {
			if s, _, err := k.sample(ctx, address); err == nil {
				mu.Lock()
				defer mu.Unlock()
				samples = append(samples, s)
			}
		})
	}
	asking.Wait()
	return samples
}

func (k *Keeper) sample(ctx context.Context, address string) (s Sample, leading bool, err error) {
	var sent atomic.Int64
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(int64(clock.Mono())) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+Path, nil)
	if err != nil {
		return s, false, err
	}
	resp, err := k.Node.Transport().RoundTrip(req)
	if err != nil {
		return s, false, err
	}
	received := clock.Mono()
	defer resp.Body.Close()
	reply := timeReply{Reading: Reading{Skew: unsaid}}
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil || resp.StatusCode != http.StatusOK {
		return s, false, fmt.Errorf("%s gave no time", address)
	}
	if reply.Skew == unsaid {
		reply.Skew = clock.Wall().Sub(time.UnixMicro(int64(reply.Now)))
	}
	return Sample{reply.Reading, time.Duration(sent.Load()), received, reply.Wall, address}, reply.Leading, nil
}
