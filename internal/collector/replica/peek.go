package replica

import (
	"path/filepath"

	"dropsight/internal/collector/store/kv"
)

// Peek reads the state in the directory of a node that is not running. That state may be of any age.
func Peek(dir string, read func(*kv.Tx) error) error {
	db, err := kv.OpenReadOnly(filepath.Join(dir, stateFile))
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(read)
}
