package replica

import (
	"fmt"
	"maps"
	"slices"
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

// refuseOlder fails if a node that answered cannot read a format. This node then stays out of the group, with its data
// unchanged. A node that is down meanwhile stops at the command that raises the format, until it is upgraded too.
func refuseOlder(format int, answers map[string]standing) error {
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		if answers[address].Newest < format {
			return fmt.Errorf("%s runs a version of dropsight before 0.6.0, which cannot run beside this one, "+
				"because it would save other data from the same log. "+
				"Stop or upgrade every such collector, or upgrade all of them to 0.6.0 first", address)
		}
	}
	return nil
}

// Format returns the format in force, which every member reads. Commands must keep to it.
// It may rise during a term, and never falls.
func (l *Leadership) Format() int { return l.s.applied.get().Format }

// Group returns the name of the group, which a restore changes.
func (l *Leadership) Group() string { return l.s.applied.get().Group }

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
	if len(failures) > 0 {
		return nil
	}
	return l.raiseTo(s.cfg.Formats.shared(answers))
}

func (l *Leadership) raiseTo(format int) error {
	if format <= l.Format() {
		return nil
	}
	l.s.cfg.Log.Info("upgrading the data, which older versions then cannot read", "format", format)
	index, err := l.Commit(l.ctx, kv.Key(formatCommand, uint64(format)))
	if err != nil {
		return err
	}
	return l.WaitApplied(l.ctx, index)
}
