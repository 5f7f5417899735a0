package identity

import (
	"encoding/binary"
	"fmt"
	"strings"

	"dropsight/internal/api"
)

// A report whose id has been saved is dropped as a repeat, and viewers can read ids. So a run belongs for good to
// the first agent with a secret that held a name with it, and nobody else can use up its ids.

// RunOwner is that agent's secret, and then the name. It is empty for a run that has none.
type RunOwner []byte

// Owner returns what to save for the claim's run, if that has no owner yet.
func (h Claim) Owner(name string) RunOwner {
	if h.Secret == 0 {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(nil, h.Secret), name...)
}

// Is reports whether the caller has the owner's secret.
func (o RunOwner) Is(c *Caller) bool { return len(o) >= 8 && binary.BigEndian.Uint64(o) == c.Secret }

// Check returns an error unless a report that has passed CheckReport may have its id.
// The secret covers a host that was renamed, and the name one whose secret was lost.
func (o RunOwner) Check(c *Caller, r *api.Report) error {
	if len(o) < 8 || o.Is(c) || strings.EqualFold(string(o[8:]), r.Agent) {
		return nil
	}
	return fmt.Errorf("its id is from a run of %s", o[8:])
}
