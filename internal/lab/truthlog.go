package lab

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/fabric"
)

// truthLimits are the numbers of lines after which the truth log gets coarser.
type truthLimits struct {
	packets int // in all, after which the packets of one train share a line
	trains  int // of each kind of change, after which a line sums up a period
	sums    int // after each so many, that period doubles
}

var defaultTruthLimits = truthLimits{packets: 1 << 20, trains: 1 << 18, sums: 1 << 14}

// truthLog writes truth.jsonl. Its lines count every harmed packet, but it grows only with the logarithm of a run's length.
type truthLog struct {
	out    *bufio.Writer
	behind *writeBehind // or nil
	limits truthLimits

	packetLines, sumLines int
	trainLines            map[string]int          // by change
	sums                  map[sumKey]*fabric.Harm // each has the time and five-tuple of its first packet
	since                 time.Time               // when the first of the sums began
}

type sumKey struct {
	event, flips string
	link         api.Link
	probe        bool
}

func newTruthLog(out io.Writer, limits truthLimits) *truthLog {
	return &truthLog{out: bufio.NewWriterSize(out, 1<<20), limits: limits, trainLines: map[string]int{}, sums: map[sumKey]*fabric.Harm{}}
}

func (t *truthLog) add(h fabric.Harm) {
	h.Packets = max(h.Packets, 1)
	switch {
	case t.packetLines < t.limits.packets:
		copies := h.Packets
		h.Packets, t.packetLines = 1, t.packetLines+copies
		t.write(&h, copies)
	case t.trainLines[h.Change] < t.limits.trains:
		t.trainLines[h.Change]++
		t.write(&h, 1)
	default:
		t.sum(h)
	}
}

func (t *truthLog) sum(h fabric.Harm) {
	if t.writeSumsDue(h.Time); len(t.sums) == 0 {
		t.since = h.Time
	}
	key := sumKey{event: h.Event, link: h.Link, probe: h.Probe}
	if h.Flips != nil {
		key.flips = fmt.Sprint(h.Flips, h.DeliveredTo)
	}
	if sum := t.sums[key]; sum != nil {
		sum.Packets += h.Packets
		return
	}
	t.sums[key] = new(h)
}

func (t *truthLog) writeSumsDue(now time.Time) {
	if period := time.Second << min(t.sumLines/t.limits.sums, 30); now.Sub(t.since) >= period {
		t.writeSums()
	}
}

func (t *truthLog) writeSums() {
	for _, sum := range slices.SortedFunc(maps.Values(t.sums), func(a, b *fabric.Harm) int { return a.Time.Compare(b.Time) }) {
		t.write(sum, 1)
	}
	t.sumLines += len(t.sums)
	clear(t.sums)
}

func (t *truthLog) write(h *fabric.Harm, copies int) {
	line, _ := json.Marshal(h) // it holds nothing that could fail
	line = append(line, '\n')
	for range copies {
		_, _ = t.out.Write(line) // flush reports the error
	}
}

// flush writes out what is due, or with last, everything.
func (t *truthLog) flush(last bool) error {
	if t.writeSumsDue(time.Now()); last {
		t.writeSums()
	}
	err := t.out.Flush()
	if err != nil || t.behind == nil {
		return err
	}
	return t.behind.wait()
}
