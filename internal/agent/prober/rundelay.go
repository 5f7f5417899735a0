package prober

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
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

var continues = sync.OnceValue(func() <-chan os.Signal {
	c := make(chan os.Signal, 1)
	signal.Notify(c, syscall.SIGCONT)
	return c
})

func continued() bool {
	select {
	case <-continues():
		return true
	default:
		return false
	}
}
