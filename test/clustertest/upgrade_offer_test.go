package clustertest

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
)

func TestEveryControllerIgnoresAnOfferOfAnotherProtocol(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	transport := &http.Transport{TLSClientConfig: c.issue(pki.Admin, "admin").ClientTLS(pki.Controller)}
	defer transport.CloseIdleConnections()
	for _, controller := range c.controllers {
		for _, path := range []string{stetv1connect.StetServiceListProcedure, "/nodes/g/metrics"} {
			c.eventually(path+" is served", func() bool { // There may be an election.
				req := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "https://"+controller+path, strings.NewReader("{}")))(t)
				req.Header = http.Header{"Content-Type": {"application/json"}, "Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
				res, err := transport.RoundTrip(req)
				if err != nil {
					return false
				}
				defer res.Body.Close()
				if reply, _ := io.ReadAll(res.Body); strings.Contains(string(reply), "Upgrade") {
					t.Fatalf("%s: %s", path, reply)
				}
				return res.StatusCode == http.StatusOK
			})
		}
	}
}
