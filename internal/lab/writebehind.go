package lab

import (
	"io"
	"slices"
)

// writeBehind keeps in memory what a disk has yet to take. Forwarders wait for the truth log, so a disk that hung
// would stop the fabric, which would then release more at once than the hosts' rings hold.
// It is not safe for concurrent use.
type writeBehind struct {
	disk io.Writer
	last chan error // gives the first error, once all writes so far are done
}

func (w *writeBehind) Write(p []byte) (int, error) {
	data, before, done := slices.Clone(p), w.last, make(chan error, 1)
	w.last = done
	go func() {
		err := <-before
		if err == nil {
			_, err = w.disk.Write(data)
		}
		done <- err
	}()
	return len(p), nil
}

// wait returns once all is written.
func (w *writeBehind) wait() error {
	err := <-w.last
	w.last <- err
	return err
}

// writeBehind makes the log wait for its disk only in flush. It comes before the first add.
func (t *truthLog) writeBehind(disk io.Writer) {
	t.behind = &writeBehind{disk, make(chan error, 1)}
	t.behind.last <- nil
	t.out.Reset(t.behind)
}
