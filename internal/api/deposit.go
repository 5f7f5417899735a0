package api

// MaxDeposit is the most bytes in Deposit.Sealed.
const MaxDeposit = 1 << 16

// Deposit is a copy of the revocations, or of a part of them, which an agent keeps for the collectors
// in case they are restored from a backup. Only collectors can read or make one.
type Deposit struct {
	Revision uint64 `json:"revision"` // grows with each change by an operator
	// Sealed is in a heartbeat only after a reply with WantsDeposit.
	Sealed []byte `json:"sealed,omitempty"`
}
