package agent

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// shed lets go of what only start-up used: garbage, and the pages of the binary that were mapped for it.
// The binary holds the collector and the lab too. Pages that are needed again come back from the page cache.
func shed() {
	smaps, _ := os.ReadFile("/proc/self/smaps")
	spans := unchanged(string(smaps))
	debug.FreeOSMemory()
	for _, s := range spans {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.start, s.end-s.start, unix.MADV_DONTNEED) // only advice
	}
}

type span struct{ start, end uintptr }

// unchanged lists the read-only mappings of files that hold no page of their own, such as a relocated one.
func unchanged(smaps string) (spans []span) {
	var s span
	var clean bool
	for line := range strings.Lines(smaps) {
		switch fields := strings.Fields(line); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"):
			_, err := fmt.Sscanf(fields[0], "%x-%x", &s.start, &s.end)
			clean = err == nil && (fields[1] == "r-xp" || fields[1] == "r--p") && strings.Contains(line, " /")
		case fields[0] == "Anonymous:":
			clean = clean && fields[1] == "0"
		case fields[0] == "Swap:" && fields[1] == "0" && clean:
			spans = append(spans, s)
		}
	}
	return spans
}
