package identity

import (
	"encoding/binary"
	"fmt"
	"strings"

	"dropsight/internal/api"
)

// A report whose id has been saved is dropped as a repeat, and viewers can read ids. So a run belongs for good to
// the first agent with a secret that held a host with it, and nobody else can use up its ids.

// RunOwner is that agent. It is zero for a run that has none.
type RunOwner struct {
	Secret uint64       `cbor:"-"`
	Name   string       `cbor:"-"`          // of its host at the time
	Host   api.StableID `cbor:"1,keyasint"` // empty if that is not known
}

// Encode returns the two notes of a run. Releases up to 0.5.0 know only the first.
func (o RunOwner) Encode() (owner, host []byte) {
	host, _ = api.Marshal(o) // it always encodes
	return append(binary.BigEndian.AppendUint64(nil, o.Secret), o.Name...), host
}

// ParseRunOwner reads what Encode returned. A name stands for a host only if no other has had it.
func (d *Directory) ParseRunOwner(owner, host []byte) (o RunOwner) {
	if len(owner) < 8 {
		return o
	}
	_ = api.Unmarshal(host, &o) // an older leader saved none
	o.Secret, o.Name = binary.BigEndian.Uint64(owner), string(owner[8:])
	if holders := d.holders(o.Name); o.Host == "" && len(holders) > 0 && !d.ChangedHands(o.Name) {
		o.Host = holders[0].host
	}
	return o
}

// Is reports whether the caller has the owner's secret.
func (o RunOwner) Is(c *Caller) bool { return o.Secret != 0 && o.Secret == c.Secret }

// IsAnothers reports whether the run has an owner, and the caller lacks its secret.
func (o RunOwner) IsAnothers(c *Caller) bool { return o.Secret != 0 && o.Secret != c.Secret }

// CheckRun returns an error unless a report that has passed CheckReport may use or retire ids of a run.
// The secret covers an agent that has moved, and the host one whose secret was lost.
func (d *Directory) CheckRun(c *Caller, r *api.Report, o RunOwner) error {
	if !o.IsAnothers(c) {
		return nil
	}
	holders := d.holders(r.Agent)
	if len(holders) > 0 && holders[0].host == o.Host || len(holders) == 0 && strings.EqualFold(o.Name, r.Agent) {
		return nil
	}
	return fmt.Errorf("its id is from a run of another agent, which was called %s", o.Name)
}
