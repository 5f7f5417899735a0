package store

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

func TestEveryFlipOfGarbledFramesIsSaved(t *testing.T) {
	rng, want := rand.New(rand.NewPCG(1, 0)), map[api.Flip]bool{}
	var flips []api.Flip
	for i := range 2 * 8 * 9000 {
		if rng.IntN(4) > 0 && i%4000 > 100 {
			flips = append(flips, api.Flip{Layer: [...]string{"payload", "ip"}[i/1000%2], Offset: i / 16, Bit: uint8(i / 2 % 8), Value: uint8(i % 2), Count: 1 + rng.IntN(99)})
			want[flips[len(flips)-1]] = true
		}
	}
	var f api.Finding
	f.SetFlips(flips)
	command := must.Get((&Change{Format: Format, Findings: []api.Finding{f}}).Command())
	var read Change
	if err := json.Unmarshal(command[1:], &read); err != nil {
		t.Fatal(err)
	}
	flips, got := read.Findings[0].AllFlips(), map[api.Flip]bool{}
	if len(command) > 1<<20 {
		t.Errorf("the command has %d bytes", len(command))
	}
	for _, flip := range flips {
		got[flip] = true
	}
	if len(flips) != len(want) || !maps.Equal(got, want) {
		t.Errorf("it has other flips: %d of %d", len(flips), len(want))
	}
}
