package agent

import (
	"slices"
	"testing"
)

func TestOnlyPagesThatTheFileHoldsAreShed(t *testing.T) {
	mapping := func(head, anonymous, swap string) string {
		return head + "\nRss: 64 kB\nAnonymous: " + anonymous + " kB\nSwap: " + swap + " kB\nVmFlags: rd mr\n"
	}
	got := unchanged(mapping("1000-2000 r-xp 00000000 fe:00 7    /usr/bin/dropsight", "0", "0") +
		mapping("2000-3000 r--p 00001000 fe:00 7    /usr/bin/dropsight", "0", "0") +
		mapping("3000-4000 r--p 00002000 fe:00 7    /usr/bin/dropsight", "4", "0") +
		mapping("4000-5000 r--p 00003000 fe:00 7    /usr/bin/dropsight", "0", "4") +
		mapping("5000-6000 rw-p 00004000 fe:00 7    /usr/bin/dropsight", "0", "0") +
		mapping("6000-7000 r-xp 00000000 00:00 0    [vdso]", "0", "0"))
	if want := []span{{0x1000, 0x2000}, {0x2000, 0x3000}}; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
