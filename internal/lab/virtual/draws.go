package virtual

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"path"
	"runtime"
	"strings"
	"sync"
	_ "unsafe" // for linkname

	"dropsight/internal/lab/fabric/dice"
)

// seedRuntime seeds the maps, selects and timers of the calling goroutine, and of all that it starts.
//
//go:linkname seedRuntime runtime.labSeed
var seedRuntime func(uint64)

//go:linkname globalSource math/rand/v2.labSource
var globalSource func() uint64

// draws is what a process gets from math/rand/v2 and crypto/rand: a stream for each source file that asks.
type draws struct {
	seed   uint64
	byFile sync.Map // *rand.Rand
}

// ownRandomness makes the world the source of the global generators.
func (w *world) ownRandomness() {
	seedRuntime(w.seed)
	globalSource = func() uint64 { return w.callersStream().Uint64() }
	cryptorand.Reader = randomBytes{w}
}

// callersStream needs no lock, since nothing is preempted.
func (w *world) callersStream() *rand.Rand {
	d, file := &w.labDraws, drawingFile()
	if p := w.caller(); p != nil {
		d = &p.draws
	}
	stream, ok := d.byFile.Load(file)
	if !ok {
		stream, _ = d.byFile.LoadOrStore(file, dice.Stream(d.seed, file))
	}
	return stream.(*rand.Rand)
}

// drawingFile names the file that called into a rand package, with its directory.
func drawingFile() string {
	const ownFrames = 4 // Callers, this function, callersStream and the source
	var stack [12]uintptr
	frames := runtime.CallersFrames(stack[:runtime.Callers(ownFrames, stack[:])])
	for {
		f, more := frames.Next()
		inRand := strings.HasPrefix(f.Function, "math/rand") || strings.HasPrefix(f.Function, "crypto/rand.")
		if passesOn := inRand || strings.HasPrefix(f.Function, "io."); !passesOn || !more {
			return path.Join(path.Base(path.Dir(f.File)), path.Base(f.File))
		}
	}
}

type randomBytes struct{ *world }

func (r randomBytes) Read(b []byte) (int, error) {
	stream := r.callersStream()
	for i := range b {
		b[i] = byte(stream.Uint64())
	}
	return len(b), nil
}
