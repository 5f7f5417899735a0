package api

import (
	"net/netip"
	"time"
)

// PathRevocations gives an operator a []Revocation on GET. POST takes a RevokeRequest, and answers likewise.
const PathRevocations = "/v1/revocations"

// Revocation shuts out agents' credentials. It has one of Host, Certificate and Shared.
type Revocation struct {
	Host        string `json:"host,omitempty"`        // all that were issued to this host until At, and its use of agent.pem
	Certificate string `json:"certificate,omitempty"` // the one with this SHA-256 fingerprint, in hex
	Shared      bool   `json:"shared,omitempty"`      // every agent.pem
	// HostID is the machine that is revoked. Host is what the topology calls it, or called it last.
	HostID StableID `json:"host_id,omitempty"`
	By     string   `json:"by,omitempty"`
	Note   string   `json:"note,omitempty"`
	// At, in a request, is the clock of whoever issues hosts' files. If it is zero, the collectors' stands in.
	At time.Time `json:"at"`
	// Backdated stands in for At for a certificate from the operator's own authority, which may start before it was issued.
	Backdated time.Time `json:"backdated,omitzero"`
	// Spares are the other hosts whose names were Host and a domain. Their certificates are not Host's.
	Spares []string `json:"spares,omitempty"`
	// Vacated are the addresses that Host has lost since, and no host has had. A new name that takes one over is revoked too.
	Vacated []netip.Addr `json:"vacated,omitempty"`
	// Reassigned is when a load gave the name to another machine, after Host had left. That machine may use agent.pem.
	Reassigned Instant `json:"reassigned,omitempty"`
	// Formerly are the names that Host had before. Its certificates for those are covered too, whoever has the names now.
	Formerly []LostName `json:"formerly,omitempty"`
}

// LostName is a host's former name, and which certificates for it the host may have.
type LostName struct {
	Name   string    `json:"name"`
	Until  time.Time `json:"until"`            // when it lost the name
	Shown  time.Time `json:"shown,omitzero"`   // the latest start of any that had been used by then, whatever the clocks said
	After  time.Time `json:"after,omitzero"`   // those that start no later are from the name's previous holders
	Spares []string  `json:"spares,omitempty"` // as in Revocation
}

// RevokeRequest adds revocations, or lifts them.
type RevokeRequest struct {
	Revocations []Revocation `json:"revocations"`
	Lift        bool         `json:"lift,omitempty"`
}
