package clustertest

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestTheLeaderChargesATenantsActorsTogetherWhileRoomIsScarce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	many, _, _ := c.tenant("many")
	c.run("lone", "")
	ids := []string{c.inspect("lone").Id}
	for _, name := range []string{"a", "b"} {
		ids = append(ids, must(many.Run(c.ctx, specOf(name, "agent"), "", nil))(t).Id)
	}
	for _, id := range ids { // It is of the running epoch, so nobody collects it.
		must(c.store.Put(c.ctx, "data/"+id+"/1-pack", make([]byte, 1<<20), blob.Condition{}))(t)
	}
	c.store.SetRoom(blob.Scarce)
	var stored []byte
	c.eventually("it publishes them", func() bool {
		stored, _, _ = c.store.Get(c.ctx, snapshot.ChargesKey)
		return stored != nil
	})
	decoder := must(zstd.NewReader(nil))(t)
	defer decoder.Close()
	var charges map[string]int64
	check(t, cbor.Unmarshal(must(decoder.DecodeAll(stored, nil))(t), &charges))
	equal(t, [3]int64{charges[ids[0]] >> 20, charges[ids[1]] >> 20, charges[ids[2]] >> 20}, [3]int64{1, 2, 2})
}

func TestAnotherMakersStoreThatIsNearItsSizeTakesNoNewActor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.kill("c1")
	c.storeSize = 1 << 20
	c.start("c1")
	c.awaitReady()
	c.run("a", "")
	must(c.store.Put(c.ctx, "filler", make([]byte, 900<<10), blob.Condition{}))(t)
	c.eventually("a run is refused", func() bool {
		return connect.CodeOf(errOf(c.Run(c.ctx, specOf("a", "agent"), "", nil))) == connect.CodeResourceExhausted
	})
	c.kill("c1")
	c.storeSize = 0
	c.start("c1")
	c.eventually("the size is forgotten", func() bool { return blob.Metered(c.store).Free(c.ctx, 0) == blob.Unbounded })
}
