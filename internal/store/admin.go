package store

import (
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/rebuild"
)

// A State says how a node is doing.
type State string

// The states of a node that answers. One that does not is down.
const (
	// Ready means that the node serves, and holds every replica that it should.
	Ready State = "ready"
	// Joining means that the node waits for the founders, or to be taken in.
	Joining State = "joining"
	// CatchingUp means that the node lacks metadata, data or a quorum.
	CatchingUp State = "catching-up"
	// Leaving means that the node is handing its replicas to others.
	Leaving State = "leaving"
	// Left means that the node holds nothing and may be turned off.
	Left State = "left"
)

// Status is a node's account of itself.
type Status struct {
	Name  string `json:"name"`
	Zone  string `json:"zone,omitempty"`
	State State  `json:"state"`
	// Issued is the Unix time of the node's bundle.
	Issued int64 `json:"issued,omitempty"`
	// Reason says what keeps the node from being ready.
	Reason string `json:"reason,omitempty"`
	// Warning says what needs attention, though the node may be ready.
	Warning string `json:"warning,omitempty"`
	// Splitting says that the node is ready but for its shards, which it cannot check until the groups have split.
	Splitting bool `json:"splitting,omitempty"`
	// Lowest is the version of the store's oldest node. A node that knows no store yet leaves it out.
	Lowest uint32 `json:"lowest,omitempty"`
	// Members maps the name of each node of the store to its peer address.
	Members map[string]string `json:"members,omitempty"`
}

const (
	statusPath = "/admin/status"
	removePath = "/admin/remove"
	scrubPath  = "/admin/scrub"
)

// An Admin asks store nodes, at their peer addresses unless a method says otherwise. Goroutines may share it.
type Admin struct{ client *peer.Client }

// NewAdmin returns an Admin that authenticates with conf, as a controller or an admin.
func NewAdmin(conf *tls.Config) *Admin { return &Admin{peer.NewClient(conf, nil)} }

func (a *Admin) call(ctx context.Context, addr, path string, args, reply any) error {
	if err := a.client.Call(ctx, addr, path, args, reply); err != nil {
		return fmt.Errorf("ask store node %s: %w", addr, err)
	}
	return nil
}

// Status asks the node at addr for its state, which takes it a second at most.
func (a *Admin) Status(ctx context.Context, addr string) (s Status, err error) {
	err = a.call(ctx, addr, statusPath, nil, &s)
	return s, err
}

// Lowest returns a version that all the store's nodes have, as the first that answers tells it.
func (a *Admin) Lowest(ctx context.Context, addrs iter.Seq[string]) (_ version.Version, known bool) {
	for addr := range addrs {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		s, err := a.Status(call, addr)
		if cancel(); err == nil && s.State != Left {
			return version.Of(s.Lowest), true
		}
	}
	return 0, false
}

// Remove asks the node at addr to start taking the member called name out of the store.
// The member, which may be dead, is gone once [Status.Members] no longer lists it.
func (a *Admin) Remove(ctx context.Context, addr, name string) error {
	return a.call(ctx, addr, removePath, name, nil)
}

// Scrub has the node at addr verify all its data at full speed, and returns how many blobs
// were damaged. The node is not ready until it has repaired them.
func (a *Admin) Scrub(ctx context.Context, addr string) (damaged int, err error) {
	err = a.call(ctx, addr, scrubPath, nil, &damaged)
	return damaged, err
}

// Close drops idle connections.
func (a *Admin) Close() { a.client.Close() }

// Assess asks the node at an S3 address for the damage, and changes nothing. It fails unless a node
// answers at the peer address of every member: only its successor there shows that a disk is gone.
func (a *Admin) Assess(ctx context.Context, addr string) (d rebuild.Damage, err error) {
	err = a.call(ctx, addr, rebuild.AssessPath, nil, &d)
	return d, err
}

// Rebuild has each damaged group start again from its survivor, which loses the writes that
// the survivor missed. Until [Admin.Reopen], those groups serve only S3 clients with an admin's
// certificate. It is safe to repeat.
func (a *Admin) Rebuild(ctx context.Context, addr string) (d rebuild.Damage, err error) {
	err = a.call(ctx, addr, rebuild.RebuildPath, nil, &d)
	return d, err
}

// Reopen lets the groups that were rebuilt serve all clients again.
func (a *Admin) Reopen(ctx context.Context, addr string, d rebuild.Damage) error {
	return a.call(ctx, addr, rebuild.ReopenPath, slices.Collect(maps.Keys(d.Survivors)), nil)
}

// Vouch tells the node at an S3 address that its disk is no snapshot that was put back. It returns the node's name if that was in doubt.
func (a *Admin) Vouch(ctx context.Context, addr string) (name string, err error) {
	err = a.call(ctx, addr, rebuild.VouchPath, nil, &name)
	return name, err
}
