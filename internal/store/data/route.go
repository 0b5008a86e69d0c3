package data

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	// AskPath is where a node serves [Service.ServeAsk].
	AskPath = "/peer/ask"
)

// A question is a command, a key to get or a query, for any replica of a group.
// Asking it again is harmless.
type question struct {
	Group   int
	Command *catalog.Command `cbor:",omitempty"`
	Key     string           `cbor:",omitempty"`
	Query   *catalog.Query   `cbor:",omitempty"`
	// TagOnly leaves all else out of the object at Key.
	TagOnly bool                `cbor:",omitempty"`
	Shards  *catalog.ShardQuery `cbor:",omitempty"`
	// Blobs asks which of these are dead.
	Blobs []catalog.Ticket `cbor:",omitempty"`
	// Privileged lets a read into a closed group.
	Privileged bool `cbor:",omitempty"`
}

type answer struct {
	Object catalog.Object      `cbor:",omitzero"`
	Page   catalog.Page        `cbor:",omitzero"`
	Shards catalog.ShardReport `cbor:",omitzero"`
	Dead   []catalog.Ticket    `cbor:",omitempty"`
	// Groups comes with a page, and is that of the group's [catalog.Span].
	Groups int `cbor:",omitempty"`
}

// ServeAsk puts a question to the local replica.
func (svc *Service) ServeAsk(ctx context.Context, q question) (a answer, err error) {
	if q.Command != nil {
		return a, svc.local.Host.Propose(ctx, q.Group, q.Command)
	}
	err = svc.local.Host.Read(ctx, q.Group, func(v catalog.View) (err error) {
		if !q.Privileged && svc.local.Host.Report(q.Group).Closed {
			return catalog.ErrClosed
		} else if q.Shards != nil {
			a.Shards, err = reportShards(v, *q.Shards)
		} else if q.Blobs != nil {
			a.Dead, err = deadAmong(v, q.Blobs)
		} else if q.Query != nil {
			span, failed := v.Span()
			a.Page, err = v.List(*q.Query)
			a.Groups, err = span.Groups, errors.Join(failed, err)
		} else if a.Object, err = v.Get(q.Key); q.TagOnly {
			a.Object = catalog.Object{ETag: a.Object.ETag}
		}
		return err
	})
	return a, err
}

// reportShards calls nothing void in a closed group. That may have gone back in time, and need the shards that it does not list.
func reportShards(v catalog.View, q catalog.ShardQuery) (catalog.ShardReport, error) {
	var at groups.Position
	_, failed := record.Load(v.Reader, v.Space.Position(), &at)
	report, err := v.Shards(q)
	if at.Closed {
		report.Fences = nil
	}
	return report, errors.Join(failed, err)
}

// ask tries the group's replicas in turn until one gives a final answer.
func (svc *Service) ask(ctx context.Context, q question) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	if err := svc.view.AwaitGroup(ctx, q.Group); err != nil {
		return answer{}, err
	}
	start := time.Now()
	q.Privileged = privileged(ctx)
	pace := retry.NewPace(2*time.Millisecond, 100*time.Millisecond)
	for try := 0; ; try++ {
		nodes, err := svc.view.Candidates(q.Group)
		if err != nil {
			return answer{}, err
		}
		node, patience := nodes[try%len(nodes)], max(FirstTry, time.Since(start))
		if try == 0 && q.Key != "" && node != svc.local.Self.ID {
			patience = min(patience, firstGet+8*svc.local.Lag())
		}
		a, err := svc.askNode(ctx, node, q, patience)
		if code, ok := errors.AsType[catalog.Code](err); err == nil {
			return a, nil
		} else if ok && code <= catalog.ErrVoid {
			return answer{}, code
		} else if code == catalog.ErrMoved {
			return answer{}, fmt.Errorf("%w: %w", catalog.ErrUnavailable, code)
		} else if code == catalog.ErrClosed {
			return answer{}, fmt.Errorf("%w: %s", catalog.ErrUnavailable, code.Error())
		}
		if svc.view.Refresh(q.Group); pace.Wait(ctx) != nil {
			return answer{}, fmt.Errorf("%w: group %d does not answer", catalog.ErrUnavailable, q.Group)
		}
	}
}

func (svc *Service) askNode(ctx context.Context, node roster.NodeID, q question, timeout time.Duration) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if node == svc.local.Self.ID {
		return svc.ServeAsk(ctx, q)
	}
	ctx, unwatch := svc.local.Mesh.Watch(ctx, node)
	defer unwatch()
	err = svc.local.Mesh.Call(ctx, node, AskPath, q, nil, &a)
	return a, err
}

// A seating is the node's [blob.Seat] in each group of a roster, and the nodes that hold each one's blobs.
type seating struct {
	of      *roster.Roster
	seats   string
	holders [][]roster.NodeID
}

// Hints implements s3.Backend.
func (svc *Service) Hints() (seats string, room blob.Room) {
	r := svc.view.Roster()
	if r == nil {
		return "", blob.Ample
	}
	return svc.seatingOf(r).seats, blob.Room(svc.room.Load())
}

func (svc *Service) seatingOf(r *roster.Roster) *seating {
	if s := svc.seating.Load(); s != nil && s.of == r {
		return s
	}
	s, seats := &seating{of: r}, bytes.Repeat([]byte{blob.Forwards}, len(r.Placement))
	for g := range seats {
		s.holders = append(s.holders, r.BlobHolders(g))
		if i := slices.Index(s.holders[g], svc.local.Self.ID); i == 0 {
			seats[g] = blob.Leads
		} else if i > 0 {
			seats[g] = blob.Follows
		}
	}
	s.seats = string(seats)
	svc.seating.Store(s)
	return s
}

// WithHints tells S3 clients which groups this node holds, so that they can spare it the forwarding of others,
// and how full the store is.
func (svc *Service) WithHints(s3 http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		seats, room := svc.Hints()
		if seats != "" {
			w.Header().Set(blob.GroupsHeader, seats)
			w.Header().Set(blob.StreamsHeader, "1")
		}
		if svc.view.Serving() {
			w.Header().Set(blob.NodeHeader, strconv.FormatUint(uint64(svc.local.Self.ID), 16))
		}
		w.Header().Set(blob.RoomHeader, strconv.Itoa(int(room)))
		if free, known := svc.Free(); known {
			w.Header().Set(blob.FreeHeader, strconv.FormatInt(free, 10))
		}
		s3.ServeHTTP(w, req)
	})
}

// Commit runs a command in a group, once at most.
func (svc *Service) Commit(ctx context.Context, group int, c catalog.Command) error {
	c.Privileged = privileged(ctx)
	news := svc.tickets.begin(group, &c)
	defer svc.tickets.end(group, &c)
	_, err := svc.ask(ctx, question{Group: group, Command: &c})
	if err != nil && news {
		svc.tickets.retell(group)
	}
	for i := 0; err == nil && i < len(c.Holders); i++ {
		if node := svc.view.Roster().OtherZone(group, c.Holders[i]); node != 0 && !svc.view.FillOf(node).Full {
			svc.keeper.AwaitCopy(ctx, group, c.Object.Extents[i], node)
		}
	}
	return err
}

// FirstTry bounds the first wait for one replica.
const FirstTry = time.Second

// firstGet does so for a key in others' group. Only a follower that is asked replaces a frozen leader early.
const firstGet = 120 * time.Millisecond

type clientKey struct{}

// AsClient marks the context of a request that a closed group refuses.
func AsClient(ctx context.Context) context.Context { return context.WithValue(ctx, clientKey{}, true) }

func privileged(ctx context.Context) bool { return ctx.Value(clientKey{}) == nil }
