package index

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestOnlyTheNamedLeaderIsDeposedInTheUsersEtcd(t *testing.T) {
	ctx, embedded := openAlone(t)
	db := &DB{etcd: embedded.etcd}
	place, err := db.etcd.Grant(ctx, 600)
	must(t, err)
	_, err = db.etcd.Put(ctx, leaderKey, "leader", clientv3.WithLease(place.ID))
	must(t, err)
	for _, address := range []string{"its predecessor", "leader"} {
		must(t, db.Depose(ctx, address))
		res, err := db.etcd.Get(ctx, leaderKey)
		if must(t, err); (res.Count == 0) != (address == "leader") {
			t.Errorf("after deposing %s, the leader's key is %v", address, res.Kvs)
		}
	}
}
