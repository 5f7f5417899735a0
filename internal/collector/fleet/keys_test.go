package fleet

import (
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestARotationEndsInAKeyFromAfterItWasAskedFor(t *testing.T) {
	accepting := newKeyring().rotate(false)
	for _, known := range []keyring{newKeyring(), accepting, accepting.next()} {
		k := known.rotate(true)
		for steps := 0; k.Phase != api.KeySteady; steps++ {
			next := k.next()
			if !k.Forced || steps > 4 || !slices.Contains(next.Keys, k.Keys[0]) && k.Phase != api.KeySigning || !slices.Contains(k.Keys, next.Keys[0]) {
				t.Fatalf("from %s: %+v is followed by %+v", known.Phase, k, next)
			}
			k = next
		}
		if slices.Contains(known.Keys, k.Keys[0]) {
			t.Errorf("from %s it ends in a key that was given out before", known.Phase)
		}
	}
}
