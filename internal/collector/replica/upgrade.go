package replica

import (
	"fmt"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// formatCommand starts the command that raises the format of the state file. It is not Config.Apply's.
const formatCommand = "#"

// upgradePoll is how often a leader asks the members what they read, while the data is in an older format than its own.
const upgradePoll = 500 * time.Millisecond

// Formats are the layouts of a state file, and of the commands that change it, which a program reads and writes.
type Formats struct{ Oldest, Newest int }

func (f Formats) check(format int) error {
	if format < f.Oldest || format > f.Newest {
		return fmt.Errorf("the data is in format %d, and this version of dropsight reads formats %d to %d", format, f.Oldest, f.Newest)
	}
	return nil
}

// shared returns the newest format that this program and all that answered read. The oldest programs do not say theirs.
func (f Formats) shared(answers map[string]standing) int {
	format := f.Newest
	for _, a := range answers {
		format = min(format, max(a.Newest, f.Oldest))
	}
	return format
}

// Format returns the format in force, which every member reads. Commands must keep to it.
// It may rise during a term, and never falls.
func (l *Leadership) Format() int { return l.s.applied.get().Format }

// upgrade raises the format as far as every member, voter or not, says that it reads. A silent one holds it back.
func (l *Leadership) upgrade() {
	for l.Format() < l.s.cfg.Formats.Newest {
		if _ = l.exclusively(l.ctx, l.raiseFormat); !clock.Sleep(l.ctx, upgradePoll) {
			return
		}
	}
}

func (l *Leadership) raiseFormat() error {
	s := l.s
	answers, failures := s.askAll(without(s.applied.get().Members.all(), s.cfg.Address), question{})
	format := s.cfg.Formats.shared(answers)
	if len(failures) > 0 || format <= l.Format() {
		return nil
	}
	s.cfg.Log.Info("upgrading the data, as every member reads the new format; older versions cannot", "format", format)
	index, err := l.Commit(l.ctx, kv.Key(formatCommand, uint64(format)))
	if err != nil {
		return err
	}
	return l.WaitApplied(l.ctx, index)
}
