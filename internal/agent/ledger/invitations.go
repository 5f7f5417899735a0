package ledger

import (
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/api"
)

const (
	// Follow-ups add at most invitedShare to what a host receives, or a fault on its own link would flood it.
	// On a noisy fabric the background must not use that up, or such a fault would get none.
	invitedShare = 0.65
	// A receiver may always invite leastInvited a second, and invitedBurst's worth at once.
	leastInvited, invitedBurst = 6, 4 * time.Second
)

// Invitations bound the follow-ups that a receiver asks for.
type Invitations struct {
	limit *rate.Limiter
	// AmidSettled says that senders decline most invitations, which are for the losses of settled links.
	// The receiver cannot know which beforehand, so it gets those back.
	AmidSettled bool
}

// NewInvitations returns those of a receiver that has no assignment yet.
func NewInvitations() Invitations {
	return Invitations{limit: rate.NewLimiter(leastInvited, int(leastInvited*invitedBurst.Seconds()))}
}

// Assign sets the bound.
func (i Invitations) Assign(a *api.Assignment, now api.Instant) {
	perSecond := float64(leastInvited)
	if a.FollowUp > 0 {
		perSecond = max(perSecond, invitedShare*a.Inbound/float64(a.FollowUp))
	}
	i.limit.SetLimitAt(now.Time(), rate.Limit(perSecond))
	i.limit.SetBurstAt(now.Time(), int(perSecond*invitedBurst.Seconds()))
}

// Allow reports whether one more may be invited, and if so counts it.
func (i Invitations) Allow(now api.Instant) bool { return i.limit.AllowN(now.Time(), 1) }

// Declined takes a sender's word that it sends no follow-up for an invitation.
func (i Invitations) Declined(now api.Instant) {
	if i.AmidSettled {
		i.limit.AllowN(now.Time(), -1)
	}
}
