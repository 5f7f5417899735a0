// Package dirlock gives one process a data directory.
package dirlock

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"dropsight/internal/durable"
)

// Take creates the directory if need be, and locks it until the result is closed. That needs no room on the disk.
// user says what kind of process would hold it, for the error.
func Take(path, user string) (*os.File, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		dir.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is in use by another %s", path, user)
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return dir, nil
}
