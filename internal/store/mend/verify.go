package mend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/store/replicator"
)

// ErrDamaged ends a run whose database has a block that cannot be read. The next run mends it.
var ErrDamaged = errors.New("the metadata is damaged")

// Verify reads every block of the database in dir, past Pebble's cache, and returns [ErrDamaged] for the first that is bad.
func Verify(ctx context.Context, db *pebble.DB, disk vfs.FS, dir string, limit *rate.Limiter) error {
	flushed, err := db.AsyncFlush() // Pebble's logs are not read, so nothing may rest in them alone.
	if err == nil {
		err = chans.Await(ctx, flushed)
	}
	if err != nil {
		return err
	}
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if err := limit.WaitN(ctx, min(int(table.Size), replicator.MaxBlob)); err != nil {
			return err
		}
		name := path.Join(dir, table.BackingSSTNum.String()+".sst")
		switch err := verifyTable(ctx, disk, name); {
		case pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO):
			return fmt.Errorf("%w: %s: %s", ErrDamaged, name, err.Error())
		case errors.Is(err, fs.ErrNotExist):
			if lists(db, table) { // Otherwise a compaction has read it since.
				return fmt.Errorf("%w: %s is missing", ErrDamaged, name)
			}
		case err != nil:
			return err
		}
	}
	return nil
}

func lists(db *pebble.DB, table pebble.SSTableInfo) bool {
	levels, _ := db.SSTables() // It fails only for its options.
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.BackingSSTNum == table.BackingSSTNum })
}

func verifyTable(ctx context.Context, disk vfs.FS, name string) error {
	f, err := disk.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	var opts pebble.Options
	opts.EnsureDefaults()
	r, err := sstable.NewReader(ctx, readable, opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}
