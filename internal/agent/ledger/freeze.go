package ledger

import (
	"fmt"
	"net/netip"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// freeze is a moment at which the host may have stood still together with its clock, as a virtual machine can.
// Then every peer's stamps jump ahead by as much, and the trains of that time are gone.
// They jump too when a delay on the host's own link ends, but then those trains still come, or the delay was seen to begin.
type freeze struct {
	at     api.Instant // or 0
	lasted time.Duration
	first  netip.Addr // peer whose trains are missing
	likely bool       // and so are another's
}

// freezeTrial is how long a freeze waits for a train that refutes it.
const freezeTrial = 300 * time.Millisecond

// watchFreeze takes an arrival before its stream's clock does. skips says that it reveals missing trains.
func (l *Ledger) watchFreeze(s *stream, sent uint32, at api.Instant, skips bool) {
	const least, jitter, drift = 10 * time.Millisecond, 10 * time.Millisecond, 1e-3
	if s.best.at <= max(l.Mistimed, l.thawed) {
		return
	}
	f, ahead := &l.freeze, s.best.due(sent).Sub(at)
	if ahead < least && f.at == 0 {
		return
	}
	doubt := jitter + time.Duration(drift*float64(at.Sub(s.best.at)))
	switch {
	case f.at == 0 && ahead-s.behind >= least+doubt:
		*f = freeze{at: at, lasted: ahead}
	case f.at == 0, s.best.at >= f.at && ahead > -f.lasted/2: // the stream has had its jump
		return
	case (ahead - f.lasted).Abs() > doubt:
		*f = freeze{}
		return
	case ahead <= doubt: // it has been idle for too long to show so short a jump
		return
	}
	if skips && !f.first.IsValid() {
		f.first = s.id.Src
	}
	f.likely = f.likely || skips && s.id.Src != f.first
}

func (f *freeze) span() unvouched.Span {
	detail := fmt.Sprintf("the host and its clock stood still for %v", f.lasted.Round(time.Millisecond))
	return unvouched.Span{From: f.at.Add(-f.lasted - settle), Until: f.at, Exact: true, Whole: true, Cause: api.Paused, Detail: detail}
}

func (l *Ledger) judgeFreeze(now api.Instant) {
	f := &l.freeze
	if f.at == 0 || now.Sub(f.at) < freezeTrial {
		return
	}
	if f.likely {
		l.Blind.Add(f.span())
		l.thawed = f.at
	}
	*f = freeze{}
}
