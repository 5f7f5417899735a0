package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// keptSilences is how many silences are remembered after their end.
const keptSilences = 1000

func muteKey(device string) []byte { return kv.Key(muteTable, hash(strings.ToLower(device))) }

// Mutes returns the silences by target, some that have run out included.
func Mutes(tx *kv.Tx) ([]api.Mute, error) {
	_, mutes, err := readMutes(tx, kv.Key(muteTable))
	for i, m := range mutes {
		mutes[i].DeviceID = mutedDevice(m)
	}
	slices.SortStableFunc(mutes, func(a, b api.Mute) int {
		return cmp.Or(strings.Compare(a.Device, b.Device), strings.Compare(a.Port, b.Port))
	})
	return mutes, err
}

// mutedDevice returns the id of a silence's device. One that was saved before format 6 has only a name.
func mutedDevice(m api.Mute) api.StableID { return cmp.Or(m.DeviceID, api.FirstID(m.Device)) }

// EndedMutes returns the latest silences that Mutes no longer lists.
func EndedMutes(tx *kv.Tx) ([]api.Mute, error) {
	_, mutes, err := readMutes(tx, kv.Key(endedTable))
	return mutes, err
}

func readMutes(tx *kv.Tx, prefix []byte) (keys [][]byte, mutes []api.Mute, err error) {
	mutes = []api.Mute{}
	for key, data := range tx.Ascend(prefix, prefix) {
		var mute api.Mute
		if err := json.Unmarshal(data, &mute); err != nil {
			return nil, nil, err
		}
		keys, mutes = append(keys, bytes.Clone(key)), append(mutes, mute)
	}
	return keys, mutes, nil
}

// silence adds a silence beside those of its target. One with the same name and note is extended instead.
// If next has ended by its Since, it lifts them all.
func (w *writer) silence(next api.Mute, format int) error {
	keys, mutes, err := readMutes(w.Tx, muteKey(next.Device))
	if err != nil {
		return err
	}
	now := next.Since
	lift := !next.Until.After(now)
	for i, m := range mutes {
		inForce := mutedDevice(m) == mutedDevice(next) && strings.EqualFold(m.Port, next.Port) && m.Until.After(now)
		if format >= Format7 { // the port's name may have gone to another cable
			inForce = inForce && slices.Equal(m.LinkIDs, next.LinkIDs)
		}
		switch {
		case inForce && lift:
			m.Until, m.Lifted = now, &api.Acknowledgement{By: next.By, Note: next.Note, At: now}
		case inForce && m.By == next.By && m.Note == next.Note:
			if next.Until.After(m.Until) {
				m.Until = next.Until
			}
			return w.putJSON(keys[i], m)
		}
		if !m.Until.After(now) {
			w.Delete(keys[i])
			w.Delete(kv.Key(endedTable, w.SilencesEnded-min(w.SilencesEnded, keptSilences-1)))
			w.SilencesEnded++
			if err := w.putJSON(kv.Key(endedTable, w.SilencesEnded), m); err != nil {
				return err
			}
		}
	}
	if lift {
		return nil
	}
	w.Silences++
	return w.putJSON(kv.Key(string(muteKey(next.Device)), w.Silences), next)
}

func (w *writer) putJSON(key []byte, v any) error {
	data, err := json.Marshal(v)
	w.Put(key, data)
	return err
}
