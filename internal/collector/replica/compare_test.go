package replica

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"dropsight/internal/collector/store/kv"
)

func TestWhoRefetches(t *testing.T) {
	// Each letter is a voter's sum, or - if it gave none. The last voter leads.
	for sums, want := range map[string]string{
		"aaa": "", "aab": "2", "baa": "0", "-ab": "", "a-a": "", "abc": "0", "ab": "0", "a": "",
		"aabbb": "01", "-aaab": "4", "-aabb": "", "cabbc": "1", "aabbc": "0",
	} {
		voters, given, got := strings.Split("01234"[:len(sums)], ""), map[string]uint64{}, ""
		for i, sum := range sums {
			if sum != '-' {
				given[voters[i]] = uint64(sum)
			}
		}
		for _, voter := range voters {
			if mustRefetch(voter, voters[len(voters)-1], voters, given) {
				got += voter
			}
		}
		if got != want {
			t.Errorf("%s: nodes %q refetch, want %q", sums, got, want)
		}
	}
}

func (g *group) loseAKey(tx *kv.Tx) error {
	tx.Delete([]byte(g.ackedSoFar()[0]))
	return nil
}

func TestADifferenceFromBeforeAStartIsMendedQuietly(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	odd := g.others(g.leader())[0]
	g.stop(odd)
	db, err := kv.Open(filepath.Join(odd.dir, stateFile))
	g.must(err)
	g.must(errors.Join(db.Update(g.loseAKey), db.Close()))
	g.start(g.nodes, odd)
	g.write(1)
	g.converge(g.nodes...)
	g.eventually("no file is left aside", func() bool {
		g.write(1)
		aside, err := filepath.Glob(filepath.Join(odd.dir, stateFile+".*"))
		return err == nil && len(aside) == 0
	})
}

func TestALeaderThatDiffersTakesTheMajoritysCopy(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	odd := g.leader()
	g.eventually("it agrees with the others", func() bool { return odd.node.Load().current.Load().digests.agreed.Load() })
	g.must(odd.node.Load().current.Load().state.Update(g.loseAKey))
	g.write(1)
	g.converge(g.nodes...)
	g.eventually("the leader names the node", func() bool {
		notices := g.leader().node.Load().Damaged()
		return len(notices) == 1 && strings.Contains(notices[0], odd.address)
	})
	g.must(os.Remove(filepath.Join(odd.dir, stateFile+corruptSuffix)))
	g.eventually("the notice goes", func() bool { return len(g.leader().node.Load().Damaged()) == 0 })
}

func TestANodeThatMeetsDamageInAWriteRecovers(t *testing.T) {
	t.Parallel()
	g := running(t, 3)
	n := g.others(g.leader())[0]
	file, err := os.OpenFile(filepath.Join(n.dir, stateFile), os.O_RDWR, 0)
	g.must(err)
	defer file.Close()
	info, err := file.Stat()
	g.must(err)
	for page := int64(2 * 4096); page < info.Size(); page += 4096 {
		_, err := file.WriteAt([]byte{0}, page+10) // its count
		g.must(err)
	}
	g.write(1)
	g.converge(g.nodes...)
	if _, err := os.Stat(filepath.Join(n.dir, stateFile+corruptSuffix)); err != nil {
		t.Error(err)
	}
}
