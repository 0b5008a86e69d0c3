// Package templates stores what tenants' templates and their builds consist of, apart from images: small records that change by
// compare-and-swap, and files that are written once. It gives them no meaning. Tenants' secrets are such records too.
//
// Each has keys of its own, which the cluster's key wraps. Only controllers use it.
package templates

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/panics"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const recordsPrefix = "templates/"

// A Kind is a set of records.
type Kind string

// The kinds.
const (
	// Tags has a record for each template's name. None is ever deleted, since a deletion cannot be conditional.
	Tags   Kind = "tags"
	Builds Kind = "builds"
	// Inputs are the files that builds copy, and Steps what they have made.
	Inputs Kind = "inputs"
	Steps  Kind = "steps"
	// Secrets has a record for each tenant. It is never stored in plain text, and lies where no worker may read.
	Secrets Kind = "secrets"
)

// keep says for how long a record of each kind outlasts its last use.
var keep = map[Kind]time.Duration{Builds: 24 * time.Hour, Inputs: 24 * time.Hour, Steps: 7 * 24 * time.Hour}

// A Store is those of one bucket. Goroutines may share it.
type Store struct {
	packs *packstore.Store
	keys  *keyring.Cluster
}

// New returns the records and files beside packs.
func New(packs *packstore.Store) *Store { return &Store{packs, packs.Cluster()} }

// A Record is one as it was read. Its Value is nil if there was none.
type Record struct {
	Tenant, Name string
	Value        []byte
	// File, if not zero, lasts as long as the record.
	File File

	key, etag string
	used      time.Time
	keys      keyring.Wrapped
}

type storedRecord struct {
	Keys  keyring.Wrapped `json:"keys,omitzero"`
	Value []byte          `json:"value"`
	File  File            `json:"file,omitzero"`
	Used  time.Time       `json:"used"`
}

func (k Kind) prefix() string {
	if k == Secrets {
		return "access/secrets/@"
	}
	return recordsPrefix + string(k) + "/@"
}

// ErrPlain means that a record must be encrypted, and that none of the cluster's keys is in use.
var ErrPlain = errors.New("the cluster has no key")

// Get reads a record, which need not exist.
func (s *Store) Get(ctx context.Context, kind Kind, tenant, name string) (Record, error) {
	r, stored := Record{Tenant: tenant, Name: name, key: kind.prefix() + tenant + "/" + name}, storedRecord{}
	err := blob.Retry(ctx, 0, func(ctx context.Context) (err error) {
		var data []byte
		if data, r.etag, err = s.packs.Bucket().Get(ctx, r.key); err == nil && json.Unmarshal(data, &stored) != nil {
			return fmt.Errorf("%w: %s", format.ErrCorrupt, r.key)
		}
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	r.Value, r.File, r.used, r.keys = append([]byte{}, stored.Value...), stored.File, stored.Used, stored.Keys
	ring, err := s.ring(r.key, stored.Keys)
	if ring != nil {
		r.Value, err = ring.Own(r.key).Decrypt([]byte{}, stored.Value)
	}
	return r, err
}

// ring returns nil for what is not encrypted.
func (s *Store) ring(owner string, keys keyring.Wrapped) (*keyring.Ring, error) {
	if keys == (keyring.Wrapped{}) {
		return nil, nil
	}
	return s.keys.Ring(owner, keys)
}

// swap gives [blob.ErrPrecondition] if the record has changed since it was read, also by this very write.
func (s *Store) swap(ctx context.Context, r Record) (err error) {
	defer s.keys.Writing()()
	stored := storedRecord{Keys: s.keys.Issue(r.key), Value: r.Value, File: r.File, Used: r.used}
	if ring, err := s.ring(r.key, stored.Keys); err != nil {
		return err
	} else if ring != nil {
		stored.Value = ring.Own(r.key).Encrypt(nil, r.Value)
	} else if strings.HasPrefix(r.key, Secrets.prefix()) {
		return ErrPlain
	}
	if r.File.Keys != (keyring.Wrapped{}) {
		if stored.File.Keys, err = s.keys.Rewrap(r.File.Prefix, r.File.Keys); err != nil {
			return err
		}
	}
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return blob.Retry(ctx, len(data), func(ctx context.Context) error {
		_, err := s.packs.Bucket().Put(ctx, r.key, data, blob.Condition{ETag: r.etag, Absent: r.etag == ""})
		return err
	})
}

// ErrUnchanged, from the function given to [Store.Update], leaves the record as it is.
var ErrUnchanged = errors.New("nothing to change")

// Update has change edit a record, until the result is stored. That may be given its own earlier result.
func (s *Store) Update(ctx context.Context, kind Kind, tenant, name string, change func(*Record) error) error {
	for {
		r, err := s.Get(ctx, kind, tenant, name)
		if err != nil {
			return err
		}
		r.used = time.Now()
		if err := change(&r); errors.Is(err, ErrUnchanged) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.swap(ctx, r); !errors.Is(err, blob.ErrPrecondition) {
			return err
		}
	}
}

// Put replaces a record.
func (s *Store) Put(ctx context.Context, kind Kind, tenant, name string, value []byte, file File) error {
	return s.Update(ctx, kind, tenant, name, func(r *Record) error { r.Value, r.File = value, file; return nil })
}

// Use is [Store.Get], and puts off the record's collection.
func (s *Store) Use(ctx context.Context, kind Kind, tenant, name string) (Record, error) {
	r, err := s.Get(ctx, kind, tenant, name)
	if err != nil || r.Value == nil || time.Since(r.used) < time.Hour {
		return r, err
	}
	r.used = time.Now()
	if err = s.swap(ctx, r); errors.Is(err, blob.ErrPrecondition) {
		return s.Get(ctx, kind, tenant, name)
	}
	return r, err
}

// Delete removes a record. Its file is collected later.
func (s *Store) Delete(ctx context.Context, r Record) error { return s.delete(ctx, r.key) }

func (s *Store) delete(ctx context.Context, key string) error {
	return blob.Retry(ctx, 0, func(ctx context.Context) error { return s.packs.Bucket().Delete(ctx, key) })
}

// Each calls visit with a tenant's records of a kind, one at a time and in no order. Only a few are in memory at once.
func (s *Store) Each(ctx context.Context, kind Kind, tenant string, visit func(Record) error) error {
	return s.visit(ctx, kind, tenant+"/", oneAtATime(visit))
}

// EachOfAll is [Store.Each] for every tenant.
func (s *Store) EachOfAll(ctx context.Context, kind Kind, visit func(Record) error) error {
	return s.visit(ctx, kind, "", oneAtATime(visit))
}

func oneAtATime(visit func(Record) error) func(Record) error {
	var mu sync.Mutex
	return func(r Record) error {
		mu.Lock()
		defer mu.Unlock()
		return visit(r)
	}
}

// visit calls do with several records at once. It goes on after a failure, and returns the first.
func (s *Store) visit(ctx context.Context, kind Kind, under string, do func(Record) error) error {
	keys, err := s.packs.KeysUnder(ctx, kind.prefix()+under)
	if err != nil {
		return err
	}
	return each(len(keys), func(i int) error {
		tenant, name, _ := strings.Cut(strings.TrimPrefix(keys[i], kind.prefix()), "/")
		r, err := s.Get(ctx, kind, tenant, name)
		if err != nil || r.Value == nil {
			return err
		}
		return do(r)
	})
}

// Rewrap puts all records and files under the cluster's key in use.
func (s *Store) Rewrap(ctx context.Context) error {
	for _, kind := range []Kind{Tags, Builds, Inputs, Steps, Secrets} {
		if err := s.visit(ctx, kind, "", func(r Record) error { return s.rewrap(ctx, kind, r) }); err != nil {
			return err
		}
	}
	return nil
}

// rewrap reads a record again after a lost swap, as the winner may be an earlier leader's late write.
func (s *Store) rewrap(ctx context.Context, kind Kind, r Record) (err error) {
	for err == nil && r.Value != nil && !s.isUnderKeyInUse(r) {
		if err = s.swap(ctx, r); !errors.Is(err, blob.ErrPrecondition) {
			return err
		}
		r, err = s.Get(ctx, kind, r.Tenant, r.Name)
	}
	return err
}

func (s *Store) isUnderKeyInUse(r Record) bool {
	return s.keys.InUse(r.keys) && (r.File.Keys == keyring.Wrapped{} || s.keys.InUse(r.File.Keys))
}

func each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for i := range n {
		group.Go(func() error { return panics.Catch(func() error { return do(i) }) })
	}
	return group.Wait()
}
