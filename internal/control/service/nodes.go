package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/leader"
	overview "github.com/stet-run/stet/internal/control/status"
	"github.com/stet-run/stet/internal/store"
)

// probeTimeout is how long a list of nodes waits for a controller.
const probeTimeout = time.Second

// A nodeService lists and removes the nodes of every role.
type nodeService struct {
	term   *leader.Term
	config Config
	// removalsChanged tells of a store node whose removal has begun.
	removalsChanged chan struct{}
	// revoking has a key for each role.
	revoking *keylock.Map
}

// ListNodes implements the API.
func (svc nodeService) ListNodes(ctx context.Context, req *connect.Request[v1.ListNodesRequest]) (*connect.Response[v1.ListNodesResponse], error) {
	nodes, err := svc.nodes(ctx)
	res := &v1.ListNodesResponse{}
	for _, n := range nodes {
		res.Nodes = append(res.Nodes, n.Node)
	}
	if err == nil && req.Msg.Spare {
		svc.term.Read(func(s leader.State) { res.Spare = s.Spare() })
	}
	return connect.NewResponse(res), err
}

// A node is what users see of one, and the host:port at which it admits only certificates.
type node struct {
	*v1.Node
	private string
	// issued is the Unix time of a store node's bundle, if it has told.
	issued int64
	// sound says that a store node is ready, or waits only for a split, which may itself wait for a dead node's removal.
	sound bool
}

func (svc nodeService) nodes(ctx context.Context) ([]node, error) {
	nodes, err := svc.indexedNodes(ctx)
	if err != nil {
		return nil, err
	}
	nodes = append(nodes, svc.storeNodes(ctx)...)
	for _, n := range nodes {
		if n.Detail == "" && n.Zone != "" {
			n.Detail = "zone " + n.Zone
		}
	}
	slices.SortFunc(nodes, func(a, b node) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	// A store node may be known by two addresses.
	return slices.CompactFunc(nodes, func(a, b node) bool { return a.Role == b.Role && a.Name == b.Name }), nil
}

// node finds one by name. It waits for the store's nodes only if no other has the name.
func (svc nodeService) node(ctx context.Context, name string) (node, error) {
	named := func(n node) bool { return n.Name == name }
	nodes, err := svc.indexedNodes(ctx)
	if err != nil {
		return node{}, err
	}
	if !slices.ContainsFunc(nodes, named) {
		nodes = svc.storeNodes(ctx)
	}
	if i := slices.IndexFunc(nodes, named); i >= 0 {
		return nodes[i], nil
	}
	return node{}, rpc.Errorf(connect.CodeNotFound, "no node is named %.80q: stet node ls shows those there are", name)
}

// indexedNodes describes all nodes but the store's.
func (svc nodeService) indexedNodes(ctx context.Context) (nodes []node, _ error) {
	if err := cmp.Or(svc.term.Warm(ctx), svc.term.Sync(ctx)); err != nil {
		return nil, err
	}
	svc.term.Read(func(s leader.State) {
		for m, present := range s.Members {
			n := &v1.Node{Name: m.Name, Role: string(m.Role), State: "down", Address: m.Address, OriginPattern: m.Origins}
			if present {
				n.State = "ready"
			}
			if m.Name == svc.config.Name {
				n.Detail = "leader"
			}
			nodes = append(nodes, node{Node: n, private: cmp.Or(m.Peer, m.Address)})
		}
		for _, name := range s.UnheardVoters() {
			nodes = append(nodes, node{Node: &v1.Node{Name: name, Role: string(pki.Controller), State: "down", Detail: "it has a vote, and has never been heard"}})
		}
		for name, v := range s.Workers {
			nodes = append(nodes, node{Node: &v1.Node{
				Name: name, Role: string(pki.Worker), State: v.State, Address: v.Address, Detail: v.Reason,
				Actors: uint32(v.Actors), MemoryBytes: v.Memory, MemoryFreeBytes: v.MemoryFree, Processor: v.Processor, Zone: v.Zone,
			}, private: v.Address})
		}
	})
	var probes sync.WaitGroup
	for _, n := range nodes {
		if n.Role == string(pki.Controller) && n.State == "ready" && n.Name != svc.config.Name {
			probes.Go(func() { n.State, n.Detail = svc.probeController(ctx, n.private) })
		}
	}
	probes.Wait()
	return nodes, ctx.Err()
}

// probeController returns the present state of one that has announced itself of late. It may have been stopped or wiped since.
func (svc nodeService) probeController(ctx context.Context, address string) (state, detail string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+rpc.HealthPath, nil)
	if err != nil {
		return "unreachable", err.Error()
	}
	res, err := svc.config.Clients.Controllers.Do(req)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return "down", ""
	case err != nil:
		return "unreachable", "it does not answer"
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusOK {
		return "unreachable", "it knows of no leader"
	}
	return "ready", ""
}

// storeNodes asks each store node in the configuration, and each that those know of.
func (svc nodeService) storeNodes(ctx context.Context) (nodes []node) {
	admin := store.NewAdmin(svc.config.Identity.ClientTLS(pki.Store))
	defer admin.Close()
	var (
		mu      sync.Mutex
		wg      sync.WaitGroup
		asked   = map[string]bool{}
		members = map[string]string{}
		ask     func(peers map[string]string)
	)
	ask = func(peers map[string]string) {
		mu.Lock()
		defer mu.Unlock()
		for name, address := range peers {
			if asked[name+" "+address] {
				continue
			}
			n := &v1.Node{Name: name, Role: string(pki.Store), State: "down", Address: address}
			asked[name+" "+address], nodes = true, append(nodes, node{Node: n, private: address})
			at := len(nodes) - 1
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, describeTimeout)
				defer cancel()
				if status, err := admin.Status(ctx, address); err == nil && status.Name == name {
					n.State, n.Detail, n.Zone = string(status.State), status.Reason, status.Zone
					if status.Warning != "" && n.Detail == "" {
						n.Detail = overview.Warning + status.Warning
					}
					ask(status.Members)
					mu.Lock()
					defer mu.Unlock()
					nodes[at].issued, nodes[at].sound = status.Issued, status.State == store.Ready || status.Splitting
					if nodes[at].sound {
						maps.Copy(members, status.Members)
					}
				}
			})
		}
	}
	ask(svc.config.StorePeers)
	wg.Wait()
	// The configuration may name a founder that has since been removed, or has moved.
	return slices.DeleteFunc(nodes, func(n node) bool {
		return n.State == "down" && len(members) > 0 && members[n.Name] != n.Address
	})
}
