package service

import (
	"context"
	"crypto/sha256"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// The nodes' addresses are looked up again after addressesFor. One stays for addressKept after it was last seen, as a store or a name server may be away.
const addressesFor, addressKept = 5 * time.Second, 10 * time.Minute

// An addressService tells workers where the cluster's nodes are, so that they keep actors away. Goroutines may share it.
type addressService struct {
	source nodeService

	mu       sync.Mutex
	seen     map[string]time.Time
	lookedUp time.Time
	list     []string
	digest   [sha256.Size]byte
}

// ListAddresses implements the API.
func (svc *addressService) ListAddresses(ctx context.Context, req *connect.Request[v1.ListAddressesRequest]) (*connect.Response[v1.ListAddressesResponse], error) {
	svc.mu.Lock()
	defer svc.mu.Unlock()
	if time.Since(svc.lookedUp) > addressesFor {
		if err := svc.lookUpLocked(ctx); err != nil {
			return nil, err
		}
	}
	res := &v1.ListAddressesResponse{Digest: slices.Clone(svc.digest[:])}
	if !slices.Equal(req.Msg.Digest, res.Digest) {
		res.Addresses = svc.list
	}
	return connect.NewResponse(res), nil
}

func (svc *addressService) lookUpLocked(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*addressesFor)
	defer cancel()
	nodes, err := svc.source.nodes(ctx)
	if err != nil {
		return err
	}
	found := make([][]string, len(nodes))
	var lookups errgroup.Group
	lookups.SetLimit(32)
	for i, n := range nodes {
		lookups.Go(func() error {
			if host, _, err := net.SplitHostPort(n.private); err == nil {
				found[i], _ = net.DefaultResolver.LookupHost(ctx, host) // Its last addresses stay.
			}
			return nil
		})
	}
	_ = lookups.Wait() // None fails.
	svc.lookedUp, svc.list = time.Now(), nil
	for _, address := range slices.Concat(found...) {
		svc.seen[address] = svc.lookedUp
	}
	for address, at := range svc.seen {
		if time.Since(at) > addressKept {
			delete(svc.seen, address)
		} else {
			svc.list = append(svc.list, address)
		}
	}
	slices.Sort(svc.list)
	svc.digest = sha256.Sum256([]byte(strings.Join(svc.list, " ")))
	return nil
}
