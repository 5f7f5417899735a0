package rotation

import (
	"fmt"
	"strconv"
	"strings"

	"dropsight/internal/api"
)

// A pair of addresses has SourcePorts × SinkPorts five-tuples.
const (
	SourcePorts = 256
	SinkPorts   = 16

	firstSource = 32
	// An odd stride carries into the high bits. Consecutive ports form a subspace,
	// which CRC and XOR hashes can map onto a fraction of their outputs.
	sourceStride = 5
)

// Ports are the UDP ports that a fleet uses: api.PortSpan of them, from First.
type Ports struct {
	First uint16
	// Src and Dst, if set, replace the rotation's source or destination ports.
	Src, Dst Range
}

// Range is evenly spaced ports. The zero value is not set.
type Range struct {
	First, Count, Stride uint16
}

// At returns the i-th port, counting round and round.
func (r Range) At(i uint32) uint16 { return r.First + uint16(i%uint32(r.Count))*r.Stride }

// Span returns the distance from the first port to just past the last.
func (r Range) Span() int { return int(r.Count-1)*int(r.Stride) + 1 }

// ParseRange reads "PORT" or "FIRST-LAST", of at most limit ports. An empty text is not set.
func ParseRange(text string, limit int) (Range, error) {
	if text == "" {
		return Range{}, nil
	}
	firstText, lastText, two := strings.Cut(text, "-")
	if !two {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || last < first {
		return Range{}, fmt.Errorf("%q is not a port, or a range such as 40000-40099", text)
	}
	if last-first >= uint64(limit) {
		return Range{}, fmt.Errorf("%q has more than %d ports", text, limit)
	}
	return Range{uint16(first), uint16(last - first + 1), 1}, nil
}

// Sources returns the source ports of probes and messages.
func (p Ports) Sources() Range {
	if p.Src.Count > 0 {
		return p.Src
	}
	return Range{p.First + firstSource, SourcePorts, sourceStride}
}

// Sinks returns the destination ports of probes.
func (p Ports) Sinks() Range {
	if p.Dst.Count > 0 {
		return p.Dst
	}
	return Range{p.First, SinkPorts, 1}
}

// Has reports whether probes use a five-tuple's ports.
func (p Ports) Has(t api.Tuple) bool { return p.Sources().has(t.SrcPort) && p.Sinks().has(t.DstPort) }

func (r Range) has(port uint16) bool {
	return port >= r.First && int(port-r.First) < r.Span() && (port-r.First)%r.Stride == 0
}

// Messages returns the destination port of messages between agents.
func (p Ports) Messages() uint16 { return p.First + SinkPorts }
