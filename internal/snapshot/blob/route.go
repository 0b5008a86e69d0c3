package blob

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// GroupsHeader is how a node of Stet's own store tells clients which keys are best sent to it.
// Its value has a [Seat] for each group. It is only a hint: every node serves every key.
const GroupsHeader = "Stet-Groups"

// A Seat is a node's part in one group.
type Seat = byte

// The seats.
const (
	Leads    Seat = 'L'
	Follows  Seat = 'f'
	Forwards Seat = '-'
)

// GroupOf returns which of so many groups holds the object called BUCKET/KEY.
func GroupOf(name string, groups int) int { return int(xxhash.Sum64String(name) % uint64(groups)) }

// A router is one server's HTTP client, which notes the server's seats.
type router struct {
	// own is for requests to Stet's own store that may be repeated.
	client, own http.Client
	seats       atomic.Pointer[string]
	node        atomic.Uint64 // as in [NodeHeader]
	bucket      *bucket
}

func (r *router) Do(req *http.Request) (*http.Response, error) {
	return r.do(&r.client, req)
}

func (r *router) do(client *http.Client, req *http.Request) (*http.Response, error) {
	do := client.Do
	if req.Method == http.MethodGet {
		do = func(req *http.Request) (*http.Response, error) { return doKeepingConnection(client, req) }
	}
	resp, err := doUnlessSilent(req, func(req *http.Request) (*http.Response, error) { return r.bucket.identity.exchange(req, do) })
	if err != nil {
		return nil, err
	}
	if err := checkAnswer(req.Method, resp); err != nil {
		resp.Body.Close()
		return nil, err
	}
	r.hearSeats(resp.Header.Get(GroupsHeader))
	r.hearNode(resp.Header.Get(NodeHeader))
	if r.seats.Load() != nil && resp.Header.Get(StreamsHeader) != "" {
		r.bucket.streams.Store(true)
	}
	if room, err := strconv.Atoi(resp.Header.Get(RoomHeader)); err == nil {
		r.bucket.room.hear(Room(room))
		r.bucket.room.hearFree(resp.Header.Get(FreeHeader))
	}
	return resp, nil
}

func (r *router) hearSeats(seats string) {
	if old := r.seats.Load(); seats != "" && (old == nil || *old != seats) {
		r.seats.Store(&seats)
		for most := r.bucket.mostGroups.Load(); most < int64(len(seats)) && !r.bucket.mostGroups.CompareAndSwap(most, int64(len(seats))); {
			most = r.bucket.mostGroups.Load()
		}
	}
}

func (r *router) hearNode(header string) {
	if node, err := strconv.ParseUint(header, 16, 64); err == nil && r.node.Swap(node) != node {
		b := r.bucket
		b.nodes.Store(node, b.endpoints[slices.IndexFunc(b.endpoints, func(e *endpoint) bool { return e.router == r })])
		b.named.Store(true)
	}
}

// drainBytes is how much of an unwanted answer costs less to read than a new connection does to open.
const drainBytes = 256 << 10

// doKeepingConnection lets a read that is called off before its answer end in the background. Package http
// would close its connection, and the handshakes that follow keep a slow worker and store slow.
func doKeepingConnection(client *http.Client, req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(req.Context()))
	var resp *http.Response
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		resp, err = client.Do(req.WithContext(ctx)) //nolint:bodyclose // The caller closes it, or else the drain does.
	}()
	select {
	case <-answered:
		context.AfterFunc(req.Context(), cancel)
		return resp, err
	case <-req.Context().Done():
	}
	go func() {
		defer cancel()
		defer time.AfterFunc(attemptTime, cancel).Stop()
		if <-answered; err == nil {
			if resp.ContentLength <= drainBytes {
				_, _ = io.CopyN(io.Discard, resp.Body, drainBytes+1)
			}
			resp.Body.Close()
		}
	}()
	return nil, req.Context().Err()
}

// seat returns the server's part in an object's group. One that has not said is taken to lead, and so is tried.
func (r *router) seat(name string) Seat {
	seats := r.seats.Load()
	if seats == nil {
		return Leads
	}
	return (*seats)[GroupOf(name, len(*seats))]
}

// groups returns the most groups that any node has told of, or 0 if the store is not Stet's own or has not answered yet.
func (b *bucket) groups() int { return int(b.mostGroups.Load()) }

func (b *bucket) ListingCost() int { return max(b.groups(), 1) }
