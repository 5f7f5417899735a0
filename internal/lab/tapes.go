package lab

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// TapesDir holds what each leader's locator was told.
const TapesDir = "tapes"

// keepTapes copies the tapes to the output. Collectors write them to memory, so that no disk holds up a leader.
func (l *lab) keepTapes() error {
	paths, _ := filepath.Glob(inside(TapesDir, "*")) // the pattern is valid
	if err := l.out.MkdirAll(TapesDir, 0o755); err != nil {
		return err
	}
	for _, path := range paths {
		if err := l.keepTape(path); err != nil {
			return err
		}
	}
	return nil
}

func (l *lab) keepTape(path string) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := l.out.Create(filepath.Join(TapesDir, filepath.Base(path)))
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Close())
}
