package store

import (
	"slices"
	"strings"
	"sync"

	"dropsight/internal/collector/store/kv"
)

// ByAgent knows which stretches of the saved reports hold each agent's. It lives in memory, at about four bytes a report,
// and only speeds queries up: they scan what it has yet to read. The zero value is ready, and is safe for concurrent use.
type ByAgent struct {
	mu        sync.RWMutex
	ends      []uint64            // the last Seq of each stretch
	stretches map[string][]uint32 // by agent, as places in ends
	bytes     int64               // that it has read
}

func foldName(agent string) string { return strings.ToLower(strings.ToUpper(agent)) }

// Extend reads about so many more bytes of reports, and says whether more are waiting.
func (x *ByAgent) Extend(tx *kv.Tx, bytes int) (more bool, err error) {
	t, err := ReadTotals(tx)
	if err != nil {
		return false, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	// It starts afresh once retention has removed most of what it knows.
	if x.stretches == nil || x.bytes > 2*(t.ReportBytes+t.FindingBytes) {
		x.ends, x.stretches, x.bytes = nil, map[string][]uint32{}, 0
	}
	var agents []string
	size := 0
	eachChunk(tx, endBefore(x.ends, len(x.ends)), func(c chunk) bool {
		var end uint64
		for seq, r := range c.all() {
			agents, end = append(agents, foldName(string(r.agent()))), seq
		}
		if size += len(c); size >= pieceSize {
			x.add(agents, end)
			x.bytes, bytes = x.bytes+int64(size), bytes-size
			agents, size = agents[:0], 0
		}
		return bytes > 0
	})
	return bytes <= 0, nil
}

func (x *ByAgent) add(agents []string, end uint64) {
	place := uint32(len(x.ends))
	x.ends = append(x.ends, end)
	for _, agent := range agents {
		if list := x.stretches[agent]; len(list) == 0 || list[len(list)-1] != place {
			x.stretches[agent] = append(list, place)
		}
	}
}

func endBefore(ends []uint64, place int) uint64 {
	if place == 0 {
		return 0
	}
	return ends[place-1]
}

// eachChunk is the package's eachChunk, but passes over most chunks that have nothing of the agent's.
func (x *ByAgent) eachChunk(tx *kv.Tx, agent string, after uint64, visit func(chunk) bool) {
	x.mu.RLock()
	ends, places := x.ends, x.stretches[foldName(agent)] // both only ever grow
	x.mu.RUnlock()
	first, _ := slices.BinarySearch(ends, after)
	skip, _ := slices.BinarySearch(places, uint32(first))
	going := true
	for _, place := range places[skip:] {
		eachChunk(tx, endBefore(ends, int(place)), func(c chunk) bool {
			if c.first() > ends[place] {
				return false
			}
			going = visit(c)
			return going
		})
		if !going {
			return
		}
	}
	eachChunk(tx, max(after, endBefore(ends, len(ends))), visit)
}
