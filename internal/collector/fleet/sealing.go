package fleet

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"io"

	"dropsight/internal/api"
	"dropsight/internal/collector/identity"
	"dropsight/internal/creds"
)

// The purposes of the keys that seal a revokedCopy, and the bare list that version 0.7.0 left with agents.
const (
	copyPurpose = "revocations and lifts"
	listPurpose = "revocations"
)

// mostParts is far more than the longest list needs.
const mostParts = 1024

// revokedCopy is what an api.Deposit holds.
type revokedCopy struct {
	identity.Record
	Origin string `json:"origin"` // see store.OriginNote
	Group  string `json:"group"`  // that sealed it
}

// sealCopy returns a copy in as many parts as it takes for agents to keep them.
func sealCopy(c *creds.Credentials, whole revokedCopy, revision uint64) (parts []*api.Deposit, err error) {
	sealer, err := c.Sealer(copyPurpose)
	if err != nil {
		return nil, err
	}
	for n := 1; len(parts) < n; {
		part := whole
		part.Record = whole.Part(len(parts), n)
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid
		if err := json.NewEncoder(w).Encode(part); err != nil {
			return nil, err
		}
		_ = w.Close() // a buffer takes all
		sealed := sealer.Seal(nil, nil, packed.Bytes(), revisionText(revision))
		parts = append(parts, &api.Deposit{Revision: revision, Sealed: sealed})
		if len(sealed) > api.MaxDeposit && n < mostParts {
			parts, n = nil, n*(len(sealed)/api.MaxDeposit+1)
		}
	}
	return parts, nil
}

// openCopy fails unless a deposit is as a collector with these credentials sealed it.
func openCopy(c *creds.Credentials, d api.Deposit) (copied revokedCopy, err error) {
	open := func(purpose string) ([]byte, error) {
		sealer, err := c.Sealer(purpose)
		if err != nil {
			return nil, err
		}
		packed, err := sealer.Open(nil, nil, d.Sealed, revisionText(d.Revision))
		if err != nil {
			return nil, err
		}
		return io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	}
	if text, err := open(copyPurpose); err == nil {
		err = json.Unmarshal(text, &copied)
		return copied, err
	}
	text, err := open(listPurpose)
	if err != nil {
		return copied, err
	}
	revoked, err := identity.ParseRevoked(text)
	return revokedCopy{Record: revoked.AsOf(identity.Change{Revision: d.Revision})}, err
}
