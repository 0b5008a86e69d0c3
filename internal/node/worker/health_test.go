package worker

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
)

func TestOnlyADiskThatFinishesNoWriteIsStalled(t *testing.T) {
	var writes int
	for name, c := range map[string]struct {
		written func() string
		after   time.Duration
	}{
		"hung":      {func() string { return "7" }, leastStall},
		"busy":      {func() string { writes++; return fmt.Sprint(writes) }, longestBusy + leastStall},
		"uncounted": {func() string { return "" }, longestUncounted + leastStall},
	} {
		synctest.Test(t, func(t *testing.T) {
			answer := make(chan struct{})
			d := &diskWatch{probe: func() error { <-answer; return nil }, written: c.written}
			var waited time.Duration
			for d.look() == (health{}) && waited < time.Hour {
				waited += healthEvery
			}
			if h := d.look(); waited != c.after || h.stalled != leastStall+healthEvery {
				t.Errorf("%s: it has %+v after %v", name, h, waited)
			}
			close(answer)
			if synctest.Wait(); d.look() != (health{}) {
				t.Errorf("%s: the fault outlasts the stall", name)
			}
		})
	}
}

func TestADeviceWhoseCountIsSwitchedOffIsNotTakenForHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		defer close(answer)
		d := &diskWatch{probe: func() error { <-answer; return nil }, written: func() string { return "7" }}
		d.look()
		answer <- struct{}{}
		synctest.Wait()
		var waited time.Duration
		for d.look() == (health{}) && waited < time.Hour {
			waited += healthEvery
		}
		if waited != longestUncounted+leastStall {
			t.Errorf("it is stalled after %v", waited)
		}
	})
}

func TestADiskThatCrawlsIsNotTakenForHung(t *testing.T) {
	answer, writes := make(chan struct{}), 0
	defer close(answer)
	d := &diskWatch{probe: func() error { <-answer; return nil }, written: func() string { return fmt.Sprint(writes) }}
	for _, seconds := range []int{3, 40, 8, 55} {
		for range seconds {
			if h := d.look(); h != (health{}) {
				t.Fatalf("in a write of %d s it has %+v", seconds, h)
			}
		}
		writes++
	}
	for range longestWrite / healthEvery {
		d.look()
	}
	if h := d.look(); h.stalled != longestWrite {
		t.Errorf("once it hangs it has %+v", h)
	}
}

func TestAFailingDiskAndANewLimitAreFaults(t *testing.T) {
	for want, c := range map[string]struct{ disk, limit error }{
		"":           {disk: unix.ENOSPC},
		"that fails": {disk: fmt.Errorf("write: %w", unix.EIO)},
		"a limit":    {limit: errors.New("a limit")},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limit error
			examine := machineHealth(&diskWatch{probe: func() error { return c.disk }, written: func() string { return "" }}, func() error { return limit })
			first := examine()
			synctest.Wait()
			limit = c.limit
			if h := examine(); first != (health{}) || h.stalled != 0 || !strings.Contains(h.fault, want) || (h.fault == "") != (want == "") {
				t.Errorf("it has %+v, and then %+v; want %q", first, h, want)
			}
		})
	}
}

// A hungHost finishes no write until thawed is closed.
type hungHost struct {
	Host
	thawed chan struct{}
}

func (h hungHost) Warm(context.Context, string) error   { <-h.thawed; return nil }
func (h hungHost) AddPack(string, string, []byte) error { <-h.thawed; return nil }

// The source saves nothing and answers no call while it waits for these.
func TestAMovesSourceIsNotHeldByADiskThatHangsUnderIt(t *testing.T) {
	for name, call := range map[string]func(w *worker) string{
		"warm": func(w *worker) string {
			_, err := orders{&lives{worker: w}}.Warm(context.Background(), connect.NewRequest(&v1.WarmRequest{}))
			return fmt.Sprint(err)
		},
		"pack": func(w *worker) string {
			mux, answer := http.NewServeMux(), httptest.NewRecorder()
			req := httptest.NewRequestWithContext(context.Background(), http.MethodPut, "/packs/a/key", nil)
			req.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{OrganizationalUnit: []string{string(pki.Worker)}}}}}}
			w.servePacks(mux)
			mux.ServeHTTP(answer, req)
			return answer.Body.String()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			host := hungHost{thawed: make(chan struct{})}
			w := &worker{host: host}
			w.health.Store(&health{})
			time.AfterFunc(leastStall, func() { w.health.Store(&health{fault: "hangs"}) })
			time.AfterFunc(leastStall+2*healthEvery, func() { close(host.thawed) })
			if got := call(w); !strings.Contains(got, "it hangs") {
				t.Errorf("%s waited for the disk, and gave %q", name, got)
			}
			<-host.thawed
		})
	}
}

func TestTheProbeWritesToARealDisk(t *testing.T) {
	if err := newDiskWatch(t.TempDir()).probe(); err != nil {
		t.Error(err)
	}
}
