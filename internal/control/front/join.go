package front

import (
	"log/slog"
	"net/http"

	"github.com/stet-run/stet/internal/base/pki"
)

// admitJoiners keeps the holders of tokens from every call but their own.
func admitJoiners(secret string, others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		role, node := pki.Peer(r.TLS)
		if role != pki.Joiner {
			others.ServeHTTP(w, r)
			return
		}
		key, ok := pki.PeerJoinKey(r.TLS, secret)
		if !ok || r.URL.Path != pki.JoinPath {
			http.Error(w, "a token is good only for joining, and only until it expires", http.StatusForbidden)
			return
		}
		slog.Info("a token was used", "node", node, "from", r.RemoteAddr)
		_, _ = w.Write(key[:]) // The node asks again.
	})
}
