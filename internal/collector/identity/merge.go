package identity

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"dropsight/internal/api"
)

// Change dates an operator's last decision about a subject, which is a machine or a file.
type Change struct {
	Revision uint64 `json:"revision"`
	Group    string `json:"group"` // of the collectors that took it
}

// Record is the revocations, with what it takes to merge two copies of them. A subject that has a Change and
// no revocation was lifted. A revocation has no Change if it came from a load or from an older release.
type Record struct {
	Revoked Revoked           `json:"revoked"`
	Changes map[string]Change `json:"changes"`
}

// Empty reports whether the record has no revocation and no lift.
func (rec Record) Empty() bool { return len(rec.Revoked)+len(rec.Changes) == 0 }

// subjectOf stays the same through renamings, unlike a key of Revoked.
func subjectOf(r api.Revocation) string {
	switch {
	case r.HostID != "":
		return string(r.HostID)
	case r.Host != "": // it left, and lost its name, before hosts had ids
		return fmt.Sprint(hostKey(r.Host), " ", r.Reassigned)
	}
	key, _ := keyOf(r) // it was checked when it was made
	return key
}

func (v Revoked) bySubject() map[string]api.Revocation {
	subjects := make(map[string]api.Revocation, len(v))
	for _, key := range slices.Sorted(maps.Keys(v)) {
		r := v[key]
		if first, twice := subjects[subjectOf(r)]; twice {
			r = joinRevocations(first, r)
		}
		subjects[subjectOf(r)] = r
	}
	return subjects
}

func revokedOf(subjects map[string]api.Revocation) Revoked {
	v := make(Revoked, len(subjects))
	for _, subject := range slices.Sorted(maps.Keys(subjects)) {
		if r := subjects[subject]; r.Host == "" {
			v[subject] = r
		} else {
			v.putHost(r)
		}
	}
	return v
}

// AsOf returns a record in which one change has made all the revocations.
func (v Revoked) AsOf(change Change) Record {
	changes := map[string]Change{}
	for _, r := range v {
		changes[subjectOf(r)] = change
	}
	return Record{v, changes}
}

// joinRevocations returns r, widened to all that another revocation of its subject covers.
func joinRevocations(r, other api.Revocation) api.Revocation {
	if r.Host == "" {
		return r
	}
	r.Backdated = latestOf(cmp.Or(r.Backdated, r.At), cmp.Or(other.Backdated, other.At))
	r.At, r.Formerly = latestOf(r.At, other.At), joinCovered(other.Formerly, r.Formerly)
	for _, addr := range other.Vacated {
		if !slices.Contains(r.Vacated, addr) {
			r.Vacated = append(slices.Clip(r.Vacated), addr)
		}
	}
	return r
}

// Apply is Revoked.Apply, and dates what the request decides.
func (rec Record) Apply(request api.RevokeRequest, m Moment, change Change) error {
	before := rec.Revoked.bySubject()
	if err := rec.Revoked.Apply(request, m); err != nil {
		return err
	}
	if !request.Lift {
		for _, r := range request.Revocations {
			key, _ := keyOf(r) // it has just been checked
			rec.Changes[subjectOf(rec.Revoked[key])] = change
		}
		return nil
	}
	after := rec.Revoked.bySubject()
	for subject := range before {
		if _, stays := after[subject]; !stays {
			rec.Changes[subject] = change
		}
	}
	rec.forgetOldLifts(after)
	return nil
}

// forgetOldLifts keeps the latest maxRevoked. A copy from before the others could revoke their subjects again.
func (rec Record) forgetOldLifts(inForce map[string]api.Revocation) {
	lifted := slices.DeleteFunc(slices.Collect(maps.Keys(rec.Changes)), func(subject string) bool {
		_, revoked := inForce[subject]
		return revoked
	})
	slices.SortFunc(lifted, func(a, b string) int { return cmp.Compare(rec.Changes[b].Revision, rec.Changes[a].Revision) })
	for _, subject := range lifted[min(len(lifted), maxRevoked):] {
		delete(rec.Changes, subject)
	}
}

// Merge returns the record of the named group with the decisions that a restore has lost, and whether those revoke
// anything. Both must go by one topology. A revocation ends only by a later lift of its own subject, never because
// a copy lacks it. What the group has decided itself is later than anything that it lost, whatever the clocks said.
func (rec Record) Merge(lost Record, group string) (merged Record, revokes bool) {
	ours, theirs, changes := rec.Revoked.bySubject(), lost.Revoked.bySubject(), maps.Clone(rec.Changes)
	for _, subject := range lost.subjects() {
		own, other := changes[subject], lost.Changes[subject]
		kept, isRevoked := ours[subject]
		copied, wasRevoked := theirs[subject]
		switch {
		case own.Group == group:
			own.Revision = max(own.Revision, other.Revision+1)
			changes[subject] = own
			if isRevoked && wasRevoked {
				ours[subject] = joinRevocations(kept, copied)
			}
			continue
		case other.Revision < own.Revision:
			continue
		case wasRevoked && isRevoked:
			ours[subject], revokes = joinRevocations(copied, kept), revokes || other != own
		case wasRevoked:
			ours[subject], revokes = copied, true
		case other.Revision > own.Revision:
			delete(ours, subject)
		}
		if other.Revision > own.Revision {
			changes[subject] = other
		}
	}
	return Record{revokedOf(ours), changes}, revokes
}

func (rec Record) subjects() []string {
	all := slices.AppendSeq(slices.Collect(maps.Keys(rec.Changes)), maps.Keys(rec.Revoked.bySubject()))
	slices.Sort(all)
	return slices.Compact(all)
}

// Only returns the part of the record whose subjects pass a test.
func (rec Record) Only(keep func(subject string, last Change) bool) Record {
	revoked, changes := rec.Revoked.bySubject(), maps.Clone(rec.Changes)
	for _, subject := range rec.subjects() {
		if !keep(subject, rec.Changes[subject]) {
			delete(revoked, subject)
			delete(changes, subject)
		}
	}
	return Record{revokedOf(revoked), changes}
}

// Part returns one of n parts of about equal size. They can be merged in any order.
func (rec Record) Part(i, n int) Record {
	return rec.Only(func(subject string, _ Change) bool {
		return crc32.ChecksumIEEE([]byte(subject))%uint32(n) == uint32(i)
	})
}
