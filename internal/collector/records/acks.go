package records

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
)

// ServeAck acknowledges a finding.
func (s *Service) ServeAck(w http.ResponseWriter, r *http.Request) error {
	var ack api.Acknowledgement
	if err := httpapi.ReadMessage(w, r, maxRemark, &ack); err != nil {
		return err
	}
	return httpapi.Done(w, s.acknowledge(r, []string{r.PathValue("id")}, ack))
}

// ServeAcks acknowledges several findings.
func (s *Service) ServeAcks(w http.ResponseWriter, r *http.Request) error {
	var request api.AckRequest
	if err := httpapi.ReadExactlyUpTo(w, r, maxRemark, &request); err != nil {
		return err
	}
	ids := slices.Compact(slices.Sorted(slices.Values(request.Findings)))
	if len(ids) == 0 || len(ids) > api.MostAcks {
		return httpapi.BadRequest(`give from 1 to %d ids in "findings"`, api.MostAcks)
	}
	return httpapi.Done(w, s.acknowledge(r, ids, api.Acknowledgement{By: request.By, Note: request.Note}))
}

// acknowledge changes nothing unless every finding exists. The changes are made side by side, to share commits.
func (s *Service) acknowledge(r *http.Request, ids []string, ack api.Acknowledgement) error {
	if strings.TrimSpace(ack.By) == "" {
		return httpapi.BadRequest(`say who takes the finding on, in "by"`)
	}
	_, err := term.Read(r.Context(), s.Term, func(tx *kv.Tx) (f *api.Finding, err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			f, err = store.Finding(tx, ids[i])
		}
		return f, err
	})
	if err != nil {
		return err
	}
	ack.At = s.Wall()
	failures := make([]error, len(ids))
	var changes sync.WaitGroup
	for i, id := range ids {
		changes.Go(func() { failures[i] = s.Change(store.Change{Ack: &store.Ack{Finding: id, Acknowledgement: ack}}) })
	}
	changes.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	switch {
	case len(failures) == 0:
		return nil
	case len(ids) == 1:
		return failures[0]
	}
	return httpapi.Refuse(http.StatusInternalServerError, "%d of %d may not be acknowledged: %v",
		len(failures), len(ids), failures[0])
}
