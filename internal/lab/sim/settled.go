package sim

import (
	"dropsight/internal/agent/settled"
	"dropsight/internal/api"
)

// Settle takes the links whose losses get no follow-ups. All agents share one copy of each version.
func (s *source) Settle(told *api.Settled, roster *api.Roster) *settled.Links {
	if told == s.told || told.Version != api.NoneSettled && told.Roster != roster.Version {
		return s.settled
	}
	links, known := s.shard.settledLinks.Load(told.Version)
	if !known {
		links, _ = s.shard.settledLinks.LoadOrStore(told.Version, settled.New(told, roster))
	}
	s.told, s.settled = told, links.(*settled.Links)
	return s.settled
}

// invites reports whether a train's receiver asks for a follow-up. Beside settled links, a real receiver gets back
// the invitations that are declined, so this one is asked only once the sender has a follow-up to give.
func (a *agent) invites(t *train) bool {
	return a.settled != nil || t.dst.invitations.Allow(a.shard.now)
}

// isNews reports whether a traced train crossed no settled link, and its receiver then has an invitation left.
func (a *agent) isNews(t *train) bool {
	return a.settled == nil || !a.settled.Crossed(t.tuple(), t.path) && t.dst.invitations.Allow(a.shard.now)
}
