package relay

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/save"
)

type heardActor struct{ Actor }

func (heardActor) Protector() save.Protector { return nil }

func (heardActor) Heard() bool    { return true }
func (heardActor) Tenant() string { return "" }

func (heardActor) AwaitSaved(context.Context, *uint64) error { return errors.ErrUnsupported }

// throughGap returns how the calls end that follow a session's silence, and when, if the host answers nothing for so long.
func throughGap(t *testing.T, gap time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		time.Sleep(silence)
		_, err = (&Set{actor: heardActor{}}).pursue(t.Context(), true, os.ErrDeadlineExceeded, func(reach time.Duration) (net.Conn, error) {
			if time.Since(began) < gap {
				time.Sleep(reach)
				return nil, tunnel.ErrNoHost
			}
			return nil, nil
		})
		took = time.Since(began)
	})
	return took, err
}

func TestAConnectionOutlastsAShortGap(t *testing.T) {
	for gap := time.Second; gap <= 4400*time.Millisecond; gap += 100 * time.Millisecond {
		if took, err := throughGap(t, gap); err != nil || took >= silence+patience {
			t.Errorf("after a gap of %v: %v at %v, want a call while the forwarder still waits", gap, err, took)
		}
	}
	if took, err := throughGap(t, time.Hour); !errors.Is(err, errForwarderDead) || took > 6*time.Second {
		t.Errorf("with a dead host: %v at %v, want its death within 6 s", err, took)
	}
}
