package uplink

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"net/http"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// partSize takes a second at 2 Mbit/s. Heartbeats share the connection, and wait for no more than one part.
const partSize = 256 << 10

// largeUpload is reports that must be saved together, and do not fit in one request.
type largeUpload struct {
	id     uint64
	last   *api.Report
	parts  [][]api.Report
	staged int // how many parts the collectors have taken
}

func newLargeUpload(reports []api.Report) *largeUpload {
	return &largeUpload{id: newUploadID(), last: &reports[len(reports)-1], parts: partsOf(reports)}
}

func newUploadID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	return binary.BigEndian.Uint64(id[:])
}

func partsOf(reports []api.Report) (parts [][]api.Report) {
	first, size := 0, 0
	for i := range reports {
		data, _ := api.Marshal(&reports[i]) // the spool has encoded it before
		if i > first && size+len(data) > partSize {
			parts, first, size = append(parts, reports[first:i]), i, 0
		}
		size += len(data)
	}
	if first < len(reports) {
		parts = append(parts, reports[first:])
	}
	return parts
}

// deliverLarge sends the parts of u.large that the collectors lack. After a failure, the next call goes on from there.
func (u *Uplink) deliverLarge(ctx context.Context) error {
	l := u.large
	for l.staged < len(l.parts) {
		err := u.client.UploadPart(ctx, api.Part{Upload: l.id, N: l.staged + 1, Of: len(l.parts)}, l.parts[l.staged])
		switch status := client.StatusOf(err); {
		case err == nil:
			l.staged++
		case status == http.StatusConflict:
			l.staged = 0
		case u.blamesReports(err):
			found, failure := u.dropRefused(ctx)
			if l = u.large; failure != nil || found {
				err = failure
			} else if status != http.StatusUnprocessableEntity { // it is past a limit only as a whole
				return u.deliverApart(ctx, err)
			}
		}
		if err != nil {
			return err
		}
	}
	u.large = nil
	if saved := slices.Concat(l.parts...); len(saved) > 0 {
		u.acknowledged(saved)
	}
	u.passed(l.last)
	return nil
}

func (u *Uplink) deliverApart(ctx context.Context, why error) error {
	parts := u.large.parts
	u.large = nil
	slog.Warn("the collectors do not take a backlog whole, so it is saved part by part", "error", why)
	return u.deliverEach(ctx, parts...)
}

// dropRefused sets aside those of the unstaged reports that the collectors refuse, and reports whether it found any.
// It tries them in an upload that never ends, so none of the others is saved before its time.
// The rest get a new id, since a late copy of a request could otherwise replace a part with other reports.
func (u *Uplink) dropRefused(ctx context.Context) (found bool, err error) {
	l, refused := u.large, map[api.ReportID]bool{}
	trial := api.Part{Upload: newUploadID(), N: 2, Of: 3}
	for untried := l.parts[l.staged:]; len(untried) > 0 && err == nil; {
		batch := untried[0]
		untried = untried[1:]
		switch err = u.client.UploadPart(ctx, trial, batch); {
		case !u.blamesReports(err):
		case len(batch) == 1:
			err = u.setAside(batch[0], err)
			refused[batch[0].ID] = true
		default:
			untried, err = append([][]api.Report{batch[:len(batch)/2], batch[len(batch)/2:]}, untried...), nil
		}
	}
	rest := slices.DeleteFunc(slices.Concat(l.parts...), func(r api.Report) bool { return refused[r.ID] })
	u.large = &largeUpload{id: newUploadID(), last: l.last, parts: partsOf(rest)}
	return len(refused) > 0, err
}
