package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/version"
)

// A file can pass its checksums and still be wrong, as when a bit flips in a value on its way there.
// So nodes compare digests of their states, and one that differs fetches the others' copy. See journal/flipped-bits.md.
const (
	pathCompare   = PathPrefix + "compare"
	comparePeriod = time.Second
	keptDigests   = 1 << 14 // many periods' entries

	replacedSuffix = ".replaced" // of a state file that is kept until its successor agrees with the others
)

var errDiffers = errors.New("its data differs from the other nodes'")

// digest sums up the state, apart from its meta, as an entry left it.
type digest struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// comparison is a node's reply to an index.
type comparison struct {
	Digest  digest   `json:"digest"`  // zero if it has none for that index
	Version string   `json:"version"` // others may save the same command differently
	Aside   []string `json:"aside"`   // its files that were set aside
}

// digests are a session's latest, and what it last heard of the members. The zero value is ready.
type digests struct {
	agreed atomic.Bool // with a majority, at some time

	mu    sync.Mutex
	ring  [keptDigests]digest
	heard map[string]comparison
}

func (d *digests) note(index uint64, tx *kv.Tx) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ring[index%keptDigests] = digest{index, tx.Sum()}
}

func (s *session) comparison(index uint64) (c comparison) {
	c.Version = version.String()
	for _, name := range []string{stateFile + corruptSuffix, logFile + corruptSuffix} {
		if s.disk.has(name) {
			c.Aside = append(c.Aside, s.disk.path(name))
		}
	}
	s.digests.mu.Lock()
	defer s.digests.mu.Unlock()
	if d := s.digests.ring[index%keptDigests]; d.Index == index && index <= s.applied.get().Applied.Index {
		c.Digest = d
	}
	return c
}

func (s *session) serveCompare(w http.ResponseWriter, r *http.Request) error {
	var index [8]byte
	if _, err := io.ReadFull(r.Body, index[:]); err != nil {
		return err
	}
	body, err := api.Marshal(s.comparison(kv.Number(index[:])))
	if err == nil {
		_, _ = w.Write(body)
	}
	return err
}

// compare asks about the entry that was the latest a period ago, which the others have had time to apply.
func (s *session) compare() {
	for index := uint64(0); clock.Sleep(s.ctx, comparePeriod); index = s.applied.get().Applied.Index {
		members := s.applied.get().Members
		all := s.gatherComparisons(members.all(), index)
		s.digests.mu.Lock()
		s.digests.heard = all
		s.digests.mu.Unlock()

		sums := map[string]uint64{}
		for address, c := range all {
			if c.Digest.Index > 0 && c.Version == version.String() {
				sums[address] = c.Digest.Sum
			}
		}
		if agrees(s.cfg.Address, members.Voters, sums) && !s.digests.agreed.Swap(true) {
			_ = os.Remove(s.disk.path(stateFile + replacedSuffix)) // there is seldom one
		}
		if leader := s.leader.Load(); leader != nil && mustRefetch(s.cfg.Address, *leader, members.Voters, sums) {
			s.refetch()
		}
	}
}

// refetch sets the state file aside. One that has never agreed is no sign of damage: versions that ran side by side may have saved a finding differently.
func (s *session) refetch() {
	path, suffix, level := s.disk.path(stateFile), replacedSuffix, slog.LevelInfo
	if s.digests.agreed.Load() {
		suffix, level = corruptSuffix, slog.LevelError
	}
	s.cfg.Log.Log(s.ctx, level, "setting a file aside; the other nodes will supply what it held", "because", errDiffers, "as", path+suffix)
	s.fail(reopen{func() error { return errors.Join(errDiffers, kv.Rename(path, path+suffix)) }})
}

func (s *session) gatherComparisons(members []string, index uint64) map[string]comparison {
	ctx, cancel := context.WithTimeout(s.ctx, 2*comparePeriod)
	defer cancel()
	all := map[string]comparison{s.cfg.Address: s.comparison(index)}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range without(members, s.cfg.Address) {
		asking.Go(func() {
			var c comparison
			if body, err := s.request(ctx, s.calling, address, pathCompare, bytes.NewReader(kv.Key("", index))); err == nil && api.Unmarshal(body, &c) == nil {
				mu.Lock()
				defer mu.Unlock()
				all[address] = c
			}
		})
	}
	asking.Wait()
	return all
}

// agrees reports whether a majority of the voters has a node's sum.
func agrees(node string, voters []string, sums map[string]uint64) bool {
	own, known := sums[node]
	alike := 0
	for _, voter := range voters {
		if sum, ok := sums[voter]; ok && sum == own {
			alike++
		}
	}
	return known && alike > len(voters)/2
}

// mustRefetch reports whether a node's sum differs from that of a majority of the voters.
// If all gave one and no majority agrees, the leader's counts, and the others give theirs up one at a time.
func mustRefetch(self, leader string, voters []string, sums map[string]uint64) bool {
	own, known := sums[self]
	if !known {
		return false
	}
	var odd []string
	for _, voter := range voters {
		switch sum, ok := sums[voter]; {
		case agrees(voter, voters, sums):
			return own != sum
		case !ok:
			leader = ""
		case sum != sums[leader]:
			odd = append(odd, voter)
		}
	}
	return slices.Contains(voters, leader) && slices.Min(odd) == self
}

// Damaged describes the files that members have set aside, and that nobody has removed yet.
func (n *Node) Damaged() (notices []string) {
	s := n.current.Load()
	if s == nil {
		return nil
	}
	s.digests.mu.Lock()
	defer s.digests.mu.Unlock()
	for _, address := range slices.Sorted(maps.Keys(s.digests.heard)) {
		for _, path := range s.digests.heard[address].Aside {
			notices = append(notices, fmt.Sprintf("the collector %s found a file damaged: check its disk and memory, and remove %s", address, path))
		}
	}
	return notices
}
