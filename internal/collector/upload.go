package collector

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/ingest"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
)

// batchPeriod is the least time between one node's batches of uploads.
const batchPeriod = 10 * time.Millisecond

// revocationsParam tells the leader by which revocations a batch was checked, since a follower's may be out of date.
const revocationsParam = "revocations"

// unownedParam is the argument of fleet.Manager.CheckUnowned.
const unownedParam = "unowned"

type checkedUpload struct {
	records     store.Records
	revocations string // see fleet.Node.RevocationsTag
	unowned     uint64 // see fleet.Manager.CheckUnowned
}

// serveUpload acknowledges reports once a majority has them on disk. Repeats are dropped later, when the log is applied.
func (c *Collector) serveUpload(w http.ResponseWriter, r *http.Request) error {
	return httpapi.Done(w, c.takeUpload(w, r, nil))
}

// takeUpload checks a request's reports and commits them, as a part of an upload unless that is nil.
func (c *Collector) takeUpload(w http.ResponseWriter, r *http.Request, part *api.Part) (err error) {
	defer func() {
		if httpapi.StatusOf(err) == http.StatusTooManyRequests {
			c.stats.refused.Add(1)
		}
	}()
	if c.node.Format() < leastFormat { // it may only be behind
		if _, err := c.catchUps.Submit(struct{}{}, 1); err != nil {
			return fleet.Repeatable(err)
		}
	}
	if err := checkFormat(c.node.Format()); err != nil {
		return err
	}
	var revocations string
	var unowned uint64
	var allow func(*api.Report) error
	checkCaller := func() (err error) {
		if revocations, err = c.fleet.RevocationsTag(); err == nil {
			unowned = 0
			allow, err = c.fleet.ReportCheck(r, &unowned)
		}
		return err
	}
	if err := c.ifCurrent(checkCaller(), checkCaller); err != nil {
		return err
	}
	if part != nil && r.Header.Get("Expect") != "" { // before its body crosses the link in vain
		if err := c.gate.Staging.Check(*part, r.ContentLength, c.uploadsUnderWay); err != nil {
			return err
		}
	}
	var u ingest.Upload
	var body []byte
	var refusal error
	limit := int64(api.MaxUpload)
	if httpapi.IsCBOR(r) && r.ContentLength > 0 && part == nil {
		limit = api.MaxWholeUpload
	}
	parse := parserFor(c.node.Format(), part)
	release, err := c.gate.Admit(w, r, limit, func(read []byte) error {
		body = read
		u, refusal = parse(body, httpapi.IsCBOR(r), allow)
		return nil
	})
	if err != nil {
		return err
	}
	defer release()
	err = c.ifCurrent(refusal, func() (err error) {
		if err = checkCaller(); err == nil {
			u, err = parse(body, httpapi.IsCBOR(r), allow)
		}
		return err
	})
	if err != nil {
		return err
	}
	switch {
	case u.Count == 0 && part != nil:
		return httpapi.BadRequest("a part needs at least one report")
	case u.Count == 0:
		return nil
	}
	end, err := c.gate.Begin(u.Agent)
	if err != nil {
		return err
	}
	defer end()
	if err := c.takeTurn(r.Context(), u.Count+u.Retired.Count(), part); err != nil {
		return err
	}
	records := slices.Concat(u.Records, u.Retired)
	if part != nil {
		if err := c.gate.Staging.Enter(*part, int64(len(records)), c.uploadsUnderWay); err != nil {
			return err
		}
		records = records.Stage(*part, leastFormat)
	}
	leader, err := c.uploads.Submit(checkedUpload{records, revocations, unowned}, len(records))
	if err != nil && httpapi.StatusOf(err) == http.StatusInternalServerError {
		w.Header().Set("Connection", "close") // an older agent then picks another node
	}
	if err != nil {
		return err
	}
	w.Header().Set(api.LeaderHeader, leader)
	c.stats.reports.Add(uint64(u.Count))
	return nil
}

// parserFor leaves a part's reports as CBOR, since the limits of its upload go by their bytes as saved.
func parserFor(inForce int, part *api.Part) func([]byte, bool, func(*api.Report) error) (ingest.Upload, error) {
	if part == nil && inForce >= store.Format8 {
		return ingest.ParseCompactly
	}
	return ingest.ParseUpload
}

// checkFormat holds back uploads under an older leader, which a node can meet if that was down when it started.
func checkFormat(inForce int) error {
	if inForce < leastFormat {
		return httpapi.Refuse(http.StatusServiceUnavailable,
			"this node takes reports once it knows that every member runs 0.6.0 or later")
	}
	return nil
}

// commitUploads makes a batch ready for the log, so that the leader has only to date it.
func (c *Collector) commitUploads(ctx context.Context, uploads []checkedUpload) (leader string, err error) {
	records, tags := make([]store.Records, len(uploads)), make([]string, len(uploads))
	var unowned uint64
	for i, u := range uploads {
		records[i], tags[i] = u.records, u.revocations
		if u.unowned != 0 && (unowned == 0 || u.unowned < unowned) {
			unowned = u.unowned
		}
	}
	packed, tags := store.Pack(records), slices.Compact(tags)
	c.stats.batches.Add(1)
	unsure := false // some try may have been carried out
	full := false
	unlessFull := func(err error) error { // no other try would do better
		if full = httpapi.StatusOf(err) == http.StatusTooManyRequests; full {
			return nil
		}
		return err
	}
	leader, err = c.viaLeader(ctx, func(l *Leader) error {
		err := l.saveReports(packed, tags, unowned)
		unsure = unsure || errors.Is(err, replica.ErrDeposed)
		return unlessFull(err)
	}, func(leader string) error {
		var sent atomic.Bool
		ctx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }})
		query := url.Values{revocationsParam: tags, unownedParam: {strconv.FormatUint(unowned, 10)}}
		_, err := c.relay(ctx, leader, pathRelayReports+"?"+query.Encode(), packed)
		unsure = unsure || sent.Load() && httpapi.StatusOf(err) == http.StatusInternalServerError
		return unlessFull(err)
	})
	if full {
		err = errUnread
	} else if err != nil {
		c.fleet.Refresh() // in case the revocations have changed
	}
	if err != nil && unsure {
		err = perhapsSaved(leader, err)
	}
	return leader, err
}

var errUnread = httpapi.Refuse(http.StatusTooManyRequests, "too many reports are waiting to be analysed: try later")

// saveReports is the one way by which reports reach the log.
func (l *Leader) saveReports(packed store.Packed, revocations []string, unowned uint64) error {
	if err := l.manager.CheckUnowned(unowned); err != nil {
		return err
	}
	switch room, err := l.AwaitRoom(); {
	case err != nil:
		return replica.ErrNotLeader
	case !room:
		return errUnread
	}
	return l.manager.SaveReports(packed, revocations)
}

// perhapsSaved is the answer to any failure that comes after reports may have reached the log.
func perhapsSaved(leader string, cause error) error {
	message := "the reports may or may not have been saved: " + cause.Error()
	return httpapi.Refusal{Status: http.StatusInternalServerError, Message: message, Leader: leader}
}

func (l *Leader) serveRelayedReports(w http.ResponseWriter, r *http.Request) error {
	body, err := httpapi.ReadBody(w, r, maxRelayed)
	if err != nil {
		return err
	}
	// A command that cannot be applied would stop every node.
	if err := store.Packed(body).Check(); err != nil {
		return httpapi.Malformed(err)
	}
	unowned := httpapi.NewParams(r).Number(unownedParam) // 0 from a node of 0.5.0
	return httpapi.Done(w, l.saveReports(body, r.URL.Query()[revocationsParam], unowned))
}
