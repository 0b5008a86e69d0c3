package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/placement"
)

// The keys in etcd. Those under indexPrefix hold JSON.
const (
	leaderKey   = "/stet/v1/leader"
	indexPrefix = "/stet/v1/index/"

	actorKeys  = indexPrefix + "actors/"
	workerKeys = indexPrefix + "workers/"
	leaseKeys  = indexPrefix + "leases/"
	memberKeys = indexPrefix + "members/"
	haltedKey  = indexPrefix + "halted"
	serialKey  = indexPrefix + "serial"
	// recoveryKey names the last recovery of the store since which all heads have been looked at.
	recoveryKey = indexPrefix + "recovery"
	// completeKey says that every head in the store has its record.
	completeKey = indexPrefix + "complete"
)

const (
	etcdTimeout = 5 * time.Second
	// The limits of one transaction, within etcd's defaults.
	maxTxnOps, maxTxnBytes = 128, 256 << 10
)

// A member is a controller or a gateway.
type member struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Address string   `json:"address"`
	// Peer is where a gateway serves its metrics.
	Peer string `json:"peer,omitempty"`
	// Origins is the pattern of a gateway's origins.
	Origins string `json:"origins,omitempty"`
	// Version is what it has reported of its build.
	Version uint32 `json:"version,omitempty"`
}

type index struct {
	placement.Index
	members  []member
	complete bool
	serial   uint64
	recovery string
}

func (s *server) loadIndex(ctx context.Context) (*index, error) {
	// No lease is granted meanwhile, and decoding the actors is most of the work. IDs begin with a random hex digit.
	const splits = "2468ace"
	var group errgroup.Group
	parts := make([]index, len(splits)+1)
	for i := range parts {
		from, to := indexPrefix, clientv3.GetPrefixRangeEnd(indexPrefix)
		if i > 0 {
			from = actorKeys + splits[i-1:i]
		}
		if i < len(splits) {
			to = actorKeys + splits[i:i+1]
		}
		group.Go(func() error { return s.scanRange(ctx, from, to, parts[i].add) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("load index: %w", err)
	}
	// The actors' keys come before all others.
	x := &parts[len(splits)]
	for _, part := range parts[:len(splits)] {
		x.Actors = append(x.Actors, part.Actors...)
	}
	return x, nil
}

// scan passes every key under a prefix to each, with its value.
func (s *server) scan(ctx context.Context, prefix string, each func(key string, value []byte) error) error {
	return s.scanRange(ctx, prefix, clientv3.GetPrefixRangeEnd(prefix), each)
}

func (s *server) scanRange(ctx context.Context, from, to string, each func(key string, value []byte) error) error {
	for {
		call, cancel := context.WithTimeout(ctx, etcdTimeout)
		page, err := s.etcd.Get(call, from, clientv3.WithRange(to), clientv3.WithLimit(5000))
		cancel()
		if err != nil {
			return err
		}
		for _, kv := range page.Kvs {
			if err := each(string(kv.Key), kv.Value); err != nil {
				return fmt.Errorf("%s: %w", kv.Key, err)
			}
			from = string(kv.Key) + "\x00"
		}
		if !page.More {
			return nil
		}
	}
}

func (x *index) add(key string, value []byte) error {
	switch {
	case strings.HasPrefix(key, actorKeys):
		return appendJSON(&x.Actors, value)
	case strings.HasPrefix(key, workerKeys):
		return appendJSON(&x.Nodes, value)
	case strings.HasPrefix(key, leaseKeys):
		return appendJSON(&x.Leases, value)
	case strings.HasPrefix(key, memberKeys):
		return appendJSON(&x.members, value)
	case key == haltedKey:
		return json.Unmarshal(value, &x.Halted)
	case key == serialKey:
		return json.Unmarshal(value, &x.serial)
	case key == recoveryKey:
		return json.Unmarshal(value, &x.recovery)
	case key == completeKey:
		return json.Unmarshal(value, &x.complete)
	}
	return nil
}

func appendJSON[T any](list *[]T, data []byte) error {
	*list = append(*list, *new(T))
	return json.Unmarshal(data, &(*list)[len(*list)-1])
}

// An entry is a write to the index. A nil value deletes the key.
type entry struct {
	key   string
	value any
	// tied puts it in one transaction with the next entry, if there is one.
	tied bool
}

func entryOf(w placement.Write) (e entry) {
	switch {
	case w.Actor != nil:
		e = entry{key: actorKeys + w.Actor.ID, value: w.Actor}
	case w.Node != nil:
		e = entry{key: workerKeys + w.Node.Name, value: w.Node}
	case w.Lease != nil:
		e = entry{key: leaseKeys + w.Lease.Node + "/" + w.Lease.Lease, value: w.Lease}
	default:
		e = entry{key: haltedKey, value: w.Halted}
	}
	if w.Delete {
		e.value = nil
	}
	return e
}

// commit makes the writes in order, each only while the leader's key is the one
// made at revision. With none, it still confirms that through a quorum.
func (s *server) commit(ctx context.Context, revision int64, entries []entry) error {
	for {
		// Etcd answers a transaction without any operation from its local copy.
		ops := []clientv3.Op{clientv3.OpGet(leaderKey)}
		// Nor does it take two writes of one key.
		seen := map[string]bool{}
		for size, tied := 0, false; len(entries) > 0; entries = entries[1:] {
			e := entries[0]
			full := len(ops) >= maxTxnOps-2 || size >= maxTxnBytes
			if seen[e.key] || full && (!tied || e.tied) || e.tied && len(entries) > 1 && seen[entries[1].key] {
				break
			}
			seen[e.key], tied = true, e.tied
			if e.value == nil {
				ops = append(ops, clientv3.OpDelete(e.key))
				continue
			}
			data, err := json.Marshal(e.value)
			if err != nil {
				return err
			}
			ops, size = append(ops, clientv3.OpPut(e.key, string(data))), size+len(data)
		}
		call, cancel := context.WithTimeout(ctx, etcdTimeout)
		res, err := s.etcd.Txn(call).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", revision)).Then(ops...).Commit()
		cancel()
		switch {
		case err != nil:
			return fmt.Errorf("write index: %w", err)
		case !res.Succeeded:
			return errors.New("another controller leads")
		case len(entries) == 0:
			return nil
		}
	}
}
