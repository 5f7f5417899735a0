// Package api holds the messages that agents, collectors and viewers exchange.
// Agents speak CBOR and viewers JSON; both use the json field names.
package api

import "time"

// Instant is a point on the fleet timeline, in microseconds.
//
// The timeline is elapsed time, counted by the collectors' leader and carried
// across failovers. Agents place themselves on it through heartbeats whose
// round trip was short. It never follows a step of anyone's wall clock.
type Instant int64

// Add returns t+d.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d.Microseconds()) }

// Time returns t as a time.Time, for libraries that only take differences.
func (t Instant) Time() time.Time { return time.UnixMicro(int64(t)) }

// Sub returns t-u.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t-u) * time.Microsecond }
