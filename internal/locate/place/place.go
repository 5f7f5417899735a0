// Package place decides where faults are. It does no I/O, keeps no state and never reads findings.
package place
