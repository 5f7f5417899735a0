package store

import (
	"reflect"

	"dropsight/internal/api"
	"dropsight/internal/codec"
)

// compactMark begins a report's body in compact form, as no CBOR does. It needs Format8. See journal/compact-reports.md.
const compactMark = 0x1c

// compact leaves out a report's id and agent, which its record has.
//
// Saved data depends on these lists. A report with any other field is saved as CBOR, which takes three times the room.
// To give a new field a place, add it at the end of its list, and leave it unused until a new format is in force.
var compact = codec.NewCompact[api.Report](codec.Schema{
	Relative: reflect.TypeFor[api.Instant](),
	Words:    []string{"udp", "loss", "corruption", "delay", "payload", "ip"},
	Fields: map[reflect.Type][]string{
		reflect.TypeFor[api.Report](): {
			"at", "boot", "mono", "wall", "hits", "tallies", "surveys",
			"guessed", "replaces", "recalls", "silences", "host", "unanswered", "unheard", "test_losses",
		},
		reflect.TypeFor[api.Hit](): {
			"kind", "tuple", "size", "trains", "sent", "harmed", "at", "wall", "path", "queue", "dscp", "follow_up",
			"retest", "before", "mixed", "until", "delay", "flips", "unconfirmed",
		},
		reflect.TypeFor[api.Tuple]():       {"src", "dst", "proto", "src_port", "dst_port"},
		reflect.TypeFor[api.Path]():        {"at", "asked", "hops", "ports", "pieced"},
		reflect.TypeFor[api.Queue]():       {"wait", "delay", "quiet", "shorter", "longer", "runs", "tail"},
		reflect.TypeFor[api.Flip]():        {"layer", "offset", "bit", "value", "count"},
		reflect.TypeFor[api.Tally]():       {"addr", "sent", "heard", "channels"},
		reflect.TypeFor[api.Span]():        {"from", "until", "trains", "probes"},
		reflect.TypeFor[api.OpenChannel](): {"channel", "from", "until"},
		reflect.TypeFor[api.Survey]():      {"tuple", "path", "before", "lost"},
		reflect.TypeFor[api.Retrace]():     {"tuple", "asked", "hops", "ports"},
		reflect.TypeFor[api.IDRange]():     {"first", "last"},
		reflect.TypeFor[api.ReportID]():    {"Run", "N"},
		reflect.TypeFor[api.Recall]():      {"tuple", "at", "count"},
		reflect.TypeFor[api.Silence]():     {"addr", "deaf", "at", "wall", "until", "tuples"},
		reflect.TypeFor[api.HostEvent]():   {"cause", "at", "until", "wall", "detail", "lost", "per_second"},
		reflect.TypeFor[api.Unheard]():     {"src", "dst", "at", "until"},
		reflect.TypeFor[api.TestLoss]():    {"tuple", "sent", "harmed", "at", "path"},
		reflect.TypeFor[api.Unanswered](): {
			"tuple", "size", "trains", "sent", "at", "wall", "path", "before", "until", "lasted", "channel", "only_probes",
		},
	},
})

// Compact returns a report's body in compact form, or nil if it has none. room is the size of its CBOR.
func Compact(r api.Report, room int) []byte {
	r.ID, r.Agent = api.ReportID{}, ""
	body, ok := compact.Append(append(make([]byte, 0, room/2), compactMark), &r)
	if !ok {
		return nil
	}
	return body
}

func (r record) isCompact() bool { return len(r.body()) > 0 && r.body()[0] == compactMark }

// decode fills a zero report.
func (r record) decode(report *api.Report) error {
	if !r.isCompact() {
		return api.Unmarshal(r.body(), report)
	}
	report.ID, report.Agent = r.id(), string(r.agent())
	return compact.Read(r.body()[1:], report)
}
