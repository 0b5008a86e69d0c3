package keyring

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Cluster is the cluster's keys that a controller has been given. The zero value has none. Goroutines may share it.
type Cluster struct {
	keys  []Key // oldest first
	ids   []string
	inUse atomic.Pointer[Key]
	// writing is held for reading from the wrapping of a record's keys until its write has ended.
	writing sync.RWMutex
}

// NewCluster returns a cluster that opens what any of the keys has wrapped. It wraps nothing before [Cluster.Use].
func NewCluster(keys ...Key) *Cluster {
	c := &Cluster{keys: slices.SortedFunc(slices.Values(keys), func(a, b Key) int { return cmp.Compare(a.Serial, b.Serial) })}
	for _, k := range c.keys {
		c.ids = append(c.ids, k.ID())
	}
	return c
}

// IDs returns those of its keys, oldest first.
func (c *Cluster) IDs() []string { return slices.Clone(c.ids) }

// Newest returns the key with the highest serial, if there is any.
func (c *Cluster) Newest() (Key, bool) {
	if len(c.keys) == 0 {
		return Key{}, false
	}
	return c.keys[len(c.keys)-1], true
}

// Founding returns the key that was made with the cluster, if it has that.
func (c *Cluster) Founding() (Key, bool) {
	if len(c.keys) == 0 || c.keys[0].Serial != 0 {
		return Key{}, false
	}
	return c.keys[0], true
}

func (c *Cluster) find(id string) (*Key, error) {
	if i := slices.Index(c.ids, id); i >= 0 {
		return &c.keys[i], nil
	}
	return nil, fmt.Errorf("%w, the cluster's key %.40s", ErrNoKey, id)
}

// Use has the key with an ID wrap from now on.
func (c *Cluster) Use(id string) error {
	k, err := c.find(id)
	if err == nil {
		c.inUse.Store(k)
	}
	return err
}

// InUse reports whether the key in use has wrapped w.
func (c *Cluster) InUse(w Wrapped) bool {
	k := c.inUse.Load()
	return k != nil && w.By == k.ID()
}

// Writing must be called before keys are wrapped for a record, and done once its write has ended. Calls must not nest.
func (c *Cluster) Writing() (done func()) {
	c.writing.RLock()
	return c.writing.RUnlock
}

// AwaitWrites returns once every write that may have an earlier key than the one in use has ended.
func (c *Cluster) AwaitWrites() {
	c.writing.Lock()
	defer c.writing.Unlock()
}

// secrets is what is wrapped for an actor. The secrets of ancestors never leave a controller.
type secrets struct {
	_   struct{} `cbor:",toarray"`
	Own secret
	// Ancestors is by their IDs. An encrypted image is among them, by its build's prefix.
	Ancestors map[string]ancestor
}

type ancestor struct {
	_      struct{} `cbor:",toarray"`
	Secret secret
	// Shared has, by series, the objects that the fork may open.
	Shared map[string]span
}

func (s secrets) ring(actor string) *Ring {
	keys := ringKeys{Actor: actor, Own: s.Own, Inherited: map[string][]node{}}
	for _, a := range s.Ancestors {
		for series, shared := range a.Shared {
			keys.Inherited[series] = rootOf(a.Secret, series).cover(nil, shared)
		}
	}
	return &Ring{keys: keys, encoded: encode(keys)}
}

// wrapping is bound to the actor, so that one's keys open nothing once they are copied into another's head.
func (k *Key) wrapping(actor string) *Cipher { return k.secret.derive("actor " + actor).cipher() }

func (k *Key) wrap(actor string, s secrets) Wrapped {
	stored := k.wrapping(actor).Encrypt(nil, encode(s))
	return Wrapped{By: k.ID(), Secrets: base64.RawStdEncoding.EncodeToString(stored), Fingerprint: s.ring(actor).Fingerprint()}
}

func (c *Cluster) unwrap(actor string, w Wrapped) (s secrets, _ error) {
	k, err := c.find(w.By)
	if err != nil {
		return s, err
	}
	stored, _ := base64.RawStdEncoding.DecodeString(w.Secrets) // What is left of bad text does not decrypt.
	plain, err := k.wrapping(actor).Decrypt(nil, stored)
	if err == nil {
		err = cbor.Unmarshal(plain, &s)
	}
	return s, err
}

// Ring implements [Source].
func (c *Cluster) Ring(actor string, w Wrapped) (*Ring, error) {
	s, err := c.unwrap(actor, w)
	if err != nil {
		return nil, err
	}
	return s.ring(actor), nil
}

// Issue makes the keys of an actor. They are zero if no key is in use.
func (c *Cluster) Issue(actor string) Wrapped {
	if k := c.inUse.Load(); k != nil {
		return k.wrap(actor, secrets{Own: newSecret()})
	}
	return Wrapped{}
}

// IssueOn is [Cluster.Issue] for an actor on the image whose build has that prefix. Its ring opens the image, unless that has no keys.
func (c *Cluster) IssueOn(actor, prefix string, image Wrapped) (Wrapped, error) {
	if image == (Wrapped{}) {
		return c.Issue(actor), nil
	}
	from, err := c.unwrap(prefix, image)
	k := c.inUse.Load()
	if err != nil || k == nil {
		return Wrapped{}, cmp.Or(err, errNoneInUse)
	}
	description, _ := splitName(prefix + format.DescriptionName)
	whole := ancestor{Secret: from.Own, Shared: map[string]span{prefix: {Last: 1<<treeHeight - 1}, description: {}}}
	return k.wrap(actor, secrets{Own: newSecret(), Ancestors: map[string]ancestor{prefix: whole}}), nil
}

var errNoneInUse = errors.New("none of the cluster's keys is in use")

// Fork is [Cluster.Issue] for a fork. Its ring also opens those of the objects that its parent's does, and none that was begun after them.
func (c *Cluster) Fork(actor, parent string, parents Wrapped, objects []string) (Wrapped, error) {
	if parents == (Wrapped{}) {
		return c.Issue(actor), nil
	}
	from, err := c.unwrap(parent, parents)
	k := c.inUse.Load()
	if err != nil || k == nil {
		return Wrapped{}, cmp.Or(err, errNoneInUse)
	}
	s := secrets{Own: newSecret(), Ancestors: map[string]ancestor{}}
	for owner, image := range from.Ancestors {
		if strings.HasPrefix(owner, format.BuildsPrefix) {
			s.Ancestors[owner] = image
		}
	}
	for _, object := range objects {
		owner, _ := format.HeadOf(object)
		series, number := splitName(object)
		owners := from.Ancestors[owner].Secret
		if owner == parent {
			owners = from.Own
		} else if allowed, ok := from.Ancestors[owner].Shared[series]; !ok || !allowed.has(number) {
			continue // It is not encrypted, or the parent's worker has listed it to gain its key.
		}
		if _, ok := s.Ancestors[owner]; !ok {
			s.Ancestors[owner] = ancestor{Secret: owners, Shared: map[string]span{}}
		}
		shared, ok := s.Ancestors[owner].Shared[series]
		if !ok {
			shared.First = number
		}
		s.Ancestors[owner].Shared[series] = span{First: min(shared.First, number), Last: max(shared.Last, number)}
	}
	return k.wrap(actor, s), nil
}

// Rewrap returns the same keys under the key in use. An actor that has none gets some.
func (c *Cluster) Rewrap(actor string, w Wrapped) (Wrapped, error) {
	k, s, late := c.inUse.Load(), secrets{Own: newSecret()}, true
	switch {
	case k == nil:
		return w, errNoneInUse
	case w.By == k.ID():
		return w, nil
	case w != Wrapped{}:
		var err error
		if s, err = c.unwrap(actor, w); err != nil {
			return w, err
		}
		late = w.Late
	}
	w = k.wrap(actor, s)
	w.Late = late
	return w, nil
}
