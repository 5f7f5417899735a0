// Package finding turns decided faults and their hits into findings, and follows each through its life.
// It does no I/O, and it never edits a place.
package finding

import (
	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/row"
	"dropsight/internal/locate/watch"
	"dropsight/internal/topology"
)

// Hosts is what a Book needs to know about hosts, and to say of them.
type Hosts interface {
	Stepped(host string, during interval.Interval) bool
	Unseen(host string) string
	Trouble(host string, cause api.Cause, during interval.Interval, detail string)
}

// Fleet is what a Book asks about the fleet. Without a topology it uses only Hosts and Probed.
type Fleet struct {
	Hosts Hosts
	// Probed reports whether both hosts of a five-tuple vouch that they probed for most of an interval.
	Probed func(api.Tuple, interval.Interval) bool
	Rows   row.Source
	// Baseline returns the share of probes that a link loses while it is healthy.
	Baseline func(topology.LinkID) float64
	// Assumption returns a sentence on what naming a link takes for granted, or nothing.
	Assumption func(topology.LinkID) string
}

// Book holds the findings about the fabric.
type Book struct{}

// New returns a Book that carries on those of the saved findings which are about the fabric.
func New(locate.Start, Fleet) *Book { return &Book{} }

// Hit takes note of a hit that is new or has changed.
func (*Book) Hit(*row.Hit) {}

// Step takes in the faults that were just decided, and returns the findings to save.
func (*Book) Step([]watch.Fault, *publish.Publisher) []api.Finding { return nil }

// Settled returns the last report, up to the given one, whose flips are all in saved findings.
func (*Book) Settled(seq uint64) uint64 { return seq }
