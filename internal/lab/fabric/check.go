package fabric

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Check reports whether f is a well-formed fault. It does not look at the ID or the links.
func (f Fault) Check() error {
	for _, n := range []struct {
		name       string
		value, max float64
	}{
		{"rate", f.Rate, 1}, {"tuple_share", f.TupleShare, 1}, {"min_bytes", float64(f.MinBytes), 65535},
		{"ms", f.MS, 60e3}, {"jitter_ms", f.JitterMS, 60e3}, {"hold_ms", f.HoldMS, 60e3},
		{"converge_ms", f.ConvergeMS, 86400e3}, {"count", float64(f.Count), 1e9},
		{"per_bit", f.PerBit, 1}, {"pair_share", f.PairShare, 1}, {"load", f.Load, 100}, {"queue_ms", f.QueueMS, 1000},
	} {
		if !(n.value >= 0 && n.value <= n.max) {
			return fmt.Errorf("%s is %v; it must be 0 to %.0f", n.name, n.value, n.max)
		}
	}
	if f.Burst != nil && !(f.Burst.OnMS >= 0.01 && f.Burst.OffMS >= 0.01) {
		return errors.New("burst needs on_ms and off_ms of 0.01 or more")
	}
	if f.DSCP != nil && (*f.DSCP < 0 || *f.DSCP > 63) {
		return fmt.Errorf("dscp is %d; it must be 0 to 63", *f.DSCP)
	}
	switch f.Do {
	case "drop":
		return need(f.Rate > 0 || f.PerBit > 0, "drop needs a rate above 0, or per_bit")
	case "duplicate":
		return need(f.Rate > 0, "duplicate needs a rate above 0")
	case "blackhole":
		return need(f.Victims != nil || f.PairShare > 0, "blackhole needs to, or a pair_share above 0")
	case "congest":
		return need(f.Load > 0 && f.QueueMS > 0, "congest needs load and queue_ms above 0")
	case "delay":
		return need(f.MS+f.JitterMS > 0, "delay needs ms or jitter_ms above 0")
	case "reorder":
		return need(f.Rate > 0 && f.HoldMS > 0, "reorder needs rate and hold_ms above 0")
	case "flip":
		return f.checkFlip()
	case "link_down", "drain":
		return oneOf("rehash", f.Rehash, "modulo", "resilient")
	}
	return fmt.Errorf("%q is not a port event", f.Do)
}

func (f Fault) checkFlip() error {
	pair, bits := f.Mode == "neutral_pair", 8
	if field, ok := fields[f.Field]; ok {
		bits = max(field[0].bits, field[1].bits)
	}
	return errors.Join(
		need(f.Rate > 0 || f.Count > 0, "flip needs a rate or a count above 0"),
		oneOf("mode", f.Mode, "invert", "stuck0", "stuck1", "neutral_pair"),
		oneOf("checksum", f.Checksum, "untouched", "recomputed"),
		oneOf("field", f.Field, slices.Sorted(maps.Keys(fields))...),
		need(f.Bit >= 0 && f.Bit < bits, fmt.Sprintf("bit is %d; it must be 0 to %d", f.Bit, bits-1)),
		need(!pair || len(f.Offsets) == 2 && f.Offsets[0] != f.Offsets[1], "neutral_pair needs two different offsets"),
		need(!pair || len(f.Offsets) != 2 || (f.Offsets[0] < 0) != (f.Offsets[1] < 0) || (f.Offsets[0]-f.Offsets[1])%2 == 0,
			"the offsets of a neutral_pair must be an even number of bytes apart, or they cannot cancel in the checksum"),
		need(count(f.Offset != nil, f.Offsets != nil, f.Field != "") == 1, "flip needs exactly one of offset, offsets and field"))
}

func need(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func count(conditions ...bool) (n int) {
	for _, c := range conditions {
		if c {
			n++
		}
	}
	return n
}
