package uplink

import (
	"cmp"

	"dropsight/internal/api"
)

var noneSettled = api.Settled{Version: api.NoneSettled}

// Settled returns the links whose loss the leader has said to be no news. Callers must not change them.
func (u *Uplink) Settled() *api.Settled { return cmp.Or(u.settled.Load(), &noneSettled) }
