// Package ingest takes in what agents send: it bounds and checks their requests, and gathers them into batches.
package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
)

// ErrTooLarge refuses an upload that would hold up all others while it is saved.
var ErrTooLarge = httpapi.Refuse(http.StatusRequestEntityTooLarge,
	"an upload may have %d MiB, and %d reports and replaced ranges of ids, in all its parts together",
	store.MaxUploadBytes>>20, store.MaxUploadRecords)

// Upload is a request's reports, checked and ready for the log.
type Upload struct {
	Agent   string // of the last report
	Count   int
	Records store.Records
	Retired store.Records // the ids that the reports replace
}

// ParseUpload reads an api.Upload. It refuses the whole if any report is malformed, or if allow refuses one.
// A report is saved as CBOR, as it came. allow may change its Agent, and take out of Replaces what is not to be retired.
func ParseUpload(body []byte, isCBOR bool, allow func(*api.Report) error) (Upload, error) {
	return parse(body, isCBOR, false, allow)
}

// ParseCompactly is ParseUpload for store.Format8. It keeps only those reports as CBOR that have fields which this version does not know.
func ParseCompactly(body []byte, isCBOR bool, allow func(*api.Report) error) (Upload, error) {
	return parse(body, isCBOR, true, allow)
}

func parse(body []byte, isCBOR, compactly bool, allow func(*api.Report) error) (Upload, error) {
	reports, err := split(body, isCBOR)
	if err != nil {
		return Upload{}, httpapi.Malformed(err)
	}
	if reports == nil {
		return Upload{}, httpapi.BadRequest(`the request has no "reports"`)
	}
	u := Upload{Count: len(reports), Records: make(store.Records, 0, len(body)+len(body)/4)}
	records := len(reports)
	for _, data := range reports {
		if isCBOR && len(data) > api.MaxUpload {
			return Upload{}, httpapi.Refuse(http.StatusRequestEntityTooLarge, "a report is larger than the limit of %d bytes", api.MaxUpload)
		}
		var r api.Report
		var compact []byte
		if !decodePlain(data, &r) {
			err = decodeAny(data, &r)
		} else if compactly {
			compact = store.Compact(r, len(data))
		}
		if err == nil && r.ID.N == 0 {
			err = errors.New("it needs an id, which counts from 1")
		}
		if err == nil && (len(r.Replaces) > api.MaxReplaced || slices.ContainsFunc(r.Replaces, unsound)) {
			err = fmt.Errorf("it may replace up to %d ranges of ids, which count from 1", api.MaxReplaced)
		}
		if err != nil {
			return Upload{}, httpapi.Malformed(fmt.Errorf("report %s: %w", r.ID, err))
		}
		if records += len(r.Replaces); records > store.MaxUploadRecords {
			return Upload{}, ErrTooLarge
		}
		agent := r.Agent
		if err = allow(&r); compact != nil {
			data = compact
		} else if err == nil && r.Agent != agent {
			data, err = withAgent(data, r.Agent)
		}
		if err != nil {
			return Upload{}, err
		}
		u.Agent, u.Records = r.Agent, u.Records.Append(r.ID, r.Agent, data)
		for _, ids := range r.Replaces {
			u.Retired = u.Retired.Retire(ids)
		}
	}
	return u, nil
}

func unsound(ids api.IDRange) bool { return ids.First.N == 0 || ids.Last < ids.First.N }

func withAgent(report []byte, agent string) (_ []byte, err error) {
	var fields map[string]cbor.RawMessage
	if err := decoder.Unmarshal(report, &fields); err != nil {
		return nil, httpapi.Malformed(err)
	}
	if fields["agent"], err = api.Marshal(agent); err != nil {
		return nil, err
	}
	return api.Marshal(fields)
}

// split returns each report as CBOR.
func split(body []byte, isCBOR bool) ([]cbor.RawMessage, error) {
	if !isCBOR {
		var upload api.Upload
		err := json.Unmarshal(body, &upload)
		if err == nil {
			body, err = api.Marshal(upload)
		}
		if err != nil {
			return nil, err
		}
	}
	var upload struct {
		Reports []cbor.RawMessage `json:"reports"`
	}
	if decodePlain(body, &upload) {
		return upload.Reports, nil
	}
	err := decoder.Unmarshal(body, &upload)
	return upload.Reports, err
}
