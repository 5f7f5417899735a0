package uplink

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"net/http"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

// partSize takes a second at 2 Mbit/s. Heartbeats share the connection, and wait for no more than one part.
const partSize = 256 << 10

// largeUpload is reports that must be saved together, and do not fit in one request.
type largeUpload struct {
	id      uint64
	reports []api.Report
	parts   [][]api.Report
	staged  int // how many parts the collectors have taken
}

func newLargeUpload(reports []api.Report) *largeUpload {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	l := &largeUpload{id: binary.BigEndian.Uint64(id[:]), reports: reports}
	first, size := 0, 0
	for i := range reports {
		data, _ := api.Marshal(&reports[i]) // the spool has encoded it before
		if i > first && size+len(data) > partSize {
			l.parts, first, size = append(l.parts, reports[first:i]), i, 0
		}
		size += len(data)
	}
	l.parts = append(l.parts, reports[first:])
	return l
}

// deliverLarge sends the parts of u.large that the collectors lack. After a failure, the next call goes on from there.
func (u *Uplink) deliverLarge(ctx context.Context) error {
	l := u.large
	for ; l.staged < len(l.parts); l.staged++ {
		err := u.client.UploadPart(ctx, api.Part{Upload: l.id, N: l.staged + 1, Of: len(l.parts)}, l.parts[l.staged])
		switch status := client.StatusOf(err); {
		case err == nil:
			continue
		case status == http.StatusConflict:
			l.staged = 0
		case status == http.StatusNotFound || refusesContent(err):
			u.large = nil
			slog.Warn("the collectors do not take a backlog whole, so it is saved part by part", "error", err)
			return u.deliverEach(ctx, l.parts...)
		}
		return err
	}
	u.large = nil
	u.acknowledged(l.reports)
	return nil
}
