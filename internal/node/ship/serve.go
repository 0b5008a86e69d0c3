package ship

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot"
)

// A Replicas keeps what the owners of followed actors send.
type Replicas interface {
	// TakePack must not keep the slice.
	TakePack(id, key string, pack []byte) error
	TakeHostFile(hash string, content io.Reader, size int64) error
	// TakeOffer returns the keys of the packs, or the hashes of the host files, without which it cannot take the cut.
	TakeOffer(id string, o *snapshot.Offer) (missing []string, _ error)
}

// A Server is the receiving side of a worker.
type Server struct {
	Mux *http.ServeMux
	// Guard runs each write to the disk. It may refuse that write, or return before it has ended.
	Guard func(write func() error) error
	// Zone is the worker's own, and Crossed counts the bytes that it is sent from any other.
	Zone    string
	Crossed *atomic.Uint64
}

// ServeMoves takes the packs of actors that are about to move here, and lends each to add.
func (s Server) ServeMoves(add func(id, key string, pack []byte) error) {
	s.handle(targetPath+"{id}/{key}", s.packHandler(add))
}

// ServeFollower takes the provisional cuts of followed actors.
func (s Server) ServeFollower(to Replicas) {
	s.handle(followerPath+"{id}/{key}", s.packHandler(to.TakePack))
	s.handle(hostFilePath+"{hash}", func(_ http.ResponseWriter, req *http.Request) error {
		hash, size := req.PathValue("hash"), max(req.ContentLength, 0) // An empty body is sent without a length.
		return s.Guard(func() error { return to.TakeHostFile(hash, req.Body, size) })
	})
	s.handle(followerPath+"{id}", func(rw http.ResponseWriter, req *http.Request) error {
		var offer snapshot.Offer
		if err := json.NewDecoder(io.LimitReader(req.Body, maxPack)).Decode(&offer); err != nil {
			return err
		}
		_, offer.Node = pki.Peer(req.TLS) // So a cut counts only if the worker that the head names has sent it.
		var missing []string
		id := req.PathValue("id")
		err := s.Guard(func() (err error) {
			missing, err = to.TakeOffer(id, &offer)
			return err
		})
		if err == nil {
			_ = json.NewEncoder(rw).Encode(missing) // The owner then takes it for a failure.
		}
		return err
	})
}

type handler = func(http.ResponseWriter, *http.Request) error

func (s Server) handle(path string, serve handler) {
	s.Mux.Handle("PUT "+path, rpc.Only(http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		if from := req.Header.Get(zoneHeader); from != "" && from != url.QueryEscape(s.Zone) {
			s.Crossed.Add(uint64(max(req.ContentLength, 0)))
		}
		if err := serve(rw, req); err != nil {
			http.Error(rw, err.Error(), http.StatusInternalServerError)
		}
	}), pki.Worker))
}

var packBuffers pool.Pool[[]byte]

func (s Server) packHandler(add func(id, key string, pack []byte) error) handler {
	return func(_ http.ResponseWriter, req *http.Request) error {
		buffer, size := packBuffers.Get(), int(min(max(req.ContentLength, 0), maxPack))
		*buffer = slices.Grow((*buffer)[:0], size)[:size]
		if _, err := io.ReadFull(req.Body, *buffer); err != nil {
			return err
		}
		if int64(size) != req.ContentLength {
			return errors.New("the pack is too large")
		}
		id, key := req.PathValue("id"), req.PathValue("key")
		return s.Guard(func() error {
			defer packBuffers.Put(buffer)
			return add(id, key, *buffer)
		})
	}
}
