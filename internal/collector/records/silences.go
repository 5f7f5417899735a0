package records

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

const (
	maxRemark = 16 << 10 // bytes in an acknowledgement or a silence
	// maxSilences bounds those in force for one device or port.
	maxSilences = 32
	maxSilence  = 290 * 365 * 24 * time.Hour // what a Duration holds
)

// ServeAck acknowledges a finding.
func (s *Service) ServeAck(w http.ResponseWriter, r *http.Request) error {
	ack := store.Ack{Finding: r.PathValue("id")}
	if err := httpapi.ReadMessage(w, r, maxRemark, &ack.Acknowledgement); err != nil {
		return err
	}
	if strings.TrimSpace(ack.By) == "" {
		return httpapi.BadRequest(`say who takes the finding on, in "by"`)
	}
	if _, err := s.Finding(r.Context(), ack.Finding); err != nil {
		return err
	}
	ack.At = s.Wall()
	return httpapi.Done(w, s.Change(store.Change{Ack: &ack}))
}

// endedMutes returns the silences that have run out or were lifted, the latest first.
func (s *Service) endedMutes(tx *kv.Tx) ([]api.Mute, error) {
	mutes, err := store.Mutes(tx)
	if err != nil {
		return nil, err
	}
	older, err := store.EndedMutes(tx)
	mutes = append(slices.DeleteFunc(mutes, func(m api.Mute) bool { return !s.Ended(m) }), older...)
	slices.SortStableFunc(mutes, func(a, b api.Mute) int { return b.Until.Compare(a.Until) })
	return mutes, err
}

// ServeMutes lists silences.
func (s *Service) ServeMutes(w http.ResponseWriter, r *http.Request) (err error) {
	p := httpapi.NewParams(r)
	past := httpapi.Choice(p, "ended", "true", "false") == "true"
	if err := p.Err(); err != nil {
		return err
	}
	var mutes []api.Mute
	if past {
		mutes, err = term.Read(r.Context(), s.Term, s.endedMutes)
	} else {
		mutes, err = s.Mutes(r.Context())
	}
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, mutes)
}

// readMute refuses a time that JSON reads and cannot write, such as one with an offset of 24 hours.
func readMute(w http.ResponseWriter, r *http.Request) (mute api.Mute, err error) {
	if err := httpapi.ReadExactlyUpTo(w, r, maxRemark, &mute); err != nil {
		return mute, err
	}
	if _, err := json.Marshal(mute); err != nil {
		return mute, httpapi.Malformed(err)
	}
	return mute, nil
}

// ServeMute adds a silence, or lifts those of a target.
func (s *Service) ServeMute(w http.ResponseWriter, r *http.Request) error {
	mute, err := readMute(w, r)
	if err != nil {
		return err
	}
	if mute.Device == "" {
		return httpapi.BadRequest(`name the device, in "device"`)
	}
	if mute.Seconds < 0 || mute.Seconds > maxSilence.Seconds() {
		return httpapi.BadRequest(`"seconds" must be from 0 to %.0f`, maxSilence.Seconds())
	}
	if mute.Until.IsZero() && mute.Seconds == 0 {
		return httpapi.BadRequest(`say when the silence ends, in "until"; a time in the past lifts it`)
	}
	inForce, err := s.Mutes(r.Context())
	if err != nil {
		return err
	}
	inForce = slices.DeleteFunc(inForce, func(m api.Mute) bool { return !strings.EqualFold(m.Target(), mute.Target()) })
	mute.Since, mute.Lifted = s.Wall(), nil
	if mute.Seconds > 0 {
		mute.Until, mute.Seconds = mute.Since.Add(time.Duration(mute.Seconds*float64(time.Second))), 0
	}
	switch lift := !mute.Until.After(mute.Since); {
	case lift && len(inForce) > 0: // its device may have left the topology
		mute.Device, mute.Port = inForce[0].Device, inForce[0].Port
	case len(inForce) >= maxSilences:
		return httpapi.Refuse(http.StatusConflict, "%s has %d silences in force, which is the limit: lift them first", mute.Target(), maxSilences)
	default:
		t, err := s.Topology(r.Context())
		if err != nil {
			return err
		}
		if mute.Device, mute.Port, err = resolve(t, mute.Target()); err != nil {
			return err
		}
	}
	return httpapi.Done(w, s.Change(store.Change{Silence: &mute}))
}

// JoinTarget rewrites a request for a silence before it is passed on, with the port as part of the device.
// A leader that knows no ports then refuses it, where it would have silenced the whole switch.
func JoinTarget(w http.ResponseWriter, r *http.Request) error {
	mute, err := readMute(w, r)
	if err != nil {
		return err
	}
	if mute.Device != "" {
		mute.Device, mute.Port = mute.Target(), ""
	}
	body, err := json.Marshal(mute)
	r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	r.Header.Set("Content-Type", httpapi.ContentJSON)
	return err
}

// resolve spells DEVICE or DEVICE:PORT as the topology does. Either name may itself hold a colon.
func resolve(t *topology.Topology, target string) (device, port string, err error) {
	if err = httpapi.Refuse(http.StatusNotFound, "the topology has no device %.200q", target); t == nil {
		return "", "", err
	}
	if d, ok := t.Named(target); ok {
		return t.Devices[d].Name, "", nil
	}
	for i, c := range target {
		if c != ':' {
			continue
		}
		d, ok := t.Named(target[:i])
		if !ok {
			continue
		}
		for _, link := range t.Devices[d].Out {
			if port := t.Links[link].FromPort; strings.EqualFold(port, target[i+1:]) {
				return t.Devices[d].Name, port, nil
			}
		}
		err = httpapi.Refuse(http.StatusNotFound, "%s has no cabled port %.200q", t.Devices[d].Name, target[i+1:])
	}
	return "", "", err
}
