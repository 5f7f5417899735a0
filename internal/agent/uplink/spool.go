package uplink

import (
	"iter"

	"dropsight/internal/api"
)

// Spool keeps an agent's reports and its cached orders. The methods are those of spool.Spool.
// The lab has one in memory, so that a process can play thousands of agents.
type Spool interface {
	Run() uint64
	Used() bool
	Secret() string
	Close() error

	Add(reports ...api.Report)
	Next() []api.Report
	Rest(batch []api.Report) []api.Report
	Acknowledged(reports []api.Report)
	Len() int

	SetAside(r api.Report) error
	Refused() iter.Seq[api.Report]
	LenRefused() int

	Err() error
	Damage() string
	DamageReported()

	SaveState(v any) error
	LoadState(v any) bool
	SuspendState() error
	RestoreState() error
	LoadSuspendedState(v any) bool
}
