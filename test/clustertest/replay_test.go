package clustertest

import (
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestALogThatIsCollectedUnderItsReaderIsNotDamaged(t *testing.T) {
	t.Parallel()
	// read has the generation of a suspended actor go while its log is read.
	read := func(t *testing.T, meanwhile func(c *cluster, url string)) (string, error) {
		c := newCluster(t, 1, 2)
		url := c.run("a", "w1")
		c.get(url + "/add")
		id := must(c.Suspend(c.ctx, "a"))(t).Id
		c.wipe("w1") // So the reader alone asks for its data.
		var held atomic.Bool
		collected := make(chan struct{})
		c.store.SetFault(func(op blobtest.Op, apply func() error) error {
			if op.Verb != "read" || !strings.HasPrefix(op.Key, "data/"+id) || held.Swap(true) {
				return apply()
			}
			select {
			case <-collected:
			case <-c.ctx.Done():
			}
			return blob.ErrNotFound
		})
		var logs buffer
		reading := background(func() error {
			return c.Logs(c.ctx, "a", false, func(r *v1.Record) error { return errOf(logs.Write(r.Data)) })
		})
		c.eventually("it is being read", held.Load)
		meanwhile(c, url)
		close(collected)
		err := reading()
		return logs.String(), err
	}
	t.Run("resumed", func(t *testing.T) {
		t.Parallel()
		logs, err := read(t, func(c *cluster, url string) {
			must(c.Resume(c.ctx, "a"))(t)
			c.get(url + "/add")
			must(c.Checkpoint(c.ctx, "a", ""))(t)
		})
		check(t, err)
		equal(t, logs, "1 2 ")
	})
	t.Run("removed", func(t *testing.T) {
		t.Parallel()
		_, err := read(t, func(c *cluster, _ string) { check(t, c.Remove(c.ctx, "a")) })
		refused(t, err, connect.CodeNotFound, "has been removed")
	})
	t.Run("resumed and then removed", func(t *testing.T) {
		t.Parallel()
		logs, err := read(t, func(c *cluster, url string) {
			head := blobtest.Op{Verb: "get", Key: "heads/" + must(c.Resume(c.ctx, "a"))(t).Id}
			c.get(url + "/add")
			must(c.Suspend(c.ctx, "a"))(t)
			var seen atomic.Bool
			c.store.SetFault(func(op blobtest.Op, apply func() error) error {
				err := apply()
				if op == head && !seen.Swap(true) { // The reader has seen the newer generation, and will ask where that is.
					_ = c.Remove(c.ctx, "a") // Otherwise the read succeeds.
				}
				return err
			})
		})
		if err != nil || logs != "1 2 " { // If another has asked for the head first, the reader may outrun the removal.
			refused(t, err, connect.CodeNotFound, "has been removed")
		}
	})
}
