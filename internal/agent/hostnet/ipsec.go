package hostnet

import (
	"fmt"
	"os"
	"strings"
)

// ipsecCounters reads the counters of the network namespace that it was opened in.
type ipsecCounters struct {
	file    *os.File // nil if the kernel has none
	unkeyed total
}

func openIPsecCounters() ipsecCounters {
	file, _ := os.Open("/proc/thread-self/net/xfrm_stat")
	return ipsecCounters{file: file}
}

// discarded reports whether a policy has discarded packets since the last call, for lack of a security association.
// Their sends got no error.
func (c *ipsecCounters) discarded() bool {
	if c.file == nil {
		return false
	}
	var text [4096]byte
	length, _ := c.file.ReadAt(text[:], 0) // it ends before the buffer does
	_, count, _ := strings.Cut(string(text[:length]), "XfrmOutNoStates")
	var n uint64
	_, _ = fmt.Sscan(count, &n) // n is then 0
	return c.unkeyed.rise(n) > 0
}

func (c *ipsecCounters) close() {
	if c.file != nil {
		_ = c.file.Close()
	}
}
