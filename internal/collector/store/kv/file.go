package kv

import (
	"errors"
	"io"
	"os"

	"dropsight/internal/durable"
)

// Rename moves a file within its directory, and returns once the move is on disk.
func Rename(from, to string) error { return durable.Rename(from, to) }

// Receive saves what Tx.WriteTo wrote as a new file at path, and checks it. On failure it leaves no file.
func Receive(path string, r io.Reader) error {
	return Assemble(path, func(f *os.File) error {
		_, err := io.Copy(f, r)
		return err
	})
}

// Assemble is Receive for a file that write puts together.
func Assemble(path string, write func(*os.File) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(write(f), f.Sync(), f.Close()); err == nil {
		err = Check(path)
	}
	if err != nil {
		_ = os.Remove(path)
	}
	return err
}
