package collector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
)

// batchPeriod is the least time between one node's batches of uploads.
const batchPeriod = 10 * time.Millisecond

// serveUpload acknowledges reports once a majority has them on disk. Repeats are dropped later, when the log is applied.
func (c *Collector) serveUpload(w http.ResponseWriter, r *http.Request) (err error) {
	defer func() {
		if errors.Is(err, replica.ErrBusy) {
			c.stats.refused.Add(1)
		}
	}()
	var u upload
	release, err := c.gate.admit(w, r, api.MaxUpload, func(body []byte) error { return u.parse(r, body) })
	if err != nil {
		return err
	}
	defer release()
	if u.count == 0 {
		return done(w, nil)
	}
	if !c.gate.agents.take(u.agent) {
		return replica.ErrBusy
	}
	defer c.gate.agents.give(u.agent)
	leader, err := c.uploads.submit(u.records, len(u.records))
	if err != nil {
		return err
	}
	w.Header().Set(api.LeaderHeader, leader)
	c.stats.reports.Add(uint64(u.count))
	return done(w, nil)
}

// commitUploads makes a batch ready for the log, so that the leader has only to date it.
func (c *Collector) commitUploads(ctx context.Context, uploads []store.Records) (leader string, err error) {
	packed := store.Pack(uploads)
	c.stats.batches.Add(1)
	return c.viaLeader(ctx, func(l *Leader) error { return l.save(packed) }, func(leader string) error {
		_, err := c.relay(ctx, leader, pathRelayReports, packed)
		return err
	})
}

func (l *Leader) serveRelayedReports(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, maxRelayed)
	if err != nil {
		return err
	}
	// A command that cannot be applied would stop every node.
	if err := store.Packed(body).Check(); err != nil {
		return malformed(err)
	}
	return done(w, l.save(body))
}

func (l *Leader) save(packed store.Packed) error {
	_, err := l.commit(packed.Command(l.timeline.Now()))
	return err
}

// upload is a request's reports, checked and ready for the log.
type upload struct {
	agent   string
	count   int
	records store.Records
}

func (u *upload) parse(r *http.Request, body []byte) error {
	var message struct {
		Reports []encodedReport `json:"reports"`
	}
	if err := decode(r, body, &message); err != nil {
		return err
	}
	if message.Reports == nil {
		return badRequest(`the request has no "reports"`)
	}
	u.count = len(message.Reports)
	u.records = make(store.Records, 0, len(body)+len(body)/4)
	for _, report := range message.Reports {
		u.agent, u.records = report.agent, u.records.Append(report.id, report.agent, report.cbor)
	}
	return nil
}

// encodedReport is an api.Report that has been checked. One that came as CBOR is saved as it came.
type encodedReport struct {
	id    api.ReportID
	agent string
	cbor  []byte // may be part of the request's body
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *encodedReport) UnmarshalCBOR(data []byte) error {
	var report api.Report
	if err := api.Unmarshal(data, &report); err != nil {
		return err
	}
	if err := checkReport(&report); err != nil {
		return fmt.Errorf("report %s: %w", report.ID, err)
	}
	*e = encodedReport{report.ID, report.Agent, data}
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *encodedReport) UnmarshalJSON(data []byte) error {
	var report api.Report
	if err := json.Unmarshal(data, &report); err != nil {
		return err
	}
	encoded, err := api.Marshal(&report)
	if err != nil {
		return fmt.Errorf("report %s: %w", report.ID, err)
	}
	return e.UnmarshalCBOR(encoded)
}

// checkReport refuses what could not be told from other reports, or not be listed again.
func checkReport(r *api.Report) error {
	if r.ID.N == 0 {
		return errors.New("it needs an id, which counts from 1")
	}
	listable := fitsRFC3339(r.Wall)
	for i := range r.Hits {
		listable = listable && fitsRFC3339(r.Hits[i].Wall)
	}
	for i := range r.Silences {
		listable = listable && fitsRFC3339(r.Silences[i].Wall)
	}
	for i := range r.Host {
		listable = listable && fitsRFC3339(r.Host[i].Wall)
	}
	if !listable {
		return errors.New("it holds a time that RFC 3339 cannot express")
	}
	return nil
}

func fitsRFC3339(t time.Time) bool {
	var buffer [len(time.RFC3339Nano)]byte
	_, err := t.AppendText(buffer[:0])
	return err == nil
}
