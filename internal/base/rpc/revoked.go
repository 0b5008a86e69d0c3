package rpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
)

// WatchRevocations has a node refuse those whom the controllers refuse. While none answers, what is known stands.
func WatchRevocations(ctx context.Context, id *pki.Identity, addresses []string) {
	const least, entriesPerSecond = 2 * time.Second, 1000 // A fleet's list grows for years.
	controllers, err := NewControllers(id, addresses)
	if err != nil {
		slog.Warn("revoked nodes will be served", "error", err)
		return
	}
	defer controllers.Drop()
	for rest := time.Duration(0); timers.Sleep(ctx, rest) == nil; controllers.Rotate() {
		list, err := AskRevocations(ctx, controllers)
		if err != nil {
			slog.Debug("ask for the revocations", "error", err)
		}
		id.Revoke(list)
		rest = least + time.Duration(len(list)/entriesPerSecond)*time.Second
	}
}

// AskRevocations returns all that one controller refuses.
func AskRevocations(ctx context.Context, controllers *Controllers) (pki.RevocationList, error) {
	return askRevocations(ctx, controllers, RevokedPath)
}

// AskStoredRevocations is [AskRevocations], but lacks no revocation of a holder other than a worker, even if that controller is cut off.
func AskStoredRevocations(ctx context.Context, controllers *Controllers) (pki.RevocationList, error) {
	return askRevocations(ctx, controllers, RevokedPath+"?"+StoredQuery)
}

func askRevocations(ctx context.Context, controllers *Controllers, path string) (pki.RevocationList, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, ControllersURL+path, nil)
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
