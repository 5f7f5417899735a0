package load

import (
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
)

// startProfile profiles this process until stop, in two files whose names begin alike. It does nothing if that is empty.
func startProfile(files string) (stop func() error, err error) {
	if files == "" {
		return func() error { return nil }, nil
	}
	cpu, err := os.Create(files + ".cpu")
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return nil, errors.Join(err, cpu.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		runtime.GC() // the heap's profile is as of the last collection
		heap, err := os.Create(files + ".heap")
		if err == nil {
			err = errors.Join(pprof.WriteHeapProfile(heap), heap.Close())
		}
		return errors.Join(err, cpu.Close())
	}, nil
}
