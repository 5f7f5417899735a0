package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type conn struct {
	net.Conn
	to string
}

func TestDialing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		var answer []string
		d := &dialer{
			resolver: &resolver{resolve: func(context.Context, string) ([]string, error) {
				if time.Sleep(delay); answer == nil {
					return nil, errors.New("no such host")
				}
				return answer, nil
			}},
			connect: func(ctx context.Context, _, address string) (net.Conn, error) {
				switch address {
				case "silent:1":
					<-ctx.Done()
					return nil, ctx.Err()
				case "closed:1":
					return nil, errors.New("refused")
				}
				return conn{to: address}, nil
			},
		}
		const slow = 5 * time.Second
		for _, step := range []struct {
			what     string
			delay    time.Duration
			answer   []string
			patience time.Duration
			want     string
			takes    time.Duration
		}{
			{"an unknown name", 0, nil, time.Hour, "dial tcp: no such host", 0},
			{"a caller that gives up", slow, []string{"a"}, time.Second, "dial tcp: context deadline exceeded", time.Second},
			{"the next call has that look-up's result", slow, []string{"b"}, time.Second, "a:1", freshWait},
			{"and a name that moves is followed", slow, []string{"b"}, time.Second, "b:1", freshWait},
			{"at once, if the nameserver is well", 0, []string{"c"}, time.Second, "c:1", 0},
			{"every nameserver fails", 0, nil, time.Second, "c:1", 0},
			{"several addresses", 0, []string{"closed", "silent", "d"}, time.Second, "d:1", stagger},
			{"none of which works", 0, []string{"closed", "silent"}, time.Second, "refused", time.Second},
		} {
			delay, answer = step.delay, step.answer
			ctx, cancel := context.WithTimeout(t.Context(), step.patience)
			began, got := time.Now(), ""
			if c, err := d.dial(ctx, "tcp", "name:1"); err != nil {
				got = err.Error()
			} else {
				got = c.(conn).to
			}
			if cancel(); got != step.want || time.Since(began) != step.takes {
				t.Errorf("%s: %q after %v", step.what, got, time.Since(began))
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}
