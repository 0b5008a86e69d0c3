// Package blob is the seam between Stet and an object store with conditional writes.
//
// Each call makes one attempt. An error other than [ErrNotFound], [ErrPrecondition], [ErrNotOwner] or
// [ErrFull] leaves a write's outcome unknown: it may still land later. No call waits for ever for a silent server.
package blob

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"time"
)

var (
	// ErrNotFound means that the key has no object.
	ErrNotFound = errors.New("object not found")
	// ErrPrecondition means that this attempt's condition did not hold and it wrote nothing.
	ErrPrecondition = errors.New("precondition failed")
	// ErrFull means that this attempt wrote nothing, for lack of room.
	ErrFull = errors.New("the store is full: remove actors or labels, or add store nodes")
	// ErrNotOwner means that this attempt changed nothing, as it came from a worker and the object is not that worker's.
	ErrNotOwner = errors.New("the object is not this worker's to change")
)

// NotOwnerCode is how Stet's own store says [ErrNotOwner].
const NotOwnerCode = "NotOwner"

// A Condition guards a write. The zero value lets it replace anything.
type Condition struct {
	// Absent requires that the key has no object.
	Absent bool
	// ETag, if not empty, requires that the key holds the object with this tag.
	ETag string
	// Leave, if positive, has Stet's own store, or a [Metered] one, refuse a [Store.Put] with [ErrFull] unless so many bytes stay free.
	Leave int64
	// Proof, if not empty, is kept with the object of a [Store.Put]. Stet's own store judges a part of a host file by it.
	Proof string
}

// ProofHeader carries a [Condition]'s Proof.
const ProofHeader = "X-Amz-Meta-Stet-Proof"

// An Object is one entry of a listing.
type Object struct {
	Key  string
	Size int64
}

// NoGroup is the group of every key in a store that takes one write at a time.
const NoGroup = -1

// A Store is one linearizable bucket. Goroutines may share it.
type Store interface {
	// Put durably writes an object and returns its tag. It does not keep data.
	Put(ctx context.Context, key string, data []byte, cond Condition) (etag string, err error)
	// Get reads a whole object.
	Get(ctx context.Context, key string) (data []byte, etag string, err error)
	// ReadAt fills p from the object at off, or fails.
	ReadAt(ctx context.Context, key string, p []byte, off int64) error
	// List yields the objects under prefix in key order, and stops after an error.
	List(ctx context.Context, prefix string) iter.Seq2[Object, error]
	// Delete removes an object. A missing one is no error.
	Delete(ctx context.Context, key string) error
	// Commit makes a swap after storing its pack, and returns the new tag. It may make several attempts,
	// so it can return [ErrPrecondition] because one of them landed.
	Commit(ctx context.Context, c Commit) (etag string, err error)
	// ID says which of Stet's own stores this is, or "" if none has answered.
	ID() string
	// Alerts counts the answers to commits in which Stet's own store has said that it has noted a lost object.
	Alerts() uint64
	// Group returns a number that keys share if one call can commit them together, or [NoGroup].
	Group(key string) int
	// ListingCost returns how many groups a listing asks, or 1 if the store tells of none.
	ListingCost() int
	// Room says how full the store was at its last answer, and asks again if that was seconds ago.
	Room(ctx context.Context) Room
	// Free says how many more bytes the store took when it last told, or [Unbounded], and asks again unless that was within a time.
	Free(ctx context.Context, within time.Duration) int64
}

// Config says how to reach an S3 bucket. It holds secrets.
type Config struct {
	// Endpoints are URLs of equivalent servers; calls spread over those that answer.
	Endpoints []string `json:"endpoints"`
	Region    string   `json:"region"`
	Bucket    string   `json:"bucket"`
	// Without keys, credentials come from the AWS SDK's default chain.
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// CA is the PEM certificate that signs the servers'. Empty means the system's roots.
	CA string `json:"ca,omitempty"`
	// IDFile, unless empty, keeps from one run to the next which of Stet's own stores has answered.
	IDFile string `json:"-"`
	// Verify, if not nil, may refuse a server whose certificate is valid, also later, when it is revoked.
	Verify func(tls.ConnectionState) error `json:"-"`
	// Certificates are shown to a server that asks for one.
	Certificates []tls.Certificate `json:"-"`
	// GetCertificate, if not nil, takes their place. It is for one that is renewed.
	GetCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error) `json:"-"`
	// IdleConns, if more than the default, is how many unused connections to each endpoint are kept.
	IdleConns int `json:"-"`
	// Detour, if not nil, is asked for each new connection. Unless it is taken, that is made directly.
	Detour func(ctx context.Context, address string) (conn net.Conn, taken bool, err error) `json:"-"`
}
