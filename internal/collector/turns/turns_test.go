package turns

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCommandsRunInTheOrderOfTheirTurnsOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines Lines
		var ran []int
		var all sync.WaitGroup
		for i, held := range []time.Duration{patience / 2, 0, time.Minute, 0, patience / 4} {
			turn := lines.Take("pause")
			all.Go(func() {
				defer turn.End()
				time.Sleep(held)
				if err := turn.Wait(t.Context()); err == nil {
					time.Sleep(3 * patience) // a slow command is waited for
					ran = append(ran, i)
				} else if !errors.Is(err, ErrOvertaken) {
					t.Error(err)
				}
			})
		}
		all.Wait()
		if !slices.Equal(ran, []int{0, 1, 3, 4}) || len(lines.lines) > 0 {
			t.Errorf("%v ran, and %d lines are left", ran, len(lines.lines))
		}
	})
}
