package review

import (
	"cmp"
	"slices"
	"time"
)

// minutes are those of the calendar from first up to end, counted from 1970.
type minutes struct{ first, end int64 }

// minutesOf returns all that a time touches. Its ends are in microseconds.
func minutesOf(from, until int64) minutes {
	const minute = int64(time.Minute / time.Microsecond)
	return minutes{from / minute, max(from, until-1)/minute + 1}
}

// perStep counts the minutes that any of the runs has, in each step of a span. It sorts the runs.
func perStep(runs []minutes, whole minutes, step int64) (counts []int, total int) {
	counts = make([]int, (whole.end-whole.first+step-1)/step)
	slices.SortFunc(runs, func(a, b minutes) int { return cmp.Compare(a.first, b.first) })
	at := whole.first
	for _, run := range runs {
		for at = max(at, run.first); at < min(run.end, whole.end); {
			i := (at - whole.first) / step
			n := min(run.end, whole.end, whole.first+(i+1)*step) - at
			counts[i], total, at = counts[i]+int(n), total+int(n), at+n
		}
	}
	return counts, total
}
