package peer

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/roster"
)

// Node 2 has restarted, and its first promise may count only once this node's disk has the sighting.
func TestAStreamDoesNotWaitForAStuckDiskWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, disk := NewWitness(nil), make(chan struct{})
		m := &Mesh{cfg: Config{Witness: w}, links: map[roster.NodeID]*link{2: {seen: liveness{since: time.Now()}}}}
		go func() {
			<-w.Wanted()
			_ = w.Save(func(map[roster.NodeID]Sighting) error { <-disk; return nil })
		}()
		stream := func() (status, steps int) {
			body := frame(batch{Stamp: 6, Envelopes: []envelope{outgoing{0, &raftpb.Message{}}.seal()}})
			req, res := httptest.NewRequest(http.MethodPost, RaftPath, bytes.NewReader(body)), httptest.NewRecorder()
			req.Header.Set(fromHeader, fmt.Sprintf(fromFormat, 0, 1, 2, 1, 5, 6))
			m.Receive(func(int, *raftpb.Message) { steps++ }).ServeHTTP(res, req)
			return res.Code, steps
		}
		if status, steps := stream(); status == http.StatusOK || steps != 0 {
			t.Errorf("while the disk is stuck: status %d, %d messages", status, steps)
		}
		time.AfterFunc(giveUpAfter/2, func() { close(disk) })
		if status, steps := stream(); status != http.StatusOK || steps != 1 {
			t.Errorf("as the disk comes back: status %d, %d messages", status, steps)
		}
	})
}
