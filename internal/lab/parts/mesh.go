package parts

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"dropsight/internal/clock"
)

const (
	// joinTime is how long a part waits for the others to be started.
	joinTime = 2 * time.Minute
	// silence is how long a part may say nothing before it counts as gone.
	silence = 30 * time.Second
)

// The purposes of a connection. The queries of collector i have firstCollector+i.
const (
	forExchange = iota
	forFabric
	forManagement
	firstCollector
)

// hello opens every connection. The answer is the listener's Lab.
type hello struct {
	Lab           [sha256.Size]byte
	From, Purpose uint16
}

// Network reaches the other machines.
type Network interface {
	Listen(network, address string) (net.Listener, error)
	Dial(network, address string) (net.Conn, error)
}

// Mesh is one part's connections to the others.
type Mesh struct {
	Place
	Clock              *Clock
	Fabric, Management *Tunnel

	network  Network
	lab      [sha256.Size]byte
	listener net.Listener
	abort    context.CancelCauseFunc
	channels map[int]*channel // the judge's to every part, or a part's to the judge

	mu         sync.Mutex
	accepted   map[hello]chan net.Conn
	mail       map[mailbox]chan []byte
	collectors func(i int, conn net.Conn)
}

// Join returns once this part is connected to all others and knows the lab's time.
// Parts must agree on identity. If one leaves or falls silent, the context that Join returns ends with the reason.
func Join(ctx context.Context, network Network, place Place, identity []byte) (*Mesh, context.Context, error) {
	m := &Mesh{
		Place: place, Clock: newClock(), network: network, channels: map[int]*channel{},
		lab:      sha256.Sum256(fmt.Appendln(nil, len(place.Peers), identity)),
		accepted: map[hello]chan net.Conn{}, mail: map[mailbox]chan []byte{},
	}
	var err error
	if m.listener, err = network.Listen("tcp", place.listenAddress()); err != nil {
		return nil, nil, err
	}
	ctx, m.abort = context.WithCancelCause(ctx)
	go m.accept()
	if err := m.connect(ctx); err != nil {
		m.Leave(err)
		return nil, nil, err
	}
	return m, ctx, nil
}

func (m *Mesh) connect(ctx context.Context) (err error) {
	joining, cancel := context.WithTimeoutCause(ctx, joinTime, fmt.Errorf("it did not join within %s", joinTime))
	defer cancel()
	if m.Fabric, err = m.openTunnel(joining, forFabric, "tunnel", fabricRestPerPart); err != nil {
		return err
	}
	if m.Management, err = m.openTunnel(joining, forManagement, "management tunnel", managementRestPerPart); err != nil {
		return err
	}
	for _, part := range m.others() {
		if part == Judge || m.Index == Judge {
			conn, err := m.meet(joining, part, forExchange)
			if err != nil {
				return err
			}
			m.channels[part] = newChannel(conn)
		}
	}
	for part, c := range m.channels {
		go m.listenTo(part, c)
	}
	return m.followJudge(ctx)
}

// meet returns the connection with a part for that purpose. The later of the two dials.
func (m *Mesh) meet(ctx context.Context, part, purpose int) (conn net.Conn, err error) {
	if part > m.Index {
		select {
		case conn = <-m.arrivals(hello{m.lab, uint16(part), uint16(purpose)}):
			return conn, nil
		case <-ctx.Done():
			return nil, fmt.Errorf("%s: %w", m.name(part), context.Cause(ctx))
		}
	}
	for {
		if conn, err = m.dial(part, purpose); err == nil {
			return conn, nil
		}
		if errors.Is(err, errOtherLab) || !clock.Sleep(ctx, 100*time.Millisecond) {
			return nil, fmt.Errorf("%s: %w", m.name(part), errors.Join(context.Cause(ctx), err))
		}
	}
}

var errOtherLab = errors.New("it has another scenario, version or number of parts")

func (m *Mesh) dial(part, purpose int) (net.Conn, error) {
	conn, err := m.network.Dial("tcp", m.Peers[part])
	if err != nil {
		return nil, err
	}
	var theirs [sha256.Size]byte
	err = within(conn, func() error {
		if err := binary.Write(conn, binary.BigEndian, hello{m.lab, uint16(m.Index), uint16(purpose)}); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, theirs[:])
		return err
	})
	if err == nil && theirs != m.lab {
		err = errOtherLab
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// within bounds a greeting.
func within(conn net.Conn, greet func() error) error {
	return errors.Join(conn.SetDeadline(time.Now().Add(silence)), greet(), conn.SetDeadline(time.Time{}))
}

func (m *Mesh) accept() {
	for {
		conn, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go m.welcome(conn)
		}
	}
}

// welcome closes whatever connection is not of this lab, which goes on without it.
func (m *Mesh) welcome(conn net.Conn) {
	var h hello
	err := within(conn, func() error {
		if err := binary.Read(conn, binary.BigEndian, &h); err != nil {
			return err
		}
		_, err := conn.Write(m.lab[:])
		return err
	})
	if err == nil && h.Lab == m.lab && h.Purpose < firstCollector {
		select {
		case m.arrivals(h) <- conn:
			return
		default:
		}
	}
	defer conn.Close()
	m.mu.Lock()
	serve := m.collectors
	m.mu.Unlock()
	if err == nil && h.Lab == m.lab && h.Purpose >= firstCollector && serve != nil {
		serve(int(h.Purpose-firstCollector), conn)
	}
}

func (m *Mesh) arrivals(h hello) chan net.Conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.accepted[h] == nil {
		m.accepted[h] = make(chan net.Conn, 1)
	}
	return m.accepted[h]
}

// DialCollector connects to the API of collector i, which that part runs.
func (m *Mesh) DialCollector(part, i int) (net.Conn, error) { return m.dial(part, firstCollector+i) }

// ServeCollectors hands serve the connections that other parts make with DialCollector.
func (m *Mesh) ServeCollectors(serve func(i int, conn net.Conn)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collectors = serve
}

// Leave closes the mesh. If there is a reason, the others end with it.
func (m *Mesh) Leave(reason error) {
	m.listener.Close()
	for _, c := range m.channels {
		c.leave(reason)
	}
	m.Fabric.close()
	m.Management.close()
	m.abort(reason)
}

func (m *Mesh) name(part int) string { return fmt.Sprintf("part %d (%s)", part, m.Peers[part]) }
