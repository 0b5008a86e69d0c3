package groups

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/roster"
)

// heartbeat gives a host that has just been founded one from node 1.
func heartbeat(t *testing.T, bar LogEnd, term, commit uint64) (*trio, *Host) {
	c := &trio{t: t}
	h, end, err := c.open(2, vfs.NewMem())
	c.check(err)
	t.Cleanup(end)
	h.SetBar(0, bar)
	h.Step(0, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(roster.ReplicaID(1, 1)), To: new(h.Replica(0)), Term: &term, Commit: &commit})
	return c, h
}

// Raft itself would panic, at every start.
func TestAReplicaThatLacksWhatItHasAcknowledgedGivesUpItsDisk(t *testing.T) {
	c, _ := heartbeat(t, LogEnd{}, 5, 100)
	if err := c.failure.Load(); err == nil || !errors.Is(*err, ErrHole) {
		t.Errorf("its failure is %v", err)
	}
}

func TestABarredReplicaFollowsNoLeaderOfAnEarlierTerm(t *testing.T) {
	for term, follows := range map[uint64]bool{4: false, 5: true} {
		if _, h := heartbeat(t, LogEnd{Term: 5, Index: 100}, term, 0); (h.Report(0).Leader != 0) != follows {
			t.Errorf("after a heartbeat of term %d it is %+v", term, h.Report(0))
		}
	}
}
