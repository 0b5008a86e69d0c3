package worker

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// addressFile keeps the nodes' addresses for the next worker, which may find no leader.
func addressFile(dir string) string { return filepath.Join(dir, "node-addresses") }

// closeNodes keeps actors from the cluster's nodes as those come and go.
func (w *worker) closeNodes() error {
	const every = 5 * time.Second
	network, leader := w.Config.relay.Network, stetv1connect.NewControlServiceClient(w.controllers, rpc.ControllersURL)
	var digest []byte
	for rest := time.Duration(0); network != nil && timers.Sleep(w.ctx, rest) == nil; rest = every {
		ctx, cancel := context.WithTimeout(w.ctx, 4*every)
		res, err := leader.ListAddresses(ctx, connect.NewRequest(&v1.ListAddressesRequest{Digest: digest}))
		if cancel(); err != nil || bytes.Equal(res.Msg.Digest, digest) {
			continue
		}
		var addrs []netip.Addr
		for _, text := range res.Msg.Addresses {
			if addr, err := netip.ParseAddr(text); err == nil {
				addrs = append(addrs, addr)
			}
		}
		if err = network.CloseNodes(addrs); err == nil {
			digest, err = res.Msg.Digest, statefile.Keep(addressFile(w.Dir), addrs)
		}
		if err != nil {
			slog.Warn("cannot note the addresses of the cluster's nodes", "error", err)
		}
	}
	return nil
}
