package api

import (
	"fmt"
	"strings"
)

// ProbedTraffic is the traffic for which an answer holds. A fault that picks only other packets would not show.
type ProbedTraffic struct {
	Protocol string `json:"protocol"`
	// DSCP holds the classes that were probed throughout, and MaxBytes the largest IP length.
	// Each is left out if it is not known.
	DSCP       []int  `json:"dscp,omitempty"`
	MaxBytes   int    `json:"max_bytes,omitempty"`
	ECNCapable bool   `json:"ecn_capable"`
	Summary    string `json:"summary"` // for people
}

// Probed describes probes of some classes, in the rotation's mix of lengths up to an MTU.
func Probed(classes []int, mtu int) *ProbedTraffic {
	class, size := "in the classes of that time", "of mostly small sizes"
	if len(classes) > 0 {
		class = "with DSCP " + strings.ReplaceAll(strings.Trim(fmt.Sprint(classes), "[]"), " ", ", ")
	}
	if mtu > 0 {
		size = fmt.Sprintf("of up to %d bytes, most of them small", mtu)
	}
	summary := fmt.Sprintf("This holds for UDP probes %s, %s. Harm to only TCP, ECN-capable packets, "+
		"or other ports or classes would not show, and faint loss of only large packets may not.", class, size)
	return &ProbedTraffic{Protocol: "udp", DSCP: classes, MaxBytes: mtu, Summary: summary}
}
