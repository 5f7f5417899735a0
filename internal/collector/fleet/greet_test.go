package fleet

import (
	"testing"
	"unsafe"

	"dropsight/internal/api"
)

func TestAHeartbeatOfShortEntriesWeighsMoreThanItsBytes(t *testing.T) {
	const entries, encoded = 1000, 10_000
	if got := weigh(&api.Heartbeat{Name: "a"}, encoded); got != encoded {
		t.Errorf("a plain one weighs %d", got)
	}
	memory := entries * int(unsafe.Sizeof(api.Hit{}))
	if got := weigh(&api.Heartbeat{Warnings: make([]api.Hit, entries)}, encoded); got < memory/4 {
		t.Errorf("one that takes %d bytes weighs %d", memory, got)
	}
}
