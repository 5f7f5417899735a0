package collector

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

const (
	maxRemark = 16 << 10 // bytes in an acknowledgement or a silence
	// maxSilences bounds those in force for one device or port.
	maxSilences = 32
)

func (l *Leader) serveAck(w http.ResponseWriter, r *http.Request) error {
	ack := store.Ack{Finding: r.PathValue("id")}
	if err := readMessage(w, r, maxRemark, &ack.Acknowledgement); err != nil {
		return err
	}
	if strings.TrimSpace(ack.By) == "" {
		return badRequest(`say who takes the finding on, in "by"`)
	}
	if _, err := l.Finding(r.Context(), ack.Finding); err != nil {
		return err
	}
	ack.At = clock.Wall().UTC()
	return done(w, l.change(store.Change{Ack: &ack}))
}

// Mutes returns the silences in force.
func (l *Leader) Mutes(ctx context.Context) ([]api.Mute, error) {
	mutes, err := read(ctx, l, store.Mutes)
	return slices.DeleteFunc(mutes, ended), err
}

func ended(m api.Mute) bool { return !m.Until.After(clock.Wall()) }

// endedMutes returns the silences that have run out or were lifted, the latest first.
func endedMutes(tx *kv.Tx) ([]api.Mute, error) {
	mutes, err := store.Mutes(tx)
	if err != nil {
		return nil, err
	}
	older, err := store.EndedMutes(tx)
	mutes = append(slices.DeleteFunc(mutes, func(m api.Mute) bool { return !ended(m) }), older...)
	slices.SortStableFunc(mutes, func(a, b api.Mute) int { return b.Until.Compare(a.Until) })
	return mutes, err
}

func (l *Leader) serveMutes(w http.ResponseWriter, r *http.Request) (err error) {
	p := newParams(r)
	past := choice(p, "ended", "true", "false") == "true"
	if err := p.err(); err != nil {
		return err
	}
	var mutes []api.Mute
	if past {
		mutes, err = read(r.Context(), l, endedMutes)
	} else {
		mutes, err = l.Mutes(r.Context())
	}
	if err != nil {
		return err
	}
	return writeJSON(w, mutes)
}

func (l *Leader) serveMute(w http.ResponseWriter, r *http.Request) error {
	var mute api.Mute
	if err := readMessage(w, r, maxRemark, &mute); err != nil {
		return err
	}
	if mute.Device == "" {
		return badRequest(`name the device, in "device"`)
	}
	if mute.Until.IsZero() {
		return badRequest(`say when the silence ends, in "until"; a time in the past lifts it`)
	}
	inForce, err := l.Mutes(r.Context())
	if err != nil {
		return err
	}
	inForce = slices.DeleteFunc(inForce, func(m api.Mute) bool { return !strings.EqualFold(m.Target(), mute.Target()) })
	mute.Since, mute.Lifted = clock.Wall().UTC(), nil
	switch lift := !mute.Until.After(mute.Since); {
	case lift && len(inForce) > 0: // its device may have left the topology
		mute.Device, mute.Port = inForce[0].Device, inForce[0].Port
	case len(inForce) >= maxSilences:
		return refuse(http.StatusConflict, "%s has %d silences in force, which is the limit: lift them first", mute.Target(), maxSilences)
	default:
		o, err := l.currentOrders(r.Context())
		if err != nil {
			return err
		}
		if mute.Device, mute.Port, err = o.resolve(mute.Target()); err != nil {
			return err
		}
	}
	return done(w, l.change(store.Change{Silence: &mute}))
}

// resolve spells DEVICE or DEVICE:PORT as the topology does. Either name may itself hold a colon.
func (o *orders) resolve(target string) (device, port string, err error) {
	if d, ok := o.named(target); ok {
		return o.nameOf(d), "", nil
	}
	err = refuse(http.StatusNotFound, "the topology has no device %.200q", target)
	for i, c := range target {
		if c != ':' {
			continue
		}
		d, ok := o.named(target[:i])
		if !ok {
			continue
		}
		for _, link := range o.topology.Devices[d].Out {
			if port := o.topology.Links[link].FromPort; strings.EqualFold(port, target[i+1:]) {
				return o.nameOf(d), port, nil
			}
		}
		err = refuse(http.StatusNotFound, "%s has no cabled port %.200q", o.nameOf(d), target[i+1:])
	}
	return "", "", err
}
