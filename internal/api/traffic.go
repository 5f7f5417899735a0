package api

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ProbedTraffic is the traffic for which an answer holds. A fault that picks only other packets would not show.
type ProbedTraffic struct {
	Protocol string `json:"protocol"`
	// DSCP holds the classes that were probed throughout, and MaxBytes the largest IP length.
	// Each is left out if it is not known.
	DSCP     []int `json:"dscp,omitempty"`
	MaxBytes int   `json:"max_bytes,omitempty"`
	// ECT holds those of DSCP whose probes were ECN-capable, and ECNCapable says that there are any.
	ECT        []int  `json:"ect,omitempty"`
	ECNCapable bool   `json:"ecn_capable"`
	Summary    string `json:"summary"` // for people
}

const fewLarge = ", and faint loss of only large packets may not"

// Tested is Probed for a test of a link, which sends enough probes of every length.
func Tested(classes []int, mtu int, ect ...int) *ProbedTraffic {
	traffic := Probed(classes, mtu, ect...)
	traffic.Summary = strings.NewReplacer(fewLarge, "", ", most of them small", "").Replace(traffic.Summary)
	return traffic
}

// Probed describes probes of some classes, in the rotation's mix of lengths up to an MTU.
// ect are the classes that are ECN-capable.
func Probed(classes []int, mtu int, ect ...int) *ProbedTraffic {
	class, size := "in the classes of that time", "of mostly small sizes"
	if len(classes) > 0 {
		class = "with DSCP " + ClassList(classes, ect)
	}
	if mtu > 0 {
		size = fmt.Sprintf("of up to %d bytes, most of them small", mtu)
	}
	marks := "ECN-capable packets"
	if len(ect) > 0 {
		marks = "packets with other ECN bits"
	}
	summary := fmt.Sprintf("This holds for UDP probes %s, %s. Harm to only TCP, %s, "+
		"or other ports or classes would not show%s.", class, size, marks, fewLarge)
	return &ProbedTraffic{Protocol: "udp", DSCP: classes, MaxBytes: mtu, ECT: ect, ECNCapable: len(ect) > 0, Summary: summary}
}

// ClassList writes DSCP values for people.
func ClassList(classes, ect []int) string {
	var words []string
	for _, dscp := range classes {
		word := strconv.Itoa(dscp)
		if slices.Contains(ect, dscp) {
			word += " (ECN-capable)"
		}
		words = append(words, word)
	}
	return strings.Join(words, ", ")
}
