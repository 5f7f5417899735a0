package parts

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// farewell is the topic of a part's last letter, whose body is its reason to leave.
	farewell = "farewell"
	// mailboxSize is how many letters of one topic may wait before their sender does: ten minutes of the truth,
	// which the judge does not take in while it works out a score.
	mailboxSize = 6000
)

// letter is a value that one part tells another.
type letter struct {
	Topic string
	Body  []byte
}

type mailbox struct {
	from  int
	topic string
}

// channel carries letters between the judge and another part, in order.
type channel struct {
	conn  net.Conn
	ended chan struct{} // closed when the other side has left

	mu  sync.Mutex
	out *gob.Encoder
}

func newChannel(conn net.Conn) *channel {
	return &channel{conn: conn, ended: make(chan struct{}), out: gob.NewEncoder(conn)}
}

// send reports no error, since the channel's reader meets the same and knows the reason.
func (c *channel) send(l letter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Join(c.conn.SetWriteDeadline(time.Now().Add(silence)), c.out.Encode(l)) != nil {
		time.AfterFunc(time.Second, func() { c.conn.Close() })
	}
}

// leave gives the other side a moment to read all that was sent, which closing could discard.
func (c *channel) leave(reason error) {
	if reason == nil {
		reason = errors.New("its run is over")
	}
	c.send(letter{farewell, []byte(reason.Error())})
	select {
	case <-c.ended:
	case <-time.After(2 * time.Second):
	}
	c.conn.Close()
}

// listenTo sorts a part's letters into mailboxes, and ends the lab when that part leaves.
func (m *Mesh) listenTo(part int, c *channel) {
	defer close(c.ended)
	defer c.conn.Close()
	for in := gob.NewDecoder(c.conn); ; {
		var l letter
		err := errors.Join(c.conn.SetReadDeadline(time.Now().Add(silence)), in.Decode(&l))
		switch {
		case err != nil:
			m.abort(fmt.Errorf("%s is gone: %w", m.name(part), err))
			return
		case l.Topic == farewell:
			m.abort(fmt.Errorf("%s left: %s", m.name(part), l.Body))
			return
		case l.Topic == timeTopic && m.Index == Judge:
			c.send(letter{timeTopic, encode(m.Clock.Now())})
		default:
			m.mailbox(part, l.Topic) <- l.Body
		}
	}
}

func (m *Mesh) mailbox(from int, topic string) chan []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := mailbox{from, topic}
	if m.mail[key] == nil {
		m.mail[key] = make(chan []byte, mailboxSize)
	}
	return m.mail[key]
}

func encode(value any) []byte {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(value); err != nil {
		panic(err) // only a type can be at fault
	}
	return body.Bytes()
}

// Tell sends the judge a value. The judge may tell itself.
func Tell[T any](m *Mesh, topic string, value T) {
	if m.Index == Judge {
		m.mailbox(Judge, topic) <- encode(value)
	} else {
		m.channels[Judge].send(letter{topic, encode(value)})
	}
}

// Hear waits for a part's next value on a topic. What a part said before it left is still heard.
func Hear[T any](ctx context.Context, m *Mesh, from int, topic string) (value T, err error) {
	var body []byte
	box := m.mailbox(from, topic)
	select {
	case body = <-box:
	case <-ctx.Done():
		if len(box) == 0 {
			return value, context.Cause(ctx)
		}
		body = <-box
	}
	err = gob.NewDecoder(bytes.NewReader(body)).Decode(&value)
	return value, err
}

// Gather gives the judge the values of all other parts, which get none and do not wait.
func Gather[T any](ctx context.Context, m *Mesh, topic string, own T) (others []T, err error) {
	if m.Index != Judge {
		Tell(m, topic, own)
		return nil, nil
	}
	for _, part := range m.others() {
		value, err := Hear[T](ctx, m, part, topic)
		if err != nil {
			return nil, err
		}
		others = append(others, value)
	}
	return others, nil
}

// Announce returns the judge's value in every part.
func Announce[T any](ctx context.Context, m *Mesh, topic string, value T) (T, error) {
	if m.Index != Judge {
		return Hear[T](ctx, m, Judge, topic)
	}
	l := letter{topic, encode(value)}
	for _, c := range m.channels {
		c.send(l)
	}
	return value, nil
}

// Meet returns once all parts have called it with that topic.
func Meet(ctx context.Context, m *Mesh, topic string) error {
	if _, err := Gather(ctx, m, topic, true); err != nil {
		return err
	}
	_, err := Announce(ctx, m, topic, true)
	return err
}
