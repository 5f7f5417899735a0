package api

import (
	"fmt"
	"strings"
	"time"
)

// PathVerifyBatch takes a POST of a BatchRequest from an operator, and answers with a Batch.
// The leader keeps nothing between two, so a long test goes on through a failover.
const PathVerifyBatch = PathVerify + "/batch"

// TestWait is how long a request for a test may take: its time in the queue, and its probes under a low limit.
const TestWait = 30 * time.Minute

// IsTest reports whether a path is one that tests cables.
func IsTest(path string) bool { return strings.HasPrefix(path, PathVerify) }

// LeastTestSize is the IP length of the shortest probe that IPv4 and IPv6 both have.
const LeastTestSize = 112

// BatchRequest asks for a test of the next few cables of some switches, ports and findings.
type BatchRequest struct {
	Targets []string `json:"targets"`        // each is DEVICE, DEVICE:PORT or the id of a finding
	Skip    []string `json:"skip,omitempty"` // from Batch.Cables
	// Size, if set, is an IP length at which each cable is tested too. It is from LeastTestSize to the fleet's MTU.
	Size int    `json:"size,omitempty"`
	By   string `json:"by,omitempty"`
}

// Batch is the tests of the first few cables that were not skipped.
type Batch struct {
	// Cables names all those of the targets, and Tested those of the Results. None is left once Tested is empty.
	Cables  []string       `json:"cables"`
	Tested  []string       `json:"tested"`
	Results []Verification `json:"results"`
}

// SumTests returns what several tests of one cable show together. It is clean only if all were.
func SumTests(tests []Verification) Verification {
	sum, clean := tests[len(tests)-1], 0
	for _, v := range tests {
		if Worst(v.Outcome, sum.Outcome) != sum.Outcome {
			sum = v
		}
		if v.Outcome == Clean {
			clean++
		}
	}
	if len(tests) == 1 {
		return sum
	}
	note := fmt.Sprintf("; %d of %d tests were clean", clean, len(tests))
	if sum.Outcome == Clean {
		note = fmt.Sprintf(" in the last of %d tests, which were all clean", len(tests))
	}
	directions := make([]LinkTest, len(sum.Directions))
	for i, d := range sum.Directions {
		d.Sent, d.Lost, d.Corrupt, d.Summary = 0, 0, 0, d.Summary+note
		for _, v := range tests {
			if i < len(v.Directions) {
				other := v.Directions[i]
				d.Sent, d.Lost, d.Corrupt = d.Sent+other.Sent, d.Lost+other.Lost, d.Corrupt+other.Corrupt
			}
		}
		directions[i] = d
	}
	sum.Directions, sum.Summary = directions, sum.Summary+note
	return sum
}
