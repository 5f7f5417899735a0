package locate_test

import (
	"testing"
	"time"
)

func TestBlackoutsThatRecurSecondsApartAreNamed(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		const link = "tor-0-0-0>agg-0-0-1"
		first := r.drop(link, 15*sec, 20*ms, 1)
		for i := range time.Duration(2) {
			r.drop(link, 15*sec+(i+1)*5*sec, 20*ms, 1)
		}
		r.run(35 * sec)
		r.exactly(15*sec, first)
	})
}
