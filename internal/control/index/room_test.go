package index

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A compactingEtcd is full of history, which another controller has begun to compact.
type compactingEtcd struct {
	clientv3.KV
	clientv3.Maintenance
}

func (compactingEtcd) Compact(context.Context, int64, ...clientv3.CompactOption) (*clientv3.CompactResponse, error) {
	return nil, rpctypes.ErrCompacted
}

func (compactingEtcd) Status(context.Context, string) (*clientv3.StatusResponse, error) {
	return &clientv3.StatusResponse{Header: &etcdserverpb.ResponseHeader{}, DbSize: 100, DbSizeInUse: 100, DbSizeQuota: 100, Errors: []string{"NOSPACE"}}, nil
}

func TestHistoryThatAnotherControllerCompactsRefusesNoActor(t *testing.T) {
	db := New(Config{Etcd: Etcd{Endpoints: []string{"etcd"}}})
	db.etcd = &clientv3.Client{KV: compactingEtcd{}, Maintenance: compactingEtcd{}}
	if db.freeSpace(t.Context()) == nil {
		t.Fatal("it has found room in a full etcd")
	}
	must(t, (&Writer{db: db}).CheckRoom())
}
