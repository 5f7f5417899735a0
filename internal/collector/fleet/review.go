package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/review"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/watch"
	"dropsight/internal/topology"
	"dropsight/internal/topology/table"
)

const labelsNote = "review/labels"

const (
	// usualReview is the span without since, and longestReview the most that one may ask for.
	usualReview, longestReview = 30 * 24 * time.Hour, 10 * 366 * 24 * time.Hour
	// usualColumn groups the hosts if the caller names none.
	usualColumn = "cluster"
)

func notesOf(tx *kv.Tx) review.Notes { return func(name string) []byte { return store.Note(tx, name) } }

// ServeReview says what failed during a span.
func (m *Manager) ServeReview(w http.ResponseWriter, r *http.Request) error {
	p, now := httpapi.NewParams(r), m.Wall()
	q := review.Question{Since: p.Time("since"), Until: p.Time("until"), By: table.ColumnName(p.Text("by"))}
	q.Now = now
	if err := p.Err(); err != nil {
		return err
	}
	if q.Until.IsZero() || q.Until.After(now) {
		q.Until = now
	}
	q.Since = cmp.Or(q.Since, q.Until.Add(-usualReview))
	if !q.Since.Before(q.Until) || q.Until.Sub(q.Since) > longestReview || q.Since.Unix() < 0 {
		return httpapi.BadRequest("since must be before until and the present, after 1970, and at most ten years back")
	}
	o, err := m.confirmedOrders(r.Context())
	if err != nil {
		return err
	}
	if o.plan == nil {
		return httpapi.Refuse(http.StatusNotFound, "there is no topology, and no agent has checked in")
	}
	if q.Topology = o.topology; now.Sub(q.Until) < review.SampleEvery {
		q.Unsaved = m.registry.roundTrips(o).Unsaved(o.topology, false)
	}
	q.UnsavedLoss, q.UnsavedRates = m.diary.unsaved(false)
	answer, err := term.Read(r.Context(), m.Term, func(tx *kv.Tx) (_ *api.Review, err error) {
		if err := chooseColumn(tx, &q); err != nil {
			return nil, err
		}
		if q.Lost, err = watch.Lost(tx, m.Timeline.Now(), m.Wall()); err != nil {
			return nil, err
		}
		span := store.FindingQuery{Since: q.Since.Truncate(time.Minute), Until: q.Until}
		return q.Answer(notesOf(tx), m.diary.outlines.Of(store.EachFault(tx, span)))
	})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, answer)
}

func readLabels(tx *kv.Tx) (labels api.Labels, err error) {
	labels = api.Labels{}
	if note := store.Note(tx, labelsNote); note != nil {
		err = json.Unmarshal(note, &labels)
	}
	return labels, err
}

// Labels returns those that are saved.
func (m *Manager) Labels(ctx context.Context) (api.Labels, error) {
	return term.Read(ctx, m.Term, readLabels)
}

func chooseColumn(tx *kv.Tx, q *review.Question) (err error) {
	if q.Labels, err = readLabels(tx); err != nil {
		return err
	}
	switch {
	case q.By == "" && q.Labels[usualColumn] != nil:
		q.By = usualColumn
	case q.By != "" && q.Labels[q.By] == nil:
		return httpapi.Refuse(http.StatusNotFound, "the topology was loaded with no column %.100q; its extra columns are %q",
			q.By, slices.Sorted(maps.Keys(q.Labels)))
	}
	return nil
}

// ServeLabels replaces the labels.
func (m *Manager) ServeLabels(w http.ResponseWriter, r *http.Request) error {
	var given api.Labels
	if err := httpapi.ReadExactlyUpTo(w, r, topology.MaxSize, &given); err != nil {
		return err
	}
	if len(given) > api.MostLabelColumns {
		return httpapi.BadRequest("there are more than %d columns", api.MostLabelColumns)
	}
	labels := api.Labels{}
	for column, values := range given {
		folded := map[string]string{}
		for device, value := range values {
			folded[strings.ToLower(device)] = value
		}
		if column = table.ColumnName(column); column == "" {
			return httpapi.BadRequest("a column has no name")
		}
		labels[column] = folded
	}
	note, err := encodeLabels(labels)
	if err != nil {
		return err
	}
	return httpapi.Done(w, m.Change(store.Change{Notes: map[string][]byte{labelsNote: note}}))
}

// encodeLabels refuses labels by their size as saved, which escapes can make six times that of a request.
func encodeLabels(labels api.Labels) ([]byte, error) {
	const longestText = 4096 // bytes
	room := topology.MaxSize
	for column, values := range labels {
		texts := slices.Concat([]string{column}, slices.Collect(maps.Keys(values)), slices.Collect(maps.Values(values)))
		for _, text := range texts {
			if len(text) > longestText {
				return nil, httpapi.BadRequest("%.40q has more than %d bytes", text, longestText)
			}
			quoted, _ := json.Marshal(text) // a string always encodes
			if room -= len(quoted) + len(","); room < 0 {
				return nil, httpapi.Refuse(http.StatusRequestEntityTooLarge,
					"the labels take more than %d MiB as JSON", topology.MaxSize>>20)
			}
		}
	}
	return json.Marshal(labels)
}
