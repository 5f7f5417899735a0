// Package stream carries an agent's small requests side by side on one connection.
//
// Under HTTP/1.1 a heartbeat waits for the upload before it, and the wait for news needs a connection of its own.
// So once a collector has offered it, a request asks to upgrade its connection.
// A collector that agrees answers 101, and from then on both ends send frames,
// the first of which is the reply to that request. One that does not agree answers as ever. See journal/one-stream.md.
package stream

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
)

const (
	// protocol is the value of the Upgrade header.
	protocol = "dropsight-stream"
	// MaxBody is the largest body of a request on a stream. A larger one would hold the others up.
	MaxBody = 32 << 10
	maxHead = 16 << 10
	// maxCalls is more than an agent has under way.
	maxCalls = 8
)

// A frame is the number of its call, the lengths of its head and of its body, and then those two.
// The head is lines: a request's method and target or a reply's status, and then each header's name and its value.
const prefixSize = 4 + 4 + 4

var errFrame = errors.New("a frame of the stream is malformed")

type frame struct {
	call     uint32
	first    string // line of the head
	header   http.Header
	bodySize int64
}

// encode returns the frame without its body, and with room for that. Headers with a line break are left out.
func (f *frame) encode() []byte {
	data := append(make([]byte, prefixSize, 256+f.bodySize), f.first...)
	for name, values := range f.header {
		if len(values) > 0 && !strings.Contains(values[0], "\n") {
			data = append(append(data, '\n'), name...)
			data = append(append(data, '\n'), values[0]...)
		}
	}
	binary.BigEndian.PutUint32(data, f.call)
	binary.BigEndian.PutUint32(data[4:], uint32(len(data)-prefixSize))
	binary.BigEndian.PutUint32(data[8:], uint32(f.bodySize))
	return data
}

// readFrame reads up to the frame's body. prefix is room for its start.
func readFrame(in io.Reader, prefix *[prefixSize]byte) (f frame, err error) {
	if _, err := io.ReadFull(in, prefix[:]); err != nil {
		return f, err
	}
	f.call, f.bodySize = binary.BigEndian.Uint32(prefix[:]), int64(binary.BigEndian.Uint32(prefix[8:]))
	headSize := binary.BigEndian.Uint32(prefix[4:])
	if headSize > maxHead {
		return f, errFrame
	}
	head := make([]byte, headSize)
	if _, err := io.ReadFull(in, head); err != nil {
		return f, err
	}
	lines := strings.Split(string(head), "\n")
	if len(lines)%2 == 0 {
		return f, errFrame
	}
	f.first, f.header = lines[0], make(http.Header, len(lines)/2)
	for i := 1; i < len(lines); i += 2 {
		f.header[lines[i]] = lines[i+1 : i+2 : i+2]
	}
	return f, nil
}

func (f *frame) readBody(in io.Reader) ([]byte, error) {
	if f.bodySize > MaxBody {
		return nil, errFrame
	}
	body := make([]byte, f.bodySize)
	_, err := io.ReadFull(in, body)
	return body, err
}
