package relay

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// watchRevocations has an egress node refuse the workers that the controllers refuse. While none answers, what is known stands.
func watchRevocations(ctx context.Context, id *pki.Identity, addresses []string) {
	const least, entriesPerSecond = 2 * time.Second, 1000 // A fleet's list grows for years.
	controllers, err := rpc.NewControllers(id, addresses)
	if err != nil {
		slog.Warn("revoked workers will be served", "error", err)
		return
	}
	defer controllers.Drop()
	for rest := time.Duration(0); timers.Sleep(ctx, rest) == nil; controllers.Rotate() {
		list, err := askRevocations(ctx, controllers)
		if err != nil {
			slog.Debug("ask for the revocations", "error", err)
		}
		id.Revoke(list)
		rest = least + time.Duration(len(list)/entriesPerSecond)*time.Second
	}
}

func askRevocations(ctx context.Context, controllers *rpc.Controllers) (pki.RevocationList, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, rpc.ControllersURL+rpc.RevokedPath, nil)
	if err != nil {
		return nil, err
	}
	res, err := controllers.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return nil, errors.New(res.Status)
	}
	data, err := io.ReadAll(res.Body)
	if err != nil {
		return nil, err
	}
	return pki.ParseRevocations(data)
}
