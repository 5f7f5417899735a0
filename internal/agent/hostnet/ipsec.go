package hostnet

import (
	"fmt"
	"os"
	"strings"
)

// unkeyedSends counts the packets that an IPsec policy has discarded, without an error, for lack of a security association.
func unkeyedSends() (n uint64) {
	text, _ := os.ReadFile("/proc/thread-self/net/xfrm_stat") // a kernel need not have it
	_, count, _ := strings.Cut(string(text), "XfrmOutNoStates")
	_, _ = fmt.Sscan(count, &n) // n is then 0
	return n
}
