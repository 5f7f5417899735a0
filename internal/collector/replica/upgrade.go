package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// formatCommand starts the one command that is not Config.Apply's: it raises the format of the state file.
const formatCommand = "#"

// upgradePatience is how long a leader tries to hand over to a node of an older version, before it leaves that node behind.
const upgradePatience = 5 * time.Second

// Formats are the layouts of a state file that a program can take. It writes only commands of the Newest.
type Formats struct{ Oldest, Newest int }

func (f Formats) check(format int) error {
	if format < f.Oldest || format > f.Newest {
		return fmt.Errorf("the data is in format %d, and this version of dropsight reads formats %d to %d", format, f.Oldest, f.Newest)
	}
	return nil
}

// upgrade returns once the group's data is in the newest format, or the term has ended.
//
// New nodes can apply old commands, but not the reverse. So while a voter runs an older version, it is given the lead.
// That lets nodes be upgraded one by one in any order, with the same state on all.
func (l *Leadership) upgrade() error {
	s, newest := l.s, l.s.cfg.Formats.Newest
	if s.applied.get().Format == newest {
		return nil
	}
	// The pause lets a predecessor that is stopping finish.
	for began := time.Now(); clock.Sleep(l.ctx, askPause); {
		older := s.olderVoters()
		if len(older) == 0 || time.Since(began) > upgradePatience {
			s.cfg.Log.Info("upgrading the data; older versions can no longer read it", "format", newest, "left_behind", older)
			index, err := l.Commit(l.ctx, kv.Key(formatCommand, uint64(newest)))
			if err != nil {
				continue
			}
			return l.WaitApplied(l.ctx, index)
		}
		s.post(func() { s.raft.TransferLeader(idOf(older[0])) })
	}
	return context.Cause(l.ctx)
}

// olderVoters returns the voters that answer and lack the newest format.
func (s *session) olderVoters() (older []string) {
	c := &census{answers: map[string]standing{}, failures: map[string]error{}}
	s.askAll(c, without(s.applied.get().Members.Voters, s.cfg.Address), question{})
	for address, a := range c.answers {
		if a.Newest < s.cfg.Formats.Newest {
			older = append(older, address)
		}
	}
	slices.Sort(older)
	return older
}
