package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	// The wait before a probe of a suspect endpoint doubles from firstProbe to lastProbe.
	firstProbe, lastProbe = 500 * time.Millisecond, 8 * time.Second
	// suspectLoad makes a suspect endpoint lose against any other.
	suspectLoad = 1 << 32
	// forwardLoad is how many more calls a node of the key's group must have before another is asked.
	forwardLoad = 64
	// leaderLoad is how many more its leader must have before a follower is sent a write, which it can only pass on.
	leaderLoad = 32
)

// An endpoint is one server of a bucket. After a failure it is suspect, and gets
// calls only when all are, until it answers a probe or a call.
type endpoint struct {
	url      string
	streams  streams
	client   *s3.Client
	router   *router
	inFlight atomic.Int64
	suspect  atomic.Bool
	probes   atomic.Int32 // that have failed in a row
	probing  atomic.Bool
	// clockAhead is by how many nanoseconds the server's clock leads this host's, once it has objected to that.
	clockAhead atomic.Int64
}

// call runs one request on the best endpoint.
func (b *bucket) call(ctx context.Context, verb, key string, request func(*s3.Client) error) error {
	return b.pick(key, nil).call(ctx, verb, key, request)
}

func (e *endpoint) call(ctx context.Context, verb, key string, request func(*s3.Client) error) error {
	e.inFlight.Add(1)
	err := classify(request(e.client))
	e.inFlight.Add(-1)
	if !errors.Is(ctx.Err(), context.Canceled) || errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		e.observe(err)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", verb, key, err)
	}
	return nil
}

// pick returns the least busy endpoint among those that hold a key, which also steers calls
// away from one that hangs. The leader wins a tie. It never returns except.
//
// Once a node has failed or is slow, one that has never answered is only probed. A whole zone may be down,
// and a call that tried its nodes one after another would run out of attempts.
func (b *bucket) pick(key string, except *endpoint) *endpoint {
	return b.choose(key, except, except != nil, 0)
}

// pickProven is pick for a write that something waits for, and that must not be the first to try an endpoint.
func (b *bucket) pickProven(key string) *endpoint { return b.choose(key, nil, true, leaderLoad) }

func (b *bucket) choose(key string, except *endpoint, wary bool, followLoad int64) *endpoint {
	name := *b.name + "/" + key
	var best *endpoint
	var bestLoad int64
	wary = b.groups() > 0 && (wary || slices.ContainsFunc(b.endpoints, func(e *endpoint) bool { return e.suspect.Load() }))
	first := rand.IntN(len(b.endpoints))
	for i := range b.endpoints {
		e := b.endpoints[(first+i)%len(b.endpoints)]
		if e == except {
			continue
		}
		load := 2 * e.inFlight.Load()
		seat := e.router.seat(name)
		switch seat {
		case Follows:
			load += 1 + 2*followLoad
		case Forwards:
			load += 2 * forwardLoad
		}
		suspect, untried := e.suspect.Load(), wary && e.router.seats.Load() == nil
		if suspect {
			load += suspectLoad
		} else if untried {
			load += suspectLoad / 2
		}
		if (suspect || untried) && seat != Forwards && e.probing.CompareAndSwap(false, true) {
			go b.probe(e)
		}
		if best == nil || load < bestLoad {
			best, bestLoad = e, load
		}
	}
	return best
}

func (b *bucket) probe(e *endpoint) {
	defer e.probing.Store(false)
	wait := min(firstProbe<<min(e.probes.Load(), 8), lastProbe)
	time.Sleep(wait/2 + rand.N(wait))
	ctx, cancel := context.WithTimeout(context.Background(), attemptTime)
	defer cancel()
	key := absentKey()
	for try := 0; try < 1000 && e.router.seat(*b.name+"/"+key) == Forwards; try++ {
		key = absentKey()
	}
	out, err := e.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.name, Key: &key})
	if err == nil {
		out.Body.Close()
	}
	if e.observe(classify(err)); e.suspect.Load() {
		e.probes.Add(1)
	} else {
		e.probes.Store(0)
	}
}

// absentKey returns a key that is only ever read. A fixed one would send a whole fleet's probes to one group.
func absentKey() string { return fmt.Sprint("probe/reachable-", rand.Uint32()) }

// ailing reports whether a call's result casts doubt on its server. One that asks for fewer requests is well.
func ailing(err error) bool { return !Definite(err) && !slowDown(err) }

func (e *endpoint) observe(err error) {
	if keys, renewable := e.router.bucket.keys.(*chain); renewable {
		keys.observe(err)
	}
	_, answered := errors.AsType[smithy.APIError](err)
	failed := ailing(err)
	if !e.suspect.Swap(failed) && failed && !answered {
		e.router.client.CloseIdleConnections()
		e.router.own.CloseIdleConnections()
	}
}

// A revocable is a request body that stops touching its bytes on demand.
// net/http may go on reading a body after the request has returned.
type revocable struct {
	mu sync.Mutex
	r  *bytes.Reader
}

func (b *revocable) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.r.Read(p)
}

func (b *revocable) Seek(off int64, whence int) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.r.Seek(off, whence)
}

func (b *revocable) revoke() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.r.Reset(nil)
}

var _ io.ReadSeeker = (*revocable)(nil)
