package agent

import (
	"fmt"
	"os"
	"reflect"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// shed lets go of what only start-up used: garbage, and the pages of code that were mapped for it.
// The binary holds the collector and the lab too. Pages that are needed again come back from the page cache.
func shed() {
	debug.FreeOSMemory()
	maps, _ := os.ReadFile("/proc/self/maps")
	code := reflect.ValueOf(shed).Pointer()
	for line := range strings.Lines(string(maps)) {
		var start, end uintptr
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &mode); err == nil && start <= code && code < end && mode == "r-xp" {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED) // only advice
		}
	}
}
