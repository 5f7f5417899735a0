package locate

import (
	"time"

	"dropsight/internal/api"
)

// Input is one call of a Locator, in a form that can be recorded. One of its fields is set.
type Input struct {
	Roster    *api.Roster      `cbor:",omitempty"`
	Cabling   []byte           `cbor:",omitempty"`
	Former    []byte           `cbor:",omitempty"` // the cabling before a load
	Learnt    []byte           `cbor:",omitempty"`
	Skip      api.Instant      `cbor:",omitempty"`
	Report    *api.SavedReport `cbor:",omitempty"`
	Heartbeat *Heard           `cbor:",omitempty"`
	Expect    string           `cbor:",omitempty"`
	Meet      *Meeting         `cbor:",omitempty"`
	Step      *Moment          `cbor:",omitempty"`
}

// Heard holds the arguments of Locator.Heartbeat.
type Heard struct {
	Agent     string
	Heartbeat *api.Heartbeat
	At        api.Instant
	Behind    bool `cbor:",omitempty"` // as in Moment
}

// Meeting holds the arguments of Locator.Meet.
type Meeting struct {
	Agent     string
	Run       uint64
	Restarted bool
	At        api.Instant
}

// Moment holds the arguments of Locator.Step.
type Moment struct {
	Now  api.Instant
	Wall time.Time
	// NoHarm says that some collector cannot yet read findings of that kind, so they wait until they are more.
	NoHarm bool
	Behind bool `cbor:",omitempty"` // there are saved reports that the Locator has yet to be given
}

// Apply makes the call. Only a step returns findings.
func (l *Locator) Apply(in Input) []api.Finding {
	switch {
	case in.Roster != nil:
		l.SetRoster(in.Roster)
	case in.Cabling != nil:
		l.Recable(DecodeCabling(in.Cabling))
	case in.Former != nil:
		l.Succeed(DecodeCabling(in.Former))
	case in.Learnt != nil:
		l.Inherit(in.Learnt)
	case in.Skip != 0:
		l.Skip(in.Skip)
	case in.Report != nil:
		l.Report(in.Report)
	case in.Heartbeat != nil:
		l.hear(in.Heartbeat)
	case in.Expect != "":
		l.Expect(in.Expect)
	case in.Meet != nil:
		l.Meet(in.Meet.Agent, in.Meet.Run, in.Meet.Restarted, in.Meet.At)
	case in.Step != nil:
		return l.stepAt(in.Step)
	}
	return nil
}
