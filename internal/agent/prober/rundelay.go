package prober

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// runDelay adds up the time that the process's threads have been ready to run, and not running.
func runDelay() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // the pattern is sound
	for _, path := range paths {
		var ran, waited time.Duration
		text, _ := os.ReadFile(path) // the thread may have ended
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		total += waited
	}
	return total
}
