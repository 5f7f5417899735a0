package creds

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"dropsight/internal/clock"
)

const (
	// A file is read again when it is used, at most this often.
	recheck = 5 * time.Second
	maxFile = 1 << 20
)

// followed is what a file last held that could be parsed. It is safe for concurrent use.
type followed[T any] struct {
	path  string
	parse func([]byte) (T, error)

	mu      sync.Mutex
	value   T
	content []byte // as last read, valid or not
	checked time.Duration
	version int
}

func follow[T any](path string, parse func([]byte) (T, error)) (*followed[T], error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	value, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &followed[T]{path: path, parse: parse, value: value, content: content, checked: clock.Mono()}, nil
}

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxFile))
}

// current also returns how often the value has been replaced.
func (f *followed[T]) current() (T, int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := clock.Mono(); now-f.checked >= recheck {
		f.checked = now
		if err := f.reload(); err != nil {
			slog.Warn("keeping the credentials in use", "file", f.path, "error", err)
		}
	}
	return f.value, f.version
}

// reload complains once about each content that it cannot use.
func (f *followed[T]) reload() error {
	content, err := readFile(f.path)
	if bytes.Equal(content, f.content) {
		return nil
	}
	f.content = content
	if err != nil {
		return err
	}
	value, err := f.parse(content)
	if err != nil {
		return err
	}
	f.value = value
	f.version++
	slog.Info("loaded new credentials", "file", f.path)
	return nil
}
