package lab

import (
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
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := l.out.WriteFile(filepath.Join(TapesDir, filepath.Base(path)), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}
