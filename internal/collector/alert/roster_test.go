package alert

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/api"
)

// site runs whole alerters in a synctest bubble. Receivers whose names begin with "am" are Alertmanagers.
type site struct {
	*testing.T
	*memory
	stop func()

	lock  sync.Mutex
	down  []string
	heard map[string][]string
}

const siteHold = 5 * time.Minute

func atSite(t *testing.T, test func(s *site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{T: t, memory: newMemory(), stop: func() {}, heard: map[string][]string{}}
		defer func() { s.stop() }()
		test(s)
	})
}

// flags restarts the leader with these receivers.
func (s *site) flags(names ...string) {
	s.stop()
	c := Config{PageURL: "http://127.0.0.1:8460"}
	for _, name := range names {
		if strings.HasPrefix(name, "am") {
			c.Alertmanagers = append(c.Alertmanagers, "http://"+name)
		} else {
			c.Webhooks = append(c.Webhooks, "http://"+name)
		}
	}
	a, err := New(c)
	check(s.T, err)
	for i, r := range a.current.Load().receivers {
		r.tidy, r.send = nil, func(_ context.Context, events []Event) error { return s.receive(names[i], events) }
		if r.cluster != nil {
			r.hold = func() time.Duration { return siteHold }
		}
	}
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx, s.memory) })
	s.stop = func() { cancel(); running.Wait() }
	time.Sleep(time.Second)
}

func (s *site) receive(name string, events []Event) error {
	s.lock.Lock()
	defer s.lock.Unlock()
	if slices.Contains(s.down, name) {
		return errors.New("down")
	}
	for _, e := range events {
		line := strings.TrimSpace(fmt.Sprint(e.Finding.ID, " ", e.Change, " ", e.Labels["recurrence"]))
		if !slices.Contains(s.heard[name], line) {
			s.heard[name] = append(s.heard[name], line)
		}
	}
	return nil
}

func (s *site) setDown(names ...string) {
	s.lock.Lock()
	defer s.lock.Unlock()
	s.down = names
}

// expect waits, and checks what a receiver has heard since the last such check, leaving out what it heard twice.
func (s *site) expect(wait time.Duration, name, want string) {
	s.Helper()
	time.Sleep(wait)
	s.lock.Lock()
	defer s.lock.Unlock()
	slices.Sort(s.heard[name]) // Different findings' events come in any order.
	if got := strings.Join(s.heard[name], ", "); got != want {
		s.Errorf("%s heard %q, want %q", name, got, want)
	}
	delete(s.heard, name)
}

func TestAReturningReceiverHearsNothingThatOthersDealtWith(t *testing.T) {
	for _, names := range [][2]string{{"am1", "am2"}, {"hook1", "hook2"}, {"am1", "hook2"}, {"hook1", "am2"}} {
		stays, leaves := names[0], names[1]
		atSite(t, func(s *site) {
			s.flags(leaves)
			s.put("before")
			s.expect(time.Second, leaves, "before firing")
			s.flags(stays)
			s.put("before", closed)
			s.put("meanwhile", closed)
			time.Sleep(2 * siteHold)
			s.flags(slices.Sorted(slices.Values(names[:]))...)
			s.expect(2*siteHold, leaves, "before resolved")
			s.put("after")
			s.expect(time.Second/2, leaves, "after firing")
		})
	}
}

func TestAReturningReceiverHearsWhatNobodyTook(t *testing.T) {
	for name, want := range map[string]string{
		"am":   "undelivered firing, unsent firing",
		"hook": "undelivered firing, undelivered resolved, unsent firing, unsent resolved",
	} {
		atSite(t, func(s *site) {
			s.flags(name)
			s.setDown(name + "-mistyped")
			s.flags(name + "-mistyped")
			s.put("undelivered", closed)
			time.Sleep(time.Minute)
			s.flags()
			s.put("unsent", closed)
			s.flags(name)
			s.expect(time.Second, name, want)
		})
	}
}

func TestAnAddedMemberHoldsTheAlertsAsTheOthersDo(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		atSite(t, func(s *site) {
			s.flags("am1")
			s.put("back", taken, closed)
			time.Sleep(time.Second)
			s.put("back", reopened)
			s.put("over", closed)
			s.expect(time.Second, "am1", "back firing 2, over firing")
			if upgraded {
				check(t, s.SetNote(rosterKey, []byte{1}))
			}
			s.flags("am0", "am1")
			s.expect(time.Minute, "am0", "back repeated 2")
			s.put("over", reopened)
			s.expect(time.Minute, "am0", "back repeated 2, over repeated")
		})
	}
}

func TestAMemberThatComesBackDuringTheHoldLeavesThePageToTheOther(t *testing.T) {
	for otherDies, want := range map[bool]string{false: "a resolved", true: "a firing, a repeated, a resolved"} {
		atSite(t, func(s *site) {
			s.flags("am1", "am2")
			s.setDown("am2")
			s.put("a", closed)
			s.expect(time.Second, "am1", "a firing")
			s.flags("am1", "am2")
			s.setDown()
			if otherDies { // It may not have paged yet.
				s.setDown("am1")
			}
			s.expect(2*siteHold, "am2", want)
		})
	}
}

func TestMembersResolveTogetherWheneverEachFired(t *testing.T) {
	atSite(t, func(s *site) {
		s.flags("am1", "am2")
		s.setDown("am2")
		s.put("a")
		time.Sleep(siteHold)
		s.setDown()
		s.expect(maxPause, "am2", "a firing")
		s.put("a", closed, func(f *api.Finding) { f.LastSeen = time.Now() })
		s.expect(settle+time.Second, "am1", "a firing, a repeated, a resolved")
		s.expect(0, "am2", "a repeated, a resolved")
	})
}

func TestACorrectedWebhookHearsWhatItMissedThoughAnotherTookIt(t *testing.T) {
	for _, meanwhile := range [][]string{{"typo", "hook"}, {"hook"}, {"second-typo", "hook"}} {
		atSite(t, func(s *site) {
			s.flags("pager", "hook")
			s.setDown("typo", "second-typo")
			s.flags("typo", "hook")
			s.put("a", closed)
			s.expect(time.Minute, "hook", "a firing, a resolved")
			s.flags(meanwhile...)
			s.flags("pager", "hook")
			s.expect(time.Second, "pager", "a firing, a resolved")

			s.flags("typo", "hook") // A node that has not been restarted yet leads for a while.
			s.flags("pager", "hook")
			s.expect(time.Minute, "pager", "")
			s.expect(0, "hook", "")
		})
	}
}
