package replica

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"

	"dropsight/internal/collector/store/kv"
)

// A patch is a state file less the blocks that its receiver's file has in the same places.
// It follows a snapshot that took so long that the log has moved on, and is shorter each time if the link outruns the writes.
//
// Each block is its length in four bytes and its content, or a length of 0 and its SHA-256.
const (
	pathSums  = PathPrefix + "sums"
	pathPatch = PathPrefix + "patch"

	blockSize  = 64 << 10
	sumsAtOnce = 1024
)

type blockSum = [sha256.Size]byte

// askSums returns the sums of the whole blocks of a node's state file.
func (s *session) askSums(address string) (sums []blockSum, err error) {
	for {
		ctx, cancel := context.WithTimeout(s.ctx, stallTimeout)
		reply, err := s.request(ctx, s.calling, address, pathSums, bytes.NewReader(binary.BigEndian.AppendUint32(nil, uint32(len(sums)))))
		if cancel(); err != nil || len(reply) < sha256.Size {
			return sums, err
		}
		for ; len(reply) >= sha256.Size; reply = reply[sha256.Size:] {
			sums = append(sums, blockSum(reply))
		}
	}
}

// serveSums reads the file outside any transaction, since applyPatch checks each block again.
func (s *session) serveSums(w http.ResponseWriter, r *http.Request) error {
	var first uint32
	if err := binary.Read(r.Body, binary.BigEndian, &first); err != nil {
		return err
	}
	file, err := os.Open(s.disk.path(stateFile))
	if err != nil {
		return err
	}
	defer file.Close()
	var sums []byte
	block := make([]byte, blockSize)
	for i := range int64(sumsAtOnce) {
		if _, err := file.ReadAt(block, (int64(first)+i)*blockSize); err != nil {
			break
		}
		sum := sha256.Sum256(block)
		sums = append(sums, sum[:]...)
	}
	_, _ = w.Write(sums)
	return nil
}

// writePatch writes a file as a patch for one that has these sums.
func writePatch(w io.Writer, file io.Reader, theirs []blockSum) error {
	out, block := bufio.NewWriter(w), make([]byte, blockSize)
	for i := 0; ; i++ {
		n, err := io.ReadFull(file, block)
		if errors.Is(err, io.EOF) {
			return out.Flush()
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		content := block[:n]
		if sum := sha256.Sum256(content); i < len(theirs) && sum == theirs[i] {
			n, content = 0, sum[:]
		}
		if _, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(n)), content...)); err != nil {
			return err
		}
	}
}

// applyPatch puts a file together. It turns to the old one only after the whole patch, so that the sender never waits for that.
func applyPatch(file io.WriterAt, patch io.Reader, old io.ReaderAt) error {
	in, block, kept := bufio.NewReader(patch), make([]byte, blockSize), map[int64]blockSum{}
	var end int64
	for ; ; end += blockSize {
		var n uint32
		err := binary.Read(in, binary.BigEndian, &n)
		if errors.Is(err, io.EOF) {
			break
		}
		switch {
		case err != nil:
		case n > blockSize:
			err = errors.New("the patch has too large a block")
		case n == 0:
			_, err = io.ReadFull(in, block[:sha256.Size])
			kept[end] = blockSum(block)
		default:
			if _, err = io.ReadFull(in, block[:n]); err == nil {
				_, err = file.WriteAt(block[:n], end)
			}
		}
		if err != nil {
			return err
		}
	}
	for at := int64(0); at < end; at += blockSize {
		if sum, ok := kept[at]; !ok {
			continue
		} else if _, err := old.ReadAt(block, at); err != nil || sha256.Sum256(block) != sum {
			return errors.New("its state file has changed since the patch was made")
		}
		if _, err := file.WriteAt(block, at); err != nil {
			return err
		}
	}
	return nil
}

// receivePatch is receiveState for a patch to this node's file.
func (s *session) receivePatch(path string, patch io.Reader, formats Formats) (meta, error) {
	old, err := os.Open(s.disk.path(stateFile))
	if err != nil {
		return meta{}, err
	}
	defer old.Close()
	if err := kv.Assemble(path, func(file *os.File) error { return applyPatch(file, patch, old) }); err != nil {
		return meta{}, err
	}
	return readReceived(path, formats)
}
