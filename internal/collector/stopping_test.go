package collector

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAHungDiskCutsAStopShort(t *testing.T) {
	for _, disk := range []error{nil, errors.New("hung")} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			stop()
			began, slow := time.Now(), func() error { time.Sleep(time.Minute); return nil }
			err := awaitStop(ctx, slow, func() error { return disk })
			if took := time.Since(began); !errors.Is(err, disk) || (took < time.Minute) != (disk != nil) {
				t.Errorf("with a disk that says %v, the stop gave %v after %v", disk, err, took)
			}
			time.Sleep(time.Minute)
		})
	}
}
