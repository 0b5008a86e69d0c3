package store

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
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	askPath = "/peer/ask"
	// askTimeout bounds a question to a group, and firstTry the wait for one replica.
	askTimeout = 10 * time.Second
	firstTry   = time.Second
	// cutOffAfter is how long most of a group may be silent before questions are refused at once.
	cutOffAfter = 2 * time.Second
)

// A question is a command, a key to get or a query, for any replica of a group.
// Asking it again is harmless.
type question struct {
	Group   int
	Command *catalog.Command `cbor:",omitempty"`
	Key     string           `cbor:",omitempty"`
	Query   *catalog.Query   `cbor:",omitempty"`
	// Privileged lets a read into a closed group.
	Privileged bool `cbor:",omitempty"`
}

type answer struct {
	Object catalog.Object `cbor:",omitzero"`
	Page   catalog.Page   `cbor:",omitzero"`
}

// serveAsk puts a question to the local replica.
func (n *node) serveAsk(ctx context.Context, q question) (a answer, err error) {
	if q.Command != nil {
		return a, n.host.Propose(ctx, q.Group, q.Command)
	}
	err = n.host.Read(ctx, q.Group, func(v catalog.View) (err error) {
		if !q.Privileged && n.host.Report(q.Group).Closed {
			return catalog.ErrClosed
		} else if q.Query != nil {
			a.Page, err = v.List(*q.Query)
		} else {
			a.Object, err = v.Get(q.Key)
		}
		return err
	})
	return a, err
}

// ask tries the group's replicas in turn until one gives a final answer.
func (n *node) ask(ctx context.Context, q question) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	start := time.Now()
	q.Privileged = privileged(ctx)
	pace := retry.NewPace(2*time.Millisecond, 100*time.Millisecond)
	for try := 0; ; try++ {
		nodes, err := n.candidates(q.Group)
		if err != nil {
			return answer{}, err
		}
		a, err := n.askNode(ctx, nodes[try%len(nodes)], q, max(firstTry, time.Since(start)))
		if code, ok := errors.AsType[catalog.Code](err); err == nil {
			return a, nil
		} else if ok && code <= catalog.ErrVoid {
			return answer{}, code
		} else if code == catalog.ErrClosed {
			return answer{}, fmt.Errorf("%w: %s", catalog.ErrUnavailable, code.Error())
		}
		if pace.Wait(ctx) != nil {
			return answer{}, fmt.Errorf("%w: group %d does not answer", catalog.ErrUnavailable, q.Group)
		}
	}
}

func (n *node) askNode(ctx context.Context, node roster.NodeID, q question, timeout time.Duration) (a answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if node == n.me.ID {
		return n.serveAsk(ctx, q)
	}
	ctx, unwatch := n.mesh.Watch(ctx, node)
	defer unwatch()
	err = n.mesh.Call(ctx, node, askPath, q, nil, &a)
	return a, err
}

// candidates returns the nodes of a group's voters, the most promising first.
func (n *node) candidates(group int) ([]roster.NodeID, error) {
	all := n.holdings(group)
	var nodes []roster.NodeID
	rank := map[roster.NodeID]int{}
	for _, h := range all {
		switch node := roster.NodeOf(h.Replica); {
		case h.Leader == 0 || !n.mesh.Alive(node) || n.Stuck(node):
		case node == n.me.ID:
			rank[node] = 3
		case h.Leader == h.Replica:
			rank[node] = 2
		default:
			rank[node] = 1
		}
	}
	var voters []uint64
	if len(all) > 0 {
		voters = all[0].Seats.Voters
	}
	for _, replica := range voters {
		if node := roster.NodeOf(replica); n.mesh.Silent(node) < cutOffAfter {
			nodes = append(nodes, node)
		}
	}
	if 2*len(nodes) <= len(voters) {
		return nil, fmt.Errorf("%w: most nodes of group %d are silent", catalog.ErrUnavailable, group)
	}
	if alive := slices.DeleteFunc(slices.Clone(nodes), func(node roster.NodeID) bool { return !n.mesh.Alive(node) }); len(alive) > 0 {
		nodes = alive
	}
	if sound := slices.DeleteFunc(slices.Clone(nodes), n.Stuck); 2*len(sound) > len(voters) {
		nodes = sound
	}
	slices.SortFunc(nodes, func(a, b roster.NodeID) int { return rank[b] - rank[a] })
	return nodes, nil
}

// A seating is the node's [blob.Seat] in each group of a roster.
type seating struct {
	of    *roster.Roster
	seats string
}

// Hints implements s3.Backend.
func (n *node) Hints() (seats string, room blob.Room) {
	s, r := n.seating.Load(), n.roster.Load()
	if r == nil {
		return "", blob.Ample
	}
	if s == nil || s.of != r {
		seats := bytes.Repeat([]byte{blob.Forwards}, len(r.Placement))
		for g := range seats {
			if i := slices.Index(r.Holders(g), n.me.ID); i == 0 {
				seats[g] = blob.Leads
			} else if i > 0 {
				seats[g] = blob.Follows
			}
		}
		s = &seating{r, string(seats)}
		n.seating.Store(s)
	}
	return s.seats, blob.Room(n.room.Load())
}

// withHints tells S3 clients which groups this node holds, so that they can spare it the forwarding of others,
// and how full the store is.
func (n *node) withHints(s3 http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		seats, room := n.Hints()
		if seats != "" {
			w.Header().Set(blob.GroupsHeader, seats)
			w.Header().Set(blob.StreamsHeader, "1")
		}
		w.Header().Set(blob.RoomHeader, strconv.Itoa(int(room)))
		if free, known := n.Free(); known {
			w.Header().Set(blob.FreeHeader, strconv.FormatInt(free, 10))
		}
		s3.ServeHTTP(w, req)
	})
}

// Commit runs a command in a group, once at most. It implements replicator.Store.
func (n *node) Commit(ctx context.Context, group int, c catalog.Command) error {
	c.Privileged = privileged(ctx)
	news := n.tickets.begin(group, &c)
	defer n.tickets.end(group, &c)
	_, err := n.ask(ctx, question{Group: group, Command: &c})
	if err != nil && news {
		n.tickets.retell(group)
	}
	return err
}
