package worker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/actor"
)

// packPattern brings the target of a move a pack while that is being stored.
const packPattern = "PUT /packs/{id}/{key}"

// maxPack is the largest that a worker takes from another.
const maxPack = 64 << 20

var packBuffers pool.Pool[[]byte]

// beside returns nil if there is no target.
func (p peers) beside(address, id string) actor.Beside {
	if address == "" {
		return nil
	}
	var pace sendPace
	return func(ctx context.Context, key string, pack []byte) {
		if !pace.begin() {
			return
		}
		defer pace.end(len(pack))
		if _, err := put(ctx, p.client, "https://"+address+"/packs/"+id+"/"+url.PathEscape(key), bytes.NewReader(pack), int64(len(pack))); err != nil {
			slog.Debug("send a pack to a move's target", "actor", id, "error", err)
		}
	}
}

// narrowAfter is for how long sends must have crawled for their link to count as narrow.
const narrowAfter = 2 * time.Second

// A sendPace tells when the link is too narrow for packs to cross it twice. It counts only the time in which one is on its way.
type sendPace struct {
	mu      sync.Mutex
	sending int
	since   time.Time
	busy    time.Duration
	sent    int
}

// begin reports whether to send a further pack. End must then follow.
func (p *sendPace) begin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.busy > narrowAfter && float64(p.sent) < crawlBytes*p.busy.Seconds() {
		return false
	}
	if p.sending++; p.sending == 1 {
		p.since = time.Now()
	}
	return true
}

func (p *sendPace) end(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sending, p.sent, p.busy, p.since = p.sending-1, p.sent+size, p.busy+time.Since(p.since), time.Now()
}

// put sends a worker so many bytes, and returns its answer.
func put(ctx context.Context, client *http.Client, url string, body io.Reader, size int64) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, url, body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = size
	res, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(res.Body, maxPack))
	if err == nil && res.StatusCode != http.StatusOK {
		err = errors.New(string(bytes.TrimSpace(answer)))
	}
	return answer, err
}

// servePacks adds to mux all that takes packs from other workers.
func (w *worker) servePacks(mux *http.ServeMux) {
	mux.Handle(packPattern, rpc.Only(w.packHandler(w.host.AddPack), pki.Worker))
	w.serveProvisional(mux)
}

// packHandler lends each pack to add.
func (w *worker) packHandler(add func(id, key string, pack []byte) error) http.Handler {
	return http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		buffer, size := packBuffers.Get(), int(min(max(req.ContentLength, 0), maxPack))
		*buffer = slices.Grow((*buffer)[:0], size)[:size]
		_, err := io.ReadFull(req.Body, *buffer)
		if err == nil && int64(size) != req.ContentLength {
			err = errors.New("the pack is too large")
		}
		if id, key := req.PathValue("id"), req.PathValue("key"); err == nil {
			err = w.whileHealthy(func() error {
				defer packBuffers.Put(buffer)
				return add(id, key, *buffer)
			})
		}
		if err != nil {
			http.Error(rw, err.Error(), http.StatusInternalServerError)
		}
	})
}
