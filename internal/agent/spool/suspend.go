package spool

import (
	"errors"
	"io/fs"

	"dropsight/internal/durable"
)

// suspendedFile is a state that must not be acted on as it stands. It gets there by a rename, which a full disk still allows.
const suspendedFile = "state.suspended"

// SuspendState hides the saved state from LoadState, until RestoreState or the next SaveState.
func (s *Spool) SuspendState() error {
	if err := durable.Rename(s.disk.path(stateFile), s.disk.path(suspendedFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RestoreState undoes SuspendState.
func (s *Spool) RestoreState() error {
	return durable.Rename(s.disk.path(suspendedFile), s.disk.path(stateFile))
}

// LoadSuspendedState is LoadState for the last state that was suspended.
func (s *Spool) LoadSuspendedState(v any) bool { return s.loadValue(suspendedFile, v) }
