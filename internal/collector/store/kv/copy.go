package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// copyHeadroom is the free space that a Copy must leave, unless it is smaller itself.
const copyHeadroom = 64 << 20

// ErrNoRoom means that a Copy would fill the disk, or that the directory takes no new file, as when it is out of inodes.
var ErrNoRoom = errors.New("there is no room for a copy of the data")

// Copy is what Tx.WriteTo writes, in a file without a name. It can be read at any pace,
// whereas the original cannot reuse its space while a transaction is open.
type Copy struct {
	*io.SectionReader
	io.Closer
}

// Copy makes one in a directory. It stops if ctx ends.
func (tx *Tx) Copy(ctx context.Context, dir string) (*Copy, error) {
	var space unix.Statfs_t
	need := uint64(tx.Size() + min(tx.Size(), copyHeadroom))
	if unix.Statfs(dir, &space) == nil && space.Blocks > 0 && space.Bavail*uint64(space.Bsize) < need {
		return nil, fmt.Errorf("%w: it needs %d MiB free in %s", ErrNoRoom, need>>20+1, dir)
	}
	file, err := os.CreateTemp(dir, "copy")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	defer context.AfterFunc(ctx, func() { file.Close() })()
	var size int64
	if err = os.Remove(file.Name()); err == nil {
		size, err = tx.WriteTo(file)
	}
	if err != nil {
		if file.Close(); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.EFBIG) {
			err = fmt.Errorf("%w: %w", ErrNoRoom, err)
		}
		return nil, err
	}
	return &Copy{io.NewSectionReader(file, 0, size), file}, nil
}
