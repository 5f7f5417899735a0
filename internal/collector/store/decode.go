package store

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
	"dropsight/internal/codec"
	"dropsight/internal/collector/contain"
)

const (
	// PageMemory bounds the decoded reports of a page. Their bytes as saved do not: a usual report grows a few
	// times, but one with many short hits over a hundredfold.
	PageMemory = 32 << 20
	// Records are decoded waveBytes at a time, so a page passes PageMemory by no more than those grow to.
	waveBytes = 256 << 10
)

// decodePage decodes records into a page until that takes PageMemory, and returns how many it decoded.
func decodePage(records []record, page []api.SavedReport) (decoded int, err error) {
	for memory := 0; decoded < len(records) && memory < PageMemory && err == nil; {
		end, saved := decoded+1, len(records[decoded])
		for ; end < len(records) && saved+len(records[end]) <= waveBytes; end++ {
			saved += len(records[end])
		}
		var size int
		size, err = decodeWave(records[decoded:end], page[decoded:end])
		decoded, memory = end, memory+size
	}
	return decoded, err
}

// decodeWave shares the work among processors, because the locator waits for it. It returns the reports' memory.
func decodeWave(records []record, page []api.SavedReport) (int, error) {
	const share = 32
	var memory atomic.Int64
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1))
	for first := 0; first < len(page); first += share {
		decode := func() (err error) {
			size := 0
			for i := first; i < min(first+share, len(page)) && err == nil; i++ {
				err = records[i].decode(&page[i].Report)
				size += codec.Size(&page[i].Report)
			}
			memory.Add(int64(size))
			return err
		}
		group.Go(func() error { return contain.Call(context.Background(), "the decoding of reports", decode) })
	}
	err := group.Wait()
	return int(memory.Load()), err
}
