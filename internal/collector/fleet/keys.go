package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/httpapi"
)

// keyLinger is how long the old key is still accepted after the last agent has stopped signing with it.
const keyLinger = 5 * time.Second

// exposedNote changes with each revocation, since whoever is revoked knows the key.
const exposedNote = "collector/key-exposed"

// keyring is the probe keys. A rotation moves on only when every agent that may be probing has reached the
// present phase, so no agent ever gets a probe that is signed with a key that it lacks.
type keyring struct {
	Keys   []api.ProbeKey `json:"keys"` // the first signs
	Phase  api.KeyPhase   `json:"phase"`
	Forced bool           `json:"forced,omitempty"` // silent agents are not waited for
	Again  bool           `json:"again,omitempty"`  // another rotation follows this one

	Exposed string         `json:"exposed,omitempty"` // the exposedNote that the last rotation answers
	Without []api.StableID `json:"without,omitempty"` // the hosts that were shut out then, in order
}

func newKeyring() keyring { return keyring{Keys: []api.ProbeKey{newKey()}, Phase: api.KeySteady} }

func newKey() (key api.ProbeKey) {
	rand.Read(key[:])
	return key
}

// tag ends the version of every assignment with these keys.
func (k keyring) tag() string { return digest(fmt.Append(nil, k.Keys))[:8] }

// rotate ends in a key that nobody has yet. The key of a rotation that is under way may be known to a host that has since been revoked.
func (k keyring) rotate(force bool) keyring {
	if k.Phase == api.KeySigning { // some agents may still sign with the old key
		k.Again = true
	} else {
		k.Keys, k.Phase = []api.ProbeKey{k.Keys[0], newKey()}, api.KeyAccepting
	}
	k.Forced = k.Forced || force
	return k
}

func (k keyring) next() keyring {
	switch k.Phase {
	case api.KeyAccepting:
		k.Keys, k.Phase = []api.ProbeKey{k.Keys[1], k.Keys[0]}, api.KeySigning
	case api.KeySigning:
		steady := keyring{Keys: k.Keys[:1], Phase: api.KeySteady, Exposed: k.Exposed}
		if k.Again {
			steady.Without = k.Without
			return steady.rotate(k.Forced)
		}
		return steady
	}
	return k
}

// replaceExposed starts a rotation if a revocation has come since the last. That does not wait for revoked hosts.
func (m *Manager) replaceExposed(k keyring, o *orders) keyring {
	notes := m.newNoteReader()
	exposed := string(notes.note(exposedNote))
	if exposed == k.Exposed {
		return k
	}
	m.Refresh() // so that the revoked get no orders from here on
	d, err := m.directoryOf(o, notes)
	if err != nil {
		return k
	}
	next := k.rotate(false)
	next.Exposed, next.Without = exposed, d.ShutOut()
	if notes.err != nil {
		return k
	}
	return next
}

// laggards returns the hosts that the rotation waits for.
func (r *registry) laggards(o *orders, now time.Duration) (names []string) {
	if o.Keys.Phase == api.KeySteady || o.plan == nil {
		return nil
	}
	r.each(o, func(name string, a *agent) {
		state := r.state(o, name, now)
		reached := a != nil && a.holds.keys == o.keyTag && (o.Keys.Phase == api.KeyAccepting || now-a.keysSince > keyLinger)
		_, shutOut := slices.BinarySearch(o.Keys.Without, o.topology.StableNamed(name))
		excused := state == "never-seen" || state == "stopped" || state == "silent" && (o.Keys.Forced || shutOut)
		if !reached && !excused {
			names = append(names, name)
		}
	})
	return names
}

// KeyStatus says how far a rotation of the probe key has got.
func (m *Manager) KeyStatus(ctx context.Context) (api.KeyStatus, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return api.KeyStatus{}, err
	}
	return api.KeyStatus{Phase: o.Keys.Phase, Waiting: m.registry.laggards(o, clock.Mono())}, nil
}

// ServeRotateKey starts a rotation of the probe key.
func (m *Manager) ServeRotateKey(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.NewParams(r)
	force := httpapi.Choice(p, "force", "true", "false") == "true"
	if err := p.Err(); err != nil {
		return err
	}
	return httpapi.Done(w, m.amend(func(s *settings) { s.Keys = s.Keys.rotate(force) }))
}
