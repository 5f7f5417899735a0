package alert

import (
	"testing"
	"time"
)

func TestALeaderThatHasGoneBlindPagesOnce(t *testing.T) {
	atSite(t, func(s *site) {
		s.flags("am", "hook")
		s.lag.Store(int64(time.Minute))
		s.expect(blindAfter-time.Second, "hook", "")
		s.lag.Store(0) // A decision ends, and the next takes as long.
		time.Sleep(15 * time.Second)
		s.lag.Store(int64(16 * time.Second))
		s.expect(2*time.Second, "hook", "analysis firing")

		s.lag.Store(0)
		s.flags("am", "hook") // The next leader falls behind too.
		time.Sleep(20 * time.Second)
		s.lag.Store(int64(time.Minute))
		s.expect(siteHold, "hook", "")
		s.lag.Store(0)
		s.expect(settle+time.Second, "hook", "analysis resolved")
		s.expect(0, "am", "analysis firing, analysis repeated, analysis resolved")
	})
}

func TestALagThatSoonPassesPagesNobody(t *testing.T) {
	atSite(t, func(s *site) {
		s.flags("hook")
		for range 10 {
			s.lag.Store(int64(time.Hour))
			time.Sleep(10 * time.Second)
			s.lag.Store(int64(3 * time.Second))
			s.expect(2*settle, "hook", "")
		}
	})
}

func TestBriefLeadersThatAreAllBlindPage(t *testing.T) {
	atSite(t, func(s *site) {
		s.lag.Store(int64(time.Minute))
		for range 2 {
			s.flags("hook")
			s.expect(20*time.Second, "hook", "")
		}
		s.flags("hook")
		s.expect(20*time.Second, "hook", "analysis firing")
	})
}

func TestOnlyANewSpellOfLagPagesWhileResolvedWaits(t *testing.T) {
	for lagFor, want := range map[time.Duration]string{
		0: "analysis resolved", 5 * time.Second: "analysis resolved", 2 * blindAfter: "analysis firing, analysis resolved",
	} {
		atSite(t, func(s *site) {
			lag := func(lasts time.Duration) {
				s.lag.Store(int64(time.Minute))
				time.Sleep(lasts)
				s.lag.Store(0)
				time.Sleep(3 * settle)
			}
			s.flags("hook")
			time.AfterFunc(2*blindAfter, func() { s.setDown("hook") })
			lag(2 * blindAfter)
			s.expect(0, "hook", "analysis firing")
			lag(lagFor)
			s.flags("hook")
			s.setDown()
			s.expect(2*settle, "hook", want)
		})
	}
}

func TestALeaderThatKeepsUpPagesWhileItIsSwamped(t *testing.T) {
	atSite(t, func(s *site) {
		s.flags("hook")
		s.swamped.Store(true)
		s.expect(blindAfter-time.Second, "hook", "")
		s.expect(2*time.Second, "hook", "analysis firing")
		s.expect(2*settle, "hook", "")
		s.swamped.Store(false)
		s.expect(settle+siteHold, "hook", "analysis resolved")
	})
}
