package tape

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var errFull = errors.New("the folder of tapes is full")

// Create returns the file for the next tape in dir: 001.tape, 002.tape and so on. Processes may share dir.
// A tape ends before it has taken half of the room that was free when it began.
func Create(dir string) (io.WriteCloser, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	var space unix.Statfs_t
	if err := unix.Statfs(dir, &space); err != nil {
		return nil, err
	}
	room := int64(space.Bavail) * space.Bsize / 2
	for n := 1; ; n++ {
		path := filepath.Join(dir, fmt.Sprintf("%03d.tape", n))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err == nil {
			return &bounded{file, room}, nil
		}
		if !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
}

type bounded struct {
	io.WriteCloser
	room int64
}

func (b *bounded) Write(p []byte) (int, error) {
	if b.room -= int64(len(p)); b.room < 0 {
		return 0, errFull
	}
	return b.WriteCloser.Write(p)
}
