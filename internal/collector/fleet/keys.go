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

	Exposed string `json:"exposed,omitempty"` // the exposedNote that the last rotation answers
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
			return steady.rotate(k.Forced)
		}
		return steady
	}
	return k
}

// replaceExposed starts a rotation if a revocation has come since the last.
func (m *Manager) replaceExposed(k keyring) keyring {
	notes := m.newNoteReader()
	exposed := string(notes.note(exposedNote))
	if exposed == k.Exposed || notes.err != nil {
		return k
	}
	m.Refresh() // so that the revoked get no orders from here on
	next := k.rotate(false)
	next.Exposed = exposed
	return next
}

// laggards returns the hosts that the rotation waits for. It goes by the revocations that are in force now.
func (m *Manager) laggards(o *orders, now time.Duration) (names []string) {
	if o.Keys.Phase == api.KeySteady || o.plan == nil {
		return nil
	}
	silent := map[string]bool{}
	m.registry.each(o, func(name string, a *agent) {
		state := m.registry.state(o, name, now)
		hasKeys := a != nil && a.holds.keys == o.keyTag
		reached := hasKeys && (o.Keys.Phase == api.KeyAccepting || now-a.keysSince > keyLinger)
		excused := state == "never-seen" || state == "stopped" || state == "silent" && o.Keys.Forced
		if !reached && !excused {
			names, silent[name] = append(names, name), state == "silent"
		}
	})
	notes := m.newNoteReader()
	d, err := m.directoryOf(o, notes)
	if err != nil {
		return names
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return silent[name] && d.ShutsOut(o.topology.StableNamed(name)) && notes.err == nil
	})
}

// KeyStatus says how far a rotation of the probe key has got.
func (m *Manager) KeyStatus(ctx context.Context) (api.KeyStatus, error) {
	o, err := m.confirmedOrders(ctx)
	if err != nil {
		return api.KeyStatus{}, err
	}
	return api.KeyStatus{Phase: o.Keys.Phase, Waiting: m.laggards(o, clock.Mono())}, nil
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
