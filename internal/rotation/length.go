package rotation

import "slices"

// Band is a range of UDP payload lengths.
type Band uint8

// Of every 16 windows, 13 are Short and one is of each other band.
const (
	Short  Band = iota // 64 to 71 bytes
	Medium             // 72 to 271
	Long               // from 272 up to the MTU, in a train a quarter as long
	Full               // fills the MTU, likewise
)

var bands = [16]Band{2: Medium, 6: Long, 12: Full}

const (
	firstShort, firstMedium = 64, 72
	// LongFrom is the shortest payload that is sent in short trains.
	LongFrom = 272
	// standardPayload fills an IPv4 packet of 1,500 bytes. With jumbo frames, half of the Long windows keep below it.
	standardPayload = 1472
	// maxSend is the most bytes in one train: what fits an IP packet before it is segmented.
	maxSend = 65000

	// MeanTrain is a train's mean length as a share of a Short one's.
	MeanTrain = (14 + 2*0.25) / 16
)

// Shape returns how many probes the window has, and the length of their payloads.
// train is the count of a Short window, and largest the payload that fills the MTU.
func (s *Slot) Shape(train, largest int) (count, size int) {
	between := func(first, end int) int { return first + int(s.draw>>1)%max(1, end-first) }
	switch s.Band {
	case Short:
		size = between(firstShort, firstMedium)
	case Medium:
		size = between(firstMedium, LongFrom)
	case Long:
		if size = between(LongFrom, largest); s.draw&1 == 0 {
			size = between(LongFrom, min(largest, standardPayload))
		}
	case Full:
		size = largest
	}
	size = min(size, largest)
	return Count(train, size, s.Band >= Long), size
}

// Count returns how many probes of one size make a train.
func Count(train, size int, long bool) int {
	if long {
		train /= 4
	}
	return max(1, min(train, maxSend/size))
}

// Means returns the mean probes in a train, and the mean length of a probe's payload. The arguments are Shape's.
func Means(train, largest int) (count, size float64) {
	return BandMeans(train, largest, Short, Medium, Long, Full)
}

// BandMeans is Means for the probes of some bands. The trains of the others count as empty.
func BandMeans(train, largest int, of ...Band) (count, size float64) {
	var bytes float64
	add := func(band Band, windows float64, first, end int) {
		if !slices.Contains(of, band) {
			return
		}
		const parts = 8 // the longest trains are cut short
		for i := range parts {
			mean := min(float64(first)+float64(max(0, end-1-first))*(float64(i)+0.5)/parts, float64(largest))
			probes := windows / parts * float64(Count(train, int(mean), band >= Long))
			count, bytes = count+probes, bytes+probes*mean
		}
	}
	add(Short, 13, firstShort, firstMedium)
	add(Medium, 1, firstMedium, LongFrom)
	add(Long, 0.5, LongFrom, min(largest, standardPayload))
	add(Long, 0.5, LongFrom, largest)
	add(Full, 1, largest, largest)
	return count / float64(len(bands)), bytes / count
}
