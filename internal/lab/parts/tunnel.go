package parts

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A pipe rests between its writes, so that a part makes about as many however many others there are. Between
	// machines, a write costs far more than its bytes. Every pipe of the fabric is busy, so those rest longer, but
	// for well under the 20 ms that agents call a delay.
	fabricRestPerPart, managementRestPerPart = 200 * time.Microsecond, 60 * time.Microsecond
	leastRest, mostRest                      = 500 * time.Microsecond, 8 * time.Millisecond
	// mostQueued is how many bytes may wait for one part. Messages beyond it are lost.
	mostQueued = 32 << 20
	// A batch that took heldUp counts as a stall of the lab. One that took tooLate counts as lost, since agents
	// would soon take it for that.
	heldUp, tooLate = 100 * time.Millisecond, time.Second

	// A batch starts with its length, the lab's time of its first message, and whether it ends a Flush.
	// Each message starts with its own length.
	batchHeader, messageHeader = 4 + 8 + 1, 4
)

var be = binary.BigEndian

// Tunnel carries messages between every two parts, in order. It counts each one that it loses or delivers too late.
type Tunnel struct {
	clock *Clock
	pipes map[int]*pipe
	sent  atomic.Uint64 // bytes

	mu     sync.Mutex
	drops  map[string]uint64
	stalls [][2]time.Time
	delays [heldUp/time.Millisecond + 1]uint64 // messages, by the whole milliseconds that their batches took
}

// pipe is the connection with one part.
type pipe struct {
	to, from string // its two directions, in words
	conn     net.Conn
	wake     chan struct{} // there is a batch to write
	flushed  chan struct{} // the other part's Flush has come through, or nothing more will

	mu       sync.Mutex
	batch    []byte
	messages uint64
	closed   bool
}

func (m *Mesh) openTunnel(ctx context.Context, purpose int, name string, restPerPart time.Duration) (*Tunnel, error) {
	t := &Tunnel{clock: m.Clock, pipes: map[int]*pipe{}, drops: map[string]uint64{}}
	for _, part := range m.others() {
		conn, err := m.meet(ctx, part, purpose)
		if err != nil {
			t.close()
			return nil, err
		}
		t.pipes[part] = &pipe{
			to:   fmt.Sprintf("the %s from part %d to part %d", name, m.Index, part),
			from: fmt.Sprintf("the %s from part %d to part %d", name, part, m.Index),
			conn: conn, wake: make(chan struct{}, 1), flushed: make(chan struct{}),
		}
		go t.write(t.pipes[part], min(max(leastRest, restPerPart*time.Duration(len(m.Peers))), mostRest))
	}
	return t, nil
}

// Send queues a copy of the message for a part. It never waits.
func (t *Tunnel) Send(part int, message []byte) {
	p := t.pipes[part]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.batch) > mostQueued {
		t.Drop(p.to, 1)
		return
	}
	t.begin(p)
	p.batch = append(be.AppendUint32(p.batch, uint32(len(message))), message...)
	p.messages++
}

// begin starts a batch unless one is waiting. The caller holds p.mu.
func (t *Tunnel) begin(p *pipe) {
	if len(p.batch) == 0 {
		p.batch = append(p.batch, make([]byte, batchHeader)...)
		be.PutUint64(p.batch[4:], uint64(t.clock.Now().UnixNano()))
		p.wake <- struct{}{}
	}
}

func (t *Tunnel) write(p *pipe, rest time.Duration) {
	var batch []byte
	for range p.wake {
		p.mu.Lock()
		batch, p.batch = p.batch, batch[:0]
		messages := p.messages
		p.messages = 0
		p.mu.Unlock()
		be.PutUint32(batch, uint32(len(batch)-batchHeader))
		if _, err := p.conn.Write(batch); err != nil {
			t.Drop(p.to, messages)
		}
		t.sent.Add(uint64(len(batch)))
		time.Sleep(rest)
	}
}

// Receive passes on each part's messages, from a goroutine for that part. They are valid only during the call.
// It must be called once.
func (t *Tunnel) Receive(handle func(part int, message []byte)) {
	for part, p := range t.pipes {
		go func() {
			flushed := sync.OnceFunc(func() { close(p.flushed) })
			t.read(p, flushed, func(message []byte) { handle(part, message) })
			t.Drop(p.from, 1) // it broke, and what it held is unknown
			p.conn.Close()
			flushed()
		}()
	}
}

func (t *Tunnel) read(p *pipe, flushed func(), handle func([]byte)) {
	var body []byte
	for in, header := bufio.NewReaderSize(p.conn, 1<<16), make([]byte, batchHeader); ; {
		if _, err := io.ReadFull(in, header); err != nil || be.Uint32(header) > 2*mostQueued {
			return
		}
		size := int(be.Uint32(header))
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(in, body); err != nil {
			return
		}
		var messages uint64
		for rest := body; len(rest) > 0; messages++ {
			if len(rest) < messageHeader || int(be.Uint32(rest)) > len(rest)-messageHeader {
				return
			}
			end := messageHeader + int(be.Uint32(rest))
			handle(rest[messageHeader:end])
			rest = rest[end:]
		}
		t.noteDelay(p, time.Unix(0, int64(be.Uint64(header[4:]))), messages)
		if header[batchHeader-1] != 0 {
			flushed()
		}
	}
}

func (t *Tunnel) noteDelay(p *pipe, sent time.Time, messages uint64) {
	now := t.clock.Now()
	took := max(now.Sub(sent), 0)
	if took >= tooLate {
		t.Drop(p.from+", which was late", messages)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.delays[min(took, heldUp)/time.Millisecond] += messages
	if messages > 0 && took >= heldUp {
		t.stalls = append(t.stalls, [2]time.Time{sent, now})
	}
}

// Delay returns the time, rounded up to milliseconds, within which that share of the messages has arrived.
func (t *Tunnel) Delay(share float64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all, quicker uint64
	for _, n := range t.delays {
		all += n
	}
	ms := 0
	for ; float64(quicker) < share*float64(all); ms++ {
		quicker += t.delays[ms]
	}
	return time.Duration(ms) * time.Millisecond
}

// Flush returns once all that the other parts sent before their own Flush has arrived, or counts as lost.
// Each part calls it once.
func (t *Tunnel) Flush(ctx context.Context) {
	for _, p := range t.pipes {
		p.mu.Lock()
		if !p.closed {
			t.begin(p)
			p.batch[batchHeader-1] = 1
		}
		p.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(ctx, silence/3)
	defer cancel()
	for _, p := range t.pipes {
		select {
		case <-p.flushed:
		case <-ctx.Done():
			t.Drop(p.from+", which hangs", 1)
		}
	}
}

// Drop counts messages that were lost by accident, in the tunnel or at its ends.
func (t *Tunnel) Drop(where string, messages uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if messages > 0 {
		t.drops[where] += messages
	}
}

// Trouble returns what was lost, by where, and from when to when in the lab's time batches were held up.
func (t *Tunnel) Trouble() (drops map[string]uint64, stalls [][2]time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.drops), slices.Clone(t.stalls)
}

// Sent returns how many bytes this part has sent.
func (t *Tunnel) Sent() uint64 { return t.sent.Load() }

func (t *Tunnel) close() {
	if t == nil {
		return
	}
	for _, p := range t.pipes {
		p.conn.Close()
		p.mu.Lock()
		if !p.closed {
			p.closed = true
			close(p.wake)
		}
		p.mu.Unlock()
	}
}
