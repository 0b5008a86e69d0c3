package worker

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/rpc"
)

const (
	// A tenant may have tenantImports calls on a worker. Of those, tenantReads read an archive or a manifest at once.
	tenantImports, tenantReads = 256, 4
	// importMargin is what imports leave of the disk that the worker has for further actors.
	importMargin = 256 << 20
)

var errNoRoomForImage = errors.New("the worker's disk has no room for the image")

// importShares divides what imports take of a worker among tenants, and keeps them from its actors' disk. Goroutines may share it.
type importShares struct {
	builds *builders
	spare  func() int64

	mu      sync.Mutex
	tenants map[string]*tenantShare
	// claimed is the bytes that imports are about to write.
	claimed int64
}

type tenantShare struct {
	calls, reads *semaphore.Weighted
	builds       tenantBuilders
}

// newImportShares takes what says how much of the disk no actor needs.
func newImportShares(spare func() int64) *importShares {
	return &importShares{builds: newBuilders(), spare: spare, tenants: map[string]*tenantShare{}}
}

func (s *importShares) of(tenant string) *tenantShare {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants[tenant] == nil {
		s.tenants[tenant] = &tenantShare{semaphore.NewWeighted(tenantImports), semaphore.NewWeighted(tenantReads), newTenantBuilders()}
	}
	return s.tenants[tenant]
}

// enter counts a call until leave, or refuses it at once.
func (s *importShares) enter(tenant string) (leave func(), _ error) {
	calls := s.of(tenant).calls
	if !calls.TryAcquire(1) {
		return nil, rpc.Errorf(connect.CodeResourceExhausted, "%d imports of this tenant's are under way on the worker: wait for some to end", tenantImports)
	}
	return func() { calls.Release(1) }, nil
}

// read waits for the tenant's turn to read an archive or a manifest.
func (s *importShares) read(ctx context.Context, tenant string) (done func(), _ error) {
	reads := s.of(tenant).reads
	return func() { reads.Release(1) }, reads.Acquire(ctx, 1)
}

// build waits for the tenant's turn to unpack an image. End ends the import when its turn is over.
func (s *importShares) build(ctx context.Context, tenant string, end context.CancelCauseFunc) (done func(), _ error) {
	return s.builds.take(ctx, s.of(tenant).builds, end)
}

// claim returns what one import calls before it writes so many bytes, which then count
// as taken until its next call, and what it calls when it writes no more.
func (s *importShares) claim() (room func(bytes int64) error, written func()) {
	var mine int64
	written = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.claimed, mine = s.claimed-mine, 0
	}
	return func(bytes int64) error {
		spare := s.spare()
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.claimed-mine+bytes+importMargin > spare {
			return errNoRoomForImage
		}
		s.claimed, mine = s.claimed-mine+bytes, bytes
		return nil
	}, written
}
