package leader

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/wire"
)

// Present is how long after its last announcement a member counts as ready.
const Present = 3 * time.Second

// Members are the controllers, gateways and egress nodes, which announce themselves. The term's lock guards their state.
type Members struct {
	t     *Term
	known map[string]*presence
	// lastGateway is from the store, and stands in while no gateway is a member.
	lastGateway index.Member
	// lowestInStore is the version of the store's oldest node.
	lowestInStore version.Version
}

type presence struct {
	index.Member
	heard time.Time
	// unreachable has the addresses of the workers that a gateway cannot reach.
	unreachable []string
	// keys has the IDs of the cluster's keys that a controller has.
	keys []string
}

func newMembers(t *Term, stored []index.Member) *Members {
	ms := &Members{t: t, known: map[string]*presence{}, lowestInStore: version.Current}
	if len(stored) > 0 && t.config.LowestInStore != nil { // A new cluster waits for no answer.
		ms.lowestInStore = version.Oldest
	}
	for _, m := range stored {
		ms.known[m.Name] = &presence{Member: m}
	}
	return ms
}

// Announce implements the API.
func (ms *Members) Announce(ctx context.Context, req *connect.Request[v1.AnnounceRequest]) (*connect.Response[v1.AnnounceResponse], error) {
	m := index.Member{Name: caller.Of(ctx).Node, Role: caller.Of(ctx).Role, Address: req.Msg.Address, Peer: req.Msg.PeerAddress, Origins: req.Msg.Origins, Version: req.Msg.Version}
	if err := ms.t.admit(m.Name, m.Version); err != nil {
		return nil, err
	}
	if m.Role == pki.Controller && req.Msg.IndexSerial != 0 {
		ms.t.serial.Witness(req.Msg.IndexSerial)
	}
	// One with a rival log may have the right address by chance. It is no part of a quorum, so it must not count as ready.
	if term := req.Header().Get(wire.TermHeader); term != "" && term != ms.t.config.Index.Term() {
		return nil, rpc.Errorf(connect.CodeUnavailable, "%s does not know of this leader's election", m.Name)
	}
	res, taken := &v1.AnnounceResponse{LeaderVersion: uint32(version.Current)}, false
	if m.Name != ms.t.config.Name {
		ms.t.Clocks.Hear(m.Name, req.Msg.ClockMs)
	}
	ms.t.do(func(time.Duration) {
		old := ms.known[m.Name]
		if taken = old != nil && old.Role != m.Role && (old.Role == pki.Controller || m.Role == pki.Egress); taken {
			return
		}
		if old == nil || old.Member != m {
			ms.t.queueLocked(index.PutMember(m))
		}
		ms.known[m.Name] = &presence{m, time.Now(), req.Msg.Unreachable, req.Msg.ClusterKeys}
		ms.t.sched.SetOthersVersion(ms.lowestVersionLocked())
		if m.Role == pki.Gateway {
			res.Suspects = ms.compareGatewaysLocked()
		}
	})
	if taken {
		return nil, rpc.Errorf(connect.CodeAlreadyExists, "a controller or gateway is named %s: issue this %s a bundle under another name", m.Name, m.Role)
	}
	err := ms.t.Sync(ctx)
	res.IndexSerial = ms.t.serial.Vouch()
	return connect.NewResponse(res), err
}

// lowestVersionLocked returns that of the oldest controller or gateway. One that has never been heard may be of any.
func (ms *Members) lowestVersionLocked() version.Version {
	if len(ms.unheardVotersLocked()) > 0 {
		return version.Oldest
	}
	lowest := min(version.Current, ms.lowestInStore)
	for _, m := range ms.known {
		lowest = min(lowest, version.Of(m.Version))
	}
	return lowest
}

// compareGatewaysLocked tells the scheduler of the workers that no gateway reaches, and returns those that some do not.
func (ms *Members) compareGatewaysLocked() (suspects []string) {
	gateways, votes := 0, map[string]int{}
	for _, m := range ms.known {
		if m.Role == pki.Gateway && time.Since(m.heard) < Present {
			gateways++
			for _, address := range m.unreachable {
				votes[address]++
			}
		}
	}
	suspects = slices.Sorted(maps.Keys(votes))
	ms.t.sched.Hide(slices.DeleteFunc(slices.Clone(suspects), func(address string) bool { return votes[address] < gateways }))
	return ms.t.sched.Answering(suspects)
}

// unheardVotersLocked names the controllers that have a vote in the embedded etcd, and have not been up since the index began.
func (ms *Members) unheardVotersLocked() []string {
	return slices.DeleteFunc(ms.t.config.Index.Voters(), func(name string) bool { return name == ms.t.config.Name || ms.known[name] != nil })
}

// Has reports whether any member has a role, whether or not it is up.
func (ms *Members) Has(role pki.Role) (found bool) {
	ms.t.look(func(time.Duration) {
		for _, m := range ms.known {
			found = found || m.Role == role
		}
	})
	return found
}

// Vote reports whether the controllers are the voters of an embedded etcd.
func (ms *Members) Vote() bool { return len(ms.t.config.Index.Voters()) > 0 }

// Remove forgets a gateway or a controller, which also loses its vote in the embedded etcd.
func (ms *Members) Remove(ctx context.Context, name string, role pki.Role) error {
	if role == pki.Controller {
		if err := ms.t.config.Index.RemoveVoter(ctx, name); err != nil {
			return rpc.Errorf(connect.CodeUnavailable, "remove %s from etcd: %w", name, err)
		}
	}
	ms.t.do(func(time.Duration) {
		delete(ms.known, name)
		if ms.lastGateway.Name == name {
			ms.lastGateway = index.Member{}
		}
		ms.t.queueLocked(index.DeleteMember(name))
	})
	return nil
}
