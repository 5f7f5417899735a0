package clock

import (
	"testing"
	"time"
)

func TestAReadingThatWasHeldUpIsTakenAgain(t *testing.T) {
	reads := 0
	together(func() time.Time {
		if reads++; reads == 1 {
			time.Sleep(10 * time.Millisecond)
		}
		return time.Now()
	})
	if reads < 2 {
		t.Error("it was believed")
	}
}
