package uplink

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
)

const (
	maxProofs     = 8
	maxTokenBytes = 64
	maxReads      = 256 // before one heartbeat
)

// sendChallenge makes one attempt. The leader asks again for as long as the other host is refused.
func sendChallenge(c api.Challenge) {
	from := net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.From, api.ChallengeFromPort))
	conn, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.To, api.ChallengeToPort)))
	if err == nil {
		defer conn.Close()
		_, err = conn.Write([]byte(c.Token))
	}
	if err != nil {
		slog.Warn("cannot help another host to prove its address", "address", c.To, "error", err)
	}
}

// proofs collects the tokens of challenges. Its socket is open only while the collectors refuse the agent its name.
type proofs struct {
	conn   *net.UDPConn
	tokens []string
}

func (p *proofs) listen() {
	if p.conn != nil {
		return
	}
	conn, err := net.ListenUDP("udp", &net.UDPAddr{Port: api.ChallengeToPort})
	if err != nil {
		slog.Warn("cannot prove this host's address", "error", err)
	}
	p.conn = conn
}

// collect returns the latest tokens, and waits for none.
func (p *proofs) collect() []string {
	if p.conn == nil {
		return nil
	}
	raw, _ := p.conn.SyscallConn() // neither this nor Control fails on an open socket
	_ = raw.Control(func(fd uintptr) {
		buffer := make([]byte, maxTokenBytes)
		for range maxReads {
			n, _, err := unix.Recvfrom(int(fd), buffer, unix.MSG_DONTWAIT)
			if err != nil {
				return
			}
			token := strings.ToValidUTF8(string(buffer[:n]), "")
			if !slices.Contains(p.tokens, token) {
				p.tokens = newest(append(p.tokens, token), maxProofs)
			}
		}
	})
	return slices.Clone(p.tokens)
}

func (p *proofs) close() {
	if p.conn != nil {
		p.conn.Close()
	}
	*p = proofs{}
}
