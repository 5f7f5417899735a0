package alert

import (
	"errors"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestAMemberThatWasAwayPagesOnlyForWhatNoOtherHasResolved(t *testing.T) {
	up, away := newRig(t), newRig(t)
	away.memory, away.receiver.key = up.memory, "away"
	away.failover()
	away.expect("")
	up.receiver.cluster = []*receiver{up.receiver, away.receiver}
	away.fail = func(Event) error { return errors.New("down") }
	for _, id := range []string{"over", "back", "open"} {
		up.put(id)
	}
	up.expect("over firing, back firing, open firing")
	away.expect("")
	up.put("over", closed)
	up.put("back", closed)
	up.expect("over resolved, back resolved")
	up.put("back", backAndOver)
	up.put("unheard", closed)
	away.expect("")
	away.failover()
	away.fail = func(Event) error { return nil }
	away.expect("back firing, over resolved, open firing, unheard firing, back resolved, unheard resolved")
}

func TestAMemberThatWasAwayDoesNotPageForAReturnThatIsOver(t *testing.T) {
	up, away := newRig(t), newRig(t)
	away.memory, away.receiver.key = up.memory, "away"
	away.failover()
	away.expect("")
	up.receiver.cluster = []*receiver{up.receiver, away.receiver}
	up.put("a")
	up.expect("a firing")
	away.expect("a firing")
	away.fail = func(Event) error { return errors.New("down") }
	up.put("a", closed)
	up.expect("a resolved")
	away.expect("")
	up.put("a", backAndOver)
	up.expect("a firing, a resolved")
	away.expect("")
	away.fail = func(Event) error { return nil }
	away.expect("a resolved")
}

func TestMembersGiveAReturnTheSameLabelsWheneverTheyReadIt(t *testing.T) {
	prompt, late := newRig(t), newRig(t)
	late.memory, late.receiver.key = prompt.memory, "late"
	late.failover()
	late.expect("")
	prompt.put("a", taken, closed)
	var labels []string
	for _, r := range []*rig{prompt, late} {
		r.expect("")
		r.fail = func(e Event) error { labels = append(labels, e.Labels["recurrence"]); return nil }
	}
	prompt.put("a", reopened)
	prompt.expect("a firing")
	prompt.put("a", grown)
	if late.expect("a firing"); labels[0] == "" || labels[0] != labels[1] {
		t.Errorf("recurrences %q", labels)
	}
}

func TestAMemberThatWasAwayLabelsAFlappingFaultAsTheOtherDoes(t *testing.T) {
	atSite(t, func(s *site) {
		s.flags("am1", "am2")
		s.setDown("am2")
		for _, change := range []func(*api.Finding){grown, taken, closed, reopened, closed, reopened} {
			s.put("a", change, func(f *api.Finding) { f.LastSeen = time.Now() })
			time.Sleep(5 * time.Second)
		}
		s.flags("am1", "am2")
		s.setDown()
		s.expect(time.Minute, "am2", "a firing 4, a repeated 4, a resolved")
		s.expect(0, "am1", "a acknowledged, a firing, a firing 4, a repeated 4, a resolved")

		s.put("a", taken)
		time.Sleep(time.Second)
		s.put("a", reopened)
		s.expect(time.Second, "am1", "a acknowledged 4, a firing 6")
		s.expect(0, "am2", "a acknowledged 4, a firing 6")
	})
}
