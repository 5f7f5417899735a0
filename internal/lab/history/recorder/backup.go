package recorder

import (
	"context"
	"errors"
	"math/rand/v2"

	"dropsight/internal/api"
	"dropsight/internal/lab/history"
)

// Backup holds the clients' uploads back, so that a restore may lose none, and takes a backup.
// resume must be called once the group that gave it is gone.
func (r *Recorder) Backup(ctx context.Context) (backup []byte, resume func(), err error) {
	r.uploading.Lock()
	began := r.Now()
	resume = func() {
		r.record(func(h *history.History) { h.Restores = append(h.Restores, history.Span{Start: began, End: r.Now()}) })
		r.uploading.Unlock()
	}
	if !await(ctx, func() bool {
		return r.operator.get(ctx, rand.IntN(len(r.cfg.Nodes)), api.PathBackup, &backup).err == nil
	}) {
		resume()
		return nil, nil, errors.New("no node gives a backup")
	}
	return backup, resume, nil
}
