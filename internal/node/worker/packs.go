package worker

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"

	"github.com/stet-run/stet/internal/node/actor"
)

// packPattern brings the target of a move a pack while that is being stored.
const packPattern = "PUT /packs/{id}/{key}"

// maxPack is the largest that is taken so. The store has any other.
const maxPack = 16 << 20

// beside returns nil if there is no target.
func (p peers) beside(address, id string) actor.Beside {
	if address == "" {
		return nil
	}
	return func(ctx context.Context, key string, pack []byte) {
		req, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+address+"/packs/"+id+"/"+url.PathEscape(key), bytes.NewReader(pack))
		if err != nil {
			return
		}
		res, err := p.client.Do(req)
		if err != nil {
			slog.Debug("send a pack to a move's target", "actor", id, "error", err)
			return
		}
		res.Body.Close()
	}
}

func (w *worker) servePack(rw http.ResponseWriter, req *http.Request) {
	pack := make([]byte, min(max(req.ContentLength, 0), maxPack))
	_, err := io.ReadFull(req.Body, pack)
	if err == nil {
		id, key := req.PathValue("id"), req.PathValue("key")
		err = w.whileHealthy(func() error { return w.host.AddPack(id, key, pack) })
	}
	if err != nil {
		http.Error(rw, err.Error(), http.StatusInternalServerError)
	}
}
