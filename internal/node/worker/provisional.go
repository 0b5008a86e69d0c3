package worker

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file carries provisional cuts from an actor's owner to its follower.

const provisionalPath, hostFilePath = "/provisional/", "/host-files/"

// A provisionalHost is what a worker needs of [actor.Host] for that.
type provisionalHost interface {
	SetFollowers(followers map[string]actor.Follower)
	TakePack(id, key string, pack []byte) error
	TakeHostFile(hash string, content io.Reader, size int64) error
	TakeOffer(id string, o *snapshot.Offer) (missing []string, _ error)
	Provisional(head heads.Head) heads.Provisional
	UploadProvisional(ctx context.Context, id string, cut heads.Provisional) (heads.Provisional, error)
}

// provisional returns nil if the worker's host is a stand-in.
func (w *worker) provisional() provisionalHost {
	if h, ok := w.host.(*realHost); ok {
		return h.actors
	}
	return nil
}

// setFollowers takes the addresses of followers, by actor.
func (l *lives) setFollowers(addresses map[string]string) {
	followers := make(map[string]actor.Follower, len(addresses))
	for id, address := range addresses {
		followers[id] = follower{l.peers, address, "https://" + address + provisionalPath + id}
	}
	if host := l.worker.provisional(); host != nil {
		host.SetFollowers(followers)
	}
}

// A follower implements [actor.Follower].
type follower struct {
	peers        peers
	address, url string
}

func (f follower) Address() string { return f.address }

func (f follower) Put(ctx context.Context, key string, pack io.Reader, size int64) error {
	_, err := put(ctx, f.peers.bulk, f.url+"/"+url.PathEscape(key), pack, size)
	return err
}

func (f follower) PutHostFile(ctx context.Context, hash string, content io.Reader, size int64) error {
	_, err := put(ctx, f.peers.bulk, "https://"+f.address+hostFilePath+hash, content, size)
	return err
}

func (f follower) Offer(ctx context.Context, o *snapshot.Offer) (missing []string, _ error) {
	body, err := json.Marshal(o)
	if err == nil {
		body, err = put(ctx, f.peers.client, f.url, bytes.NewReader(body), int64(len(body)))
	}
	if err == nil {
		err = json.Unmarshal(body, &missing)
	}
	return missing, err
}

// serveProvisional adds a follower's side to mux.
func (w *worker) serveProvisional(mux *http.ServeMux) {
	if host := w.provisional(); host != nil {
		mux.Handle("PUT "+provisionalPath+"{id}/{key}", rpc.Only(w.packHandler(host.TakePack), pki.Worker))
		mux.Handle("PUT "+provisionalPath+"{id}", rpc.Only(http.HandlerFunc(w.serveOffer), pki.Worker))
		mux.Handle("PUT "+hostFilePath+"{hash}", rpc.Only(http.HandlerFunc(w.serveHostFile), pki.Worker))
	}
}

func (w *worker) serveHostFile(rw http.ResponseWriter, req *http.Request) {
	hash, size := req.PathValue("hash"), max(req.ContentLength, 0) // An empty body is sent without a length.
	if err := w.whileHealthy(func() error { return w.provisional().TakeHostFile(hash, req.Body, size) }); err != nil {
		http.Error(rw, err.Error(), http.StatusInternalServerError)
	}
}

func (w *worker) serveOffer(rw http.ResponseWriter, req *http.Request) {
	var offer snapshot.Offer
	var missing []string
	err := json.NewDecoder(io.LimitReader(req.Body, maxPack)).Decode(&offer)
	if err == nil {
		_, offer.Node = pki.Peer(req.TLS) // So a cut counts only if the worker that the head names has sent it.
		id := req.PathValue("id")
		err = w.whileHealthy(func() (err error) {
			missing, err = w.provisional().TakeOffer(id, &offer)
			return err
		})
	}
	if err != nil {
		http.Error(rw, err.Error(), http.StatusInternalServerError)
		return
	}
	_ = json.NewEncoder(rw).Encode(missing) // The owner then takes it for a failure.
}
