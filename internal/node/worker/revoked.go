package worker

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
)

// watchRevocations learns of revoked credentials. While their lists cannot be read, what is known stands.
func (w *worker) watchRevocations() error {
	const least, bytesPerSecond = 15 * time.Second, 16 << 10 // A fleet's list grows for years.
	for rest := time.Duration(0); timers.Sleep(w.ctx, rest) == nil; {
		rest = least
		for _, key := range []string{pki.RevokedOthersKey, pki.RevokedWorkersKey} {
			ctx, cancel := context.WithTimeout(w.ctx, storeTimeout)
			data, _, _ := w.store.Get(ctx, key)
			cancel()
			if list, err := pki.ParseRevocations(data); err == nil {
				w.Identity.Revoke(list)
			}
			rest += time.Duration(len(data)/bytesPerSecond) * time.Second
		}
	}
	return nil
}
