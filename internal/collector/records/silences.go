package records

import (
	"context"
	"encoding/json"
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

// MutesByPresentName returns the silences in force, under the names that their devices and ports have now.
// One whose target has left is not among them while another has its name.
func (s *Service) MutesByPresentName(ctx context.Context) ([]api.Mute, error) {
	mutes, err := s.Mutes(ctx)
	if err != nil || len(mutes) == 0 {
		return mutes, err
	}
	t, err := s.Topology(ctx)
	for i, m := range mutes {
		mutes[i] = Relabel(t, m)
	}
	return slices.DeleteFunc(mutes, func(m api.Mute) bool { return reassigned(t, m) }), err
}

// reassigned reports whether a silence's names stand for a device or cable that it does not cover.
func reassigned(t *topology.Topology, m api.Mute) bool {
	namesake := m
	switch {
	case resolve(t, &namesake) != nil:
		return false
	case len(m.LinkIDs) > 0 && len(namesake.LinkIDs) > 0:
		return !slices.Contains(m.LinkIDs, namesake.LinkIDs[0])
	}
	return m.DeviceID != "" && m.DeviceID != namesake.DeviceID
}

// Relabel gives a silence the names that a topology, which may be nil, has for its target.
// One without a cable in it goes by the port that it was made for: an older release saved it, or the port was cabled anew.
func Relabel(t *topology.Topology, m api.Mute) api.Mute {
	if t == nil {
		return m
	}
	m.Device = t.NameOf(m.DeviceID, m.Device)
	d, present := t.DeviceByStable(m.DeviceID)
	if !present || m.Port == "" {
		return m
	}
	var l topology.LinkID
	var cabled bool
	if len(m.LinkIDs) > 0 {
		l, cabled = t.LinkByStable(m.LinkIDs[0])
	}
	var removed []api.StableID // the findings of a cable can outlast it
	if !cabled {
		removed = m.LinkIDs
		l, cabled = t.LinkAtPort(d, m.Port, m.Since)
	}
	if cabled {
		m.Port, m.LinkIDs = t.Links[l].FromPort, append(cableIDs(t, l), removed...)
	}
	return m
}

func cableIDs(t *topology.Topology, l topology.LinkID) []api.StableID {
	return []api.StableID{t.StableLink(l), t.StableLink(t.Links[l].Reverse)}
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
		mutes, err = s.MutesByPresentName(r.Context())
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
	t, err := s.Topology(r.Context())
	if err != nil {
		return err
	}
	unknown := resolve(t, &mute)
	inForce = slices.DeleteFunc(inForce, func(m api.Mute) bool {
		m = Relabel(t, m)
		sameCable := unknown == nil && mute.Port != "" && slices.Contains(m.LinkIDs, mute.LinkIDs[0])
		return !sameCable && !strings.EqualFold(m.Target(), mute.Target())
	})
	mute.Since, mute.Lifted = s.Wall(), nil
	if mute.Seconds > 0 {
		mute.Until, mute.Seconds = mute.Since.Add(time.Duration(mute.Seconds*float64(time.Second))), 0
	}
	switch lift := !mute.Until.After(mute.Since); {
	case lift && len(inForce) > 0: // its device may have left the topology
		return httpapi.Done(w, s.lift(inForce, mute))
	case len(inForce) >= maxSilences:
		return httpapi.Refuse(http.StatusConflict, "%s has %d silences in force, which is the limit: lift them first", mute.Target(), maxSilences)
	case unknown != nil:
		return unknown
	}
	for _, m := range inForce { // the store extends a silence only under the names that it was made for
		if m.By == mute.By && m.Note == mute.Note && m.Until.After(mute.Since) &&
			m.DeviceID == mute.DeviceID && Relabel(t, m).Target() == mute.Target() {
			mute.Device, mute.Port, mute.LinkIDs = m.Device, m.Port, m.LinkIDs
			break
		}
	}
	return httpapi.Done(w, s.Change(store.Change{Silence: &mute}))
}

// lift ends the silences of one target. The store keeps each under the name that the target had when it was made.
func (s *Service) lift(inForce []api.Mute, order api.Mute) error {
	var lifts []api.Mute
	for _, m := range slices.CompactFunc(inForce, func(a, b api.Mute) bool {
		return a.Target() == b.Target() && a.DeviceID == b.DeviceID && slices.Equal(a.LinkIDs, b.LinkIDs)
	}) {
		order.Device, order.Port, order.DeviceID, order.LinkIDs = m.Device, m.Port, m.DeviceID, m.LinkIDs
		lifts = append(lifts, order)
	}
	return s.Change(store.Change{Lifts: lifts})
}

// resolve spells a silence's DEVICE or DEVICE:PORT as the topology does, and adds their ids.
// Either name may itself hold a colon.
func resolve(t *topology.Topology, m *api.Mute) error {
	target := m.Target()
	err := httpapi.Refuse(http.StatusNotFound, "the topology has no device %.200q", target)
	if t == nil {
		return err
	}
	if d, ok := t.Named(target); ok {
		m.Device, m.Port, m.DeviceID, m.LinkIDs = t.Devices[d].Name, "", t.StableDevice(d), nil
		return nil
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
				m.Device, m.Port, m.DeviceID = t.Devices[d].Name, port, t.StableDevice(d)
				m.LinkIDs = cableIDs(t, link)
				return nil
			}
		}
		err = httpapi.Refuse(http.StatusNotFound, "%s has no cabled port %.200q", t.Devices[d].Name, target[i+1:])
	}
	return err
}
