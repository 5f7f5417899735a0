package api

import "net/netip"

// A challenge is a UDP datagram between these ports.
const ChallengeFromPort, ChallengeToPort = 28670, 28671

// Challenge has an agent send a token to another host's address. An agent that claims that host from a new place,
// without its secret, proves that it has the address by returning the token.
type Challenge struct {
	From  netip.Addr `json:"from"`
	To    netip.Addr `json:"to"`
	Token string     `json:"token"`
}
