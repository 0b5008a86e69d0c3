package relay

import (
	"errors"
	"os"
	"testing"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
)

func TestMain(m *testing.M) {
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

func TestAStreamThatNoGenerationHoldsOutlivesARestartAfterTheFailover(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	node, err := Open(config)
	check(t, err)
	dead := node.NewSet("a", 1, heardActor{}, HoldAll, nil)
	covered := &tunnel.Resumption{Opened: dead.now()}
	cut := dead.Note()
	later := &tunnel.Resumption{Opened: tunnel.Instant{Epoch: 1, Time: dead.now().Time + 1}}
	set := node.NewSet("a", 2, heardActor{}, HoldAll, []sockets.End{{FD: -1, Note: cut}})
	for range 2 {
		node.Close()
		node, err = Open(config)
		check(t, err)
		set = node.NewSet("a", 2, heardActor{}, HoldAll, nil)
		node.Recovered()
	}
	defer node.Close()
	heir := node.NewSet("a", 3, heardActor{}, HoldAll, []sockets.End{{FD: -1, Note: set.Note()}})
	for _, set := range []*Set{set, heir} {
		set.Start()
		for from, want := range map[*tunnel.Resumption]error{covered: tunnel.ErrReset, later: ErrReopen} {
			if err := set.Resume("stream", from, nil, nil); !errors.Is(err, want) {
				t.Errorf("epoch %d: got %q, want %q", set.epoch, err, want)
			}
		}
		set.End(false)
	}
	if left := len(node.holder.all); left > 0 {
		t.Errorf("the holder keeps %d records of instances that have ended", left)
	}
}
