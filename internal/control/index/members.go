package index

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// The client deals its calls to the members of the user's etcd in turn. One that has lost its peers would hold
// each of them until it timed out. Asked to, it refuses them at once instead, before they have had any effect.

// triesPerMember allows for other calls taking the turns in between.
const triesPerMember = 8

// onLedMember repeats a call for as long as it meets members without a leader, or until all seem to be.
func (db *DB) onLedMember(call func() error) error {
	for tries := triesPerMember * len(db.config.Etcd.Endpoints); ; tries-- {
		if err := call(); tries <= 1 || !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			return err
		}
	}
}

// requireLeader is a [grpc.UnaryClientInterceptor].
func (db *DB) requireLeader(ctx context.Context, method string, req, res any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	return db.onLedMember(func() error { return invoke(clientv3.WithRequireLeader(ctx), method, req, res, cc, opts...) })
}
