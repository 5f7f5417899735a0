package tape

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// MostBytes bounds the tapes of one folder, unless two are written at once.
const MostBytes = 128 << 20

var errFull = errors.New("the folder of tapes is full")

// Create returns the file for the next tape in dir: 001.tape, 002.tape and so on. Processes may share dir.
func Create(dir string) (io.WriteCloser, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	room := int64(MostBytes)
	for n := 1; ; n++ {
		path := filepath.Join(dir, fmt.Sprintf("%03d.tape", n))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err == nil {
			return &bounded{file, room}, nil
		}
		if !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		if earlier, err := os.Stat(path); err == nil {
			room -= earlier.Size()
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
