package collector

import (
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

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
	if err := c.checkTakesParts(); err != nil {
		return err
	}
	if err := c.takeUpload(w, r, &api.Part{Upload: upload, N: int(n), Of: int(of)}); err != nil || n < of {
		return httpapi.Done(w, err)
	}
	check := func() error { return c.checkSaved(upload) }
	return httpapi.Done(w, c.ifCurrent(check(), check))
}

// checkTakesParts answers as a node of an older version does, for as long as the group may have one.
func (c *Collector) checkTakesParts() error {
	check := func() error {
		if c.node.Format() < store.Format6 {
			return httpapi.Refuse(http.StatusConflict, "an upload cannot have parts until every collector is upgraded")
		}
		return nil
	}
	err := c.ifCurrent(check(), check)
	if httpapi.StatusOf(err) == http.StatusConflict {
		return httpapi.Refuse(http.StatusNotFound, "%v", err)
	}
	return err
}

func (c *Collector) checkSaved(upload uint64) error {
	saved := false
	err := c.node.View(func(tx *kv.Tx) error {
		saved = store.UploadSaved(tx, upload)
		return nil
	})
	switch {
	case err != nil:
		return httpapi.Refuse(http.StatusServiceUnavailable, "%v", err)
	case !saved:
		return httpapi.Refuse(http.StatusConflict, "a part of the upload is missing, so none is saved: send all again")
	}
	return nil
}
