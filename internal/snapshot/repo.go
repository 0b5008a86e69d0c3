package snapshot

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/keyring"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A Repo is all the snapshots in one bucket. Goroutines may share it.
type Repo struct {
	Packs     *packstore.Store
	Heads     *heads.Table
	Images    *images.Catalog
	Templates *templates.Store
	Recovery  *recovery.Service
	GC        *gc.Collector

	store   blob.Store
	charges *knownCharges
	sweeper gc.Sweeper
	pace    *gc.Pace
	cluster *version.Cluster
}

// NewRepo returns the snapshots in s. It writes the format of [version.Oldest].
func NewRepo(s blob.Store) *Repo {
	packs := packstore.New(s)
	return Repo{Recovery: recovery.New(packs), store: s, charges: &knownCharges{}, pace: &gc.Pace{}, cluster: &version.Cluster{}}.on(packs)
}

// on returns a repo that reads and writes through packs, and shares what r has heard of recoveries and charges.
func (r Repo) on(packs *packstore.Store) *Repo {
	r.Templates = templates.New(packs)
	r.Packs, r.Heads, r.Images, r.GC = packs, heads.New(packs), images.New(packs), gc.New(packs, r.Recovery, r.sweeper, r.pace)
	return &r
}

// WithLinks returns a repo on [packstore.Store.WithLinks].
func (r *Repo) WithLinks(uploads, downloads blob.Link) *Repo {
	return r.on(r.Packs.WithLinks(uploads, downloads))
}

// WithSweeper returns a repo whose collector leaves to sweeper what a worker has no right to do.
func (r *Repo) WithSweeper(sweeper gc.Sweeper) *Repo {
	with := *r
	with.sweeper = sweeper
	return with.on(r.Packs)
}

// WithVersion returns a repo whose writers use the newest format that the cluster's version allows, unless that is nil.
func (r *Repo) WithVersion(cluster *version.Cluster) *Repo {
	with := *r
	with.cluster = cmp.Or(cluster, r.cluster)
	return &with
}

// WithKeys returns a repo on [packstore.Store.WithKeys], which has heard of no recovery.
func (r *Repo) WithKeys(source keyring.Source) *Repo {
	with, packs := *r, r.Packs.WithKeys(source)
	with.Recovery = recovery.New(packs)
	return with.on(packs)
}

// WithRing returns a repo on [packstore.Store.WithRing].
func (r *Repo) WithRing(ring *keyring.Ring) *Repo { return r.on(r.Packs.WithRing(ring)) }

// WithCache returns a repo on [packstore.Store.WithCache].
func (r *Repo) WithCache(dir string) *Repo { return r.on(r.Packs.WithCache(dir)) }

// Over returns a repo on [packstore.Cache.Over].
func (s *Cache) Over(r *Repo) *Repo { return r.on(s.packs.Over(r.Packs)) }

// PutBuild stores the blocks of an image as m.Build, and fills in the rest of its description.
func (r *Repo) PutBuild(ctx context.Context, tenant string, m images.Image, blocks page.Change) error {
	return r.putBuild(ctx, tenant, m, func(ctx context.Context, w *Writer) (*Upload, error) {
		return w.Upload(ctx, Cut{At: time.Now(), Changes: []page.Change{blocks}})
	})
}

// headlessWriter returns one that only uploads, under a prefix and at the charge of holder.
func (r *Repo) headlessWriter(ctx context.Context, holder, prefix string) *Writer {
	r.learnMargins(ctx)
	return &Writer{repo: r, id: holder, prefix: prefix, base: &baseline{}, ledger: packLedger{issued: map[string]bool{}}}
}

func (r *Repo) putBuild(ctx context.Context, tenant string, m images.Image, upload func(context.Context, *Writer) (*Upload, error)) error {
	ctx, cancel := context.WithTimeout(ctx, images.ImportLimit)
	defer cancel()
	w := r.headlessWriter(ctx, images.Holder(tenant), images.BuildPrefix(m.Build))
	w.image = true
	u, err := upload(ctx, w)
	if err != nil {
		return err
	}
	m.Manifest, m.Stored = u.ref, int64(u.StoredBytes)
	return r.Images.Describe(ctx, m)
}

// PutImage stores a new build and [images.Catalog.Enter]s it, which a confined worker may not.
func (r *Repo) PutImage(ctx context.Context, tenant string, m images.Image, blocks page.Change) (images.Entry, error) {
	m.Build = format.NewBuild("")
	if err := r.PutBuild(ctx, tenant, m, blocks); err != nil {
		return images.Entry{}, err
	}
	return r.Images.Enter(ctx, tenant, m.ID, m.Build)
}

// RewrapTemplates puts templates, and what their builds keep, under the cluster's key in use.
func (r *Repo) RewrapTemplates(ctx context.Context) error {
	r.Packs.Cluster().AwaitWrites()
	return errors.Join(r.Images.Rewrap(ctx), r.Templates.Rewrap(ctx))
}

// Room says how full the store is.
func (r *Repo) Room(ctx context.Context) blob.Room { return r.store.Room(ctx) }
