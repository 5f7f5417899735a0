package collector

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// An upload that has sent no part for abandonedAfter keeps no other waiting.
const abandonedAfter = time.Minute

// serveUploadPart stages a part of an upload. It acknowledges the last only once the store shows that all are saved.
func (c *Collector) serveUploadPart(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.NewParams(r)
	upload, n, of := query.Number("upload"), query.Number("part"), query.Number("of")
	if err := query.Err(); err != nil {
		return err
	}
	if upload == 0 || n == 0 || n > of || of > api.MaxParts {
		return httpapi.BadRequest(`it needs an "upload", and a "part" from 1 to "of", which is at most %d`, api.MaxParts)
	}
	upload, err := c.scopedUpload(upload, fleet.CallerOf(r), n > 1)
	if err != nil {
		return err
	}
	part := api.Part{Upload: upload, N: int(n), Of: int(of)}
	checkNames := func() error { return c.checkStagedNames(part) }
	if err := c.ifCurrent(checkNames(), checkNames); err != nil {
		return err
	}
	if err := c.takeUpload(w, r, &part); err != nil || n < of {
		return httpapi.Done(w, err)
	}
	return httpapi.Done(w, c.checkSaved(upload))
}

// scopedUpload returns the store's id for an upload, so that nobody else can add to a host's or get its receipt.
// Callers of the shared file that hold no host cannot be told apart: their parts may come from any address.
// An upload that has begun keeps its id, although its caller may since have taken or lost a host.
func (c *Collector) scopedUpload(upload uint64, caller identity.Caller, begun bool) (uint64, error) {
	scopedBy := func(owner any) uint64 {
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %#v", upload, owner))
		return binary.BigEndian.Uint64(digest[:])
	}
	if !caller.Shared() {
		return scopedBy(caller.Names), nil
	}
	host, err := c.fleet.AdmittedAs(&caller)
	if err != nil {
		return 0, err
	}
	usual, other := scopedBy(caller.Secret), upload
	if host == "" {
		usual, other = other, usual
	} else if caller.Secret == 0 {
		usual = scopedBy(host)
	}
	if begun && c.knowsUpload(other) && !c.knowsUpload(usual) {
		_, err := c.catchUps.Submit(struct{}{}, 1)
		if !c.knowsUpload(usual) {
			return other, fleet.Repeatable(err)
		}
	}
	return usual, nil
}

// knowsUpload reports whether this node has an upload's first part or its receipt.
func (c *Collector) knowsUpload(upload uint64) (known bool) {
	_ = c.node.View(func(tx *kv.Tx) error { // if it fails, so does the check of the reports
		known = store.HasBegun(tx, upload)
		return nil
	})
	return known
}

// checkStagedNames refuses a last part if a name in an earlier one has since passed to another host.
// A saved report is from the host that had its name when it was saved.
func (c *Collector) checkStagedNames(part api.Part) error {
	if part.N < part.Of {
		return nil
	}
	t, err := c.fleet.SavedTopology()
	if t == nil {
		return err
	}
	var refusal error
	if err := c.node.View(func(tx *kv.Tx) error {
		for name, staged := range store.StagedNames(tx, part) {
			if t.NamedAt(name, staged) != t.LastNamed(name) {
				refusal = httpapi.Refuse(http.StatusConflict, "%.100q has been renamed since, so none is saved: send all again", name)
				break
			}
		}
		return nil
	}); err != nil {
		return httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
	}
	return refusal
}

// checkSaved returns the answer to a last part that has been committed. Until this node has caught up,
// it may lack the receipt, or have that of an earlier upload with the same id.
func (c *Collector) checkSaved(upload uint64) error {
	var receipt store.Receipt
	leader, err := c.catchUps.Submit(struct{}{}, 1)
	if err == nil {
		err = c.node.View(func(tx *kv.Tx) error {
			receipt = store.ReceiptOf(tx, upload)
			return nil
		})
	}
	switch {
	case err != nil:
		return perhapsSaved(leader, err)
	case receipt == store.TooLarge:
		return ingest.ErrTooLarge
	case receipt != store.Saved:
		return httpapi.Refuse(http.StatusConflict, "a part of the upload is missing, so none is saved: send all again")
	}
	return nil
}

func (c *Collector) uploadsUnderWay() (count int, err error) {
	err = c.node.View(func(tx *kv.Tx) error {
		count = store.UploadsUnderWay(tx, c.timeline.Now().Add(-abandonedAfter))
		return nil
	})
	if err != nil {
		return 0, httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
	}
	return count, nil
}
