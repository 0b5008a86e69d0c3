// Package ship carries packs, host files and offers from an actor's owner to other workers: to its follower, and to the target of its move.
//
// Whatever it sends is also in the spool or on its way to the store, so a failure here costs only time.
// A worker has one [Sender], and each of its instances a [Feed]. Each lock in the package is a leaf.
package ship

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/snapshot"
)

const targetPath, followerPath, hostFilePath = "/packs/", "/provisional/", "/host-files/"

// zoneHeader has the sender's zone, escaped.
const zoneHeader = "Stet-Zone"

// maxPack is the largest pack that a worker takes from another.
const maxPack = 64 << 20

// A Beside sends a pack to another worker while that pack is being stored. The store has it too, so a Beside may fail in silence.
type Beside = func(ctx context.Context, key string, pack []byte)

// A Sender calls other workers. Goroutines may share it.
type Sender struct {
	// Calls and Rounds notice a dead peer quickly. Rounds carries the packs of moves' rounds, so that no stopped actor's calls queue behind those.
	// Bulk carries what followers are sent.
	Calls, Rounds, Bulk *http.Client
	// Zone is the worker's own, or empty.
	Zone string
	// Departures holds large deliveries back for the actors that stand still in their moves.
	Departures lull.Gate
	// routes has a *route for the address of each worker that has been a follower.
	routes sync.Map
}

// put sends a worker so many bytes, and returns its answer.
func (s *Sender) put(ctx context.Context, client *http.Client, address, path string, body io.Reader, size int64) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+address+path, body)
	if err != nil {
		return nil, err
	}
	req.ContentLength = size
	req.Header.Set(zoneHeader, url.QueryEscape(s.Zone))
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

// A Follower is the worker that would take an actor over, as that actor's owner calls it. It is comparable, and the zero value is nobody.
type Follower struct {
	sender      *Sender
	route       *route
	address, id string
}

// Follower returns the worker at address, as the follower of the actor id.
func (s *Sender) Follower(address, id string) Follower {
	return Follower{s, s.route(address), address, id}
}

func (f Follower) putPack(ctx context.Context, key string, pack io.Reader, size int64) error {
	_, err := f.sender.put(ctx, f.sender.Bulk, f.address, followerPath+f.id+"/"+url.PathEscape(key), pack, size)
	return err
}

func (f Follower) putHostFile(ctx context.Context, hash string, content io.Reader, size int64) error {
	_, err := f.sender.put(ctx, f.sender.Bulk, f.address, hostFilePath+hash, content, size)
	return err
}

func (f Follower) offer(ctx context.Context, o *snapshot.Offer) (missing []string, _ error) {
	body, err := json.Marshal(o)
	if err == nil {
		body, err = f.sender.put(ctx, f.sender.Calls, f.address, followerPath+f.id, bytes.NewReader(body), int64(len(body)))
	}
	if err == nil {
		err = json.Unmarshal(body, &missing)
	}
	return missing, err
}

// Round returns the Beside of one round of a move to the worker at address, or nil for "".
func (s *Sender) Round(address, id string) Beside { return s.toTarget(s.Rounds, address, id) }

// LastCut is Round for the cut through which the actor stands still.
func (s *Sender) LastCut(address, id string) Beside { return s.toTarget(s.Calls, address, id) }

func (s *Sender) toTarget(client *http.Client, address, id string) Beside {
	if address == "" {
		return nil
	}
	var pace sendPace
	return func(ctx context.Context, key string, pack []byte) {
		if !pace.begin() {
			return
		}
		defer pace.end(len(pack))
		if _, err := s.put(ctx, client, address, targetPath+id+"/"+url.PathEscape(key), bytes.NewReader(pack), int64(len(pack))); err != nil {
			slog.Debug("send a pack to a move's target", "actor", id, "error", err)
		}
	}
}

// A link is narrow once its sends have taken narrowAfter, at under narrowRate bytes a second.
const narrowAfter, narrowRate = 2 * time.Second, 4 << 20

// A sendPace tells when the link is too narrow for packs to cross it twice.
type sendPace struct {
	mu sync.Mutex
	meter
}

// begin reports whether to send a further pack. End must then follow.
func (p *sendPace) begin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.busy > narrowAfter && float64(p.sent) < narrowRate*p.busy.Seconds() {
		return false
	}
	p.meter.begin()
	return true
}

func (p *sendPace) end(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.meter.end(size)
}

// A meter counts the bytes that packs have carried, and the time in which one was on its way.
type meter struct {
	sending int
	since   time.Time
	busy    time.Duration
	sent    int
}

func (m *meter) begin() {
	m.sending++
	if m.sending == 1 {
		m.since = time.Now()
	}
}

func (m *meter) end(size int) {
	m.sending, m.sent, m.busy, m.since = m.sending-1, m.sent+size, m.busy+time.Since(m.since), time.Now()
}
