package secret

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// An egress node that is more than keptChanges behind doubts all its grants. One that is not behind waits for up to watchTime.
const keptChanges, watchTime = 4096, time.Second

// A change is of a tenant's vault, or else of an actor's rules.
type change struct{ tenant, actor string }

// A changeLog tells egress nodes which grants to fetch again. Goroutines may share it.
type changeLog struct {
	mu sync.Mutex
	// series is new for each term, and count counts its changes.
	series string
	count  uint64
	recent []change
	// grown is closed at the next change.
	grown chan struct{}
}

func newChangeLog() *changeLog { return &changeLog{series: rand.Text(), grown: make(chan struct{})} }

func (l *changeLog) add(c change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count++
	l.recent = append(l.recent[max(0, len(l.recent)+1-keptChanges):], c)
	close(l.grown)
	l.grown = make(chan struct{})
}

// restart says that anything may have changed.
func (l *changeLog) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.series = rand.Text()
}

func (l *changeLog) since(req *v1.WatchGrantsRequest) (_ *v1.WatchGrantsResponse, grown <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	res, behind := &v1.WatchGrantsResponse{Series: l.series, Count: l.count}, l.count-req.Count
	if res.Gap = req.Series != l.series || behind > uint64(len(l.recent)); res.Gap {
		return res, nil
	}
	for _, c := range l.recent[len(l.recent)-int(behind):] {
		if c.actor != "" {
			res.ActorIds = append(res.ActorIds, c.actor)
		} else {
			res.Tenants = append(res.Tenants, c.tenant)
		}
	}
	return res, l.grown
}

// WatchGrants implements the API.
func (l *changeLog) WatchGrants(ctx context.Context, req *connect.Request[v1.WatchGrantsRequest]) (*connect.Response[v1.WatchGrantsResponse], error) {
	res, grown := l.since(req.Msg)
	if !res.Gap && res.Count == req.Msg.Count {
		select {
		case <-grown:
		case <-time.After(watchTime):
		case <-ctx.Done():
		}
		res, _ = l.since(req.Msg)
	}
	return connect.NewResponse(res), ctx.Err()
}
