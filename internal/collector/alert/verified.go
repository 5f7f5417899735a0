package alert

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// maxVerifications is how many findings' tests are remembered. A forgotten one is told again, under the same key,
// only if its finding changes within staleFault of the test.
const maxVerifications = 256

// verification follows the latest test of a finding's links, which often comes after its alert has resolved.
type verification struct {
	Finding string `cbor:"1,keyasint"`
	At      int64  `cbor:"2,keyasint"` // Unix nanoseconds
	Told    bool   `cbor:"3,keyasint,omitempty"`
	View    *view  `cbor:"4,keyasint,omitempty"` // from the first try until Told, since a repeat must mean the same

	finding *api.Finding // unless Told
}

func lastVerified(f *api.Finding) time.Time { return f.Verified[len(f.Verified)-1].At }

// testedLongAgo needs two readings to agree, since a test is dated by the wall clock of whoever led then.
func testedLongAgo(f *api.Finding, now, wall time.Time) bool {
	at := f.Until.Time().Add(max(0, lastVerified(f).Sub(f.LastSeen)))
	return now.Sub(at) > staleFault && wall.Sub(lastVerified(f)) > staleFault
}

// admitVerified takes in a finding that has changed.
func (l *ledger) admitVerified(f *api.Finding, now, wall time.Time) {
	if len(f.Verified) == 0 || f.Kind == api.Harm || testedLongAgo(f, now, wall) {
		return
	}
	latest := &verification{Finding: f.ID, At: lastVerified(f).UnixNano(), finding: f}
	if i := slices.IndexFunc(l.Verified, func(v *verification) bool { return v.Finding == f.ID }); i >= 0 {
		if l.Verified[i].At == latest.At {
			return
		}
		l.Verified = slices.Delete(l.Verified, i, i+1)
	}
	l.Verified, l.dirty = append(l.Verified, latest), true
	if len(l.Verified) > maxVerifications {
		oldest := max(0, slices.IndexFunc(l.Verified, func(v *verification) bool { return v.Told }))
		l.Verified = slices.Delete(l.Verified, oldest, oldest+1)
	}
}

func (l *ledger) toldVerified(f *api.Finding) {
	for _, v := range l.Verified {
		if v.Finding == f.ID && v.At == lastVerified(f).UnixNano() {
			v.Told, v.View, v.finding = true, nil, nil
		}
	}
}
