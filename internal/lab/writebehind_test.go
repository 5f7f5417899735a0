package lab

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/lab/fabric"
)

func TestTheTruthLogDoesNotWaitForItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var want bytes.Buffer
		file, hung := io.Pipe()
		log, plain := newTruthLog(hung, defaultTruthLimits), newTruthLog(&want, defaultTruthLimits)
		log.writeBehind(hung)
		for i := range int64(20_000) {
			h := fabric.Harm{Event: "all", Change: "flip", Time: time.Unix(i, 0)}
			log.add(h)
			plain.add(h)
		}
		go func() { hung.CloseWithError(log.flush(true)) }()
		got, err := io.ReadAll(file)
		if err = errors.Join(err, plain.flush(true)); err != nil || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("it has %d bytes of %d: %v", len(got), want.Len(), err)
		}
		log.add(fabric.Harm{})
		if log.flush(true) == nil {
			t.Error("a write failed, and flush does not say so")
		}
	})
}
