package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/budget"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/mend"
)

// The directories in a node's own.
const (
	metaDir     = "meta"
	dataDir     = "data"
	incomingDir = "incoming"
)

func dbOptions(cfg Config, disk vfs.FS, room *budget.Budget) *pebble.Options {
	opts := &pebble.Options{
		FS:                 room.FS(disk),
		FormatMajorVersion: pebble.FormatValueSeparation,
		// A busy node's log entries die in a memtable of this size, and its heads are found there. Memtables begin small, and count against the cache.
		CacheSize:                   512 << 20,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: budget.Memtables,
		L0CompactionThreshold:       8,
		CompactionConcurrencyRange:  room.Compactions,
		L0StopWritesThreshold:       48,
		// Each compaction of the newest tables rewrites this level, which must fit in a full disk's reserve.
		LBaseMaxBytes: 16 << 20,
		Logger:        groups.Logger{Log: cfg.Log},
	}
	for level := range opts.TargetFileSizes { // No compaction is smaller than the tables that it rewrites.
		opts.TargetFileSizes[level] = 4 << 20
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return opts
}

// openDB tells fail of each damaged block that is read. Without fail, the database is known to be damaged, and is not compacted.
func openDB(cfg Config, disk vfs.FS, room *budget.Budget, fail func(error)) (*pebble.DB, error) {
	dir := path.Join(cfg.Dir, metaDir)
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := errors.Join(blobdir.SyncDir(disk, cfg.Dir), blobdir.SyncDir(disk, path.Dir(cfg.Dir))); err != nil {
		return nil, err
	}
	if err := removeOptions(disk, dir); err != nil {
		return nil, err
	}
	opts := dbOptions(cfg, disk, room)
	opts.DisableAutomaticCompactions = fail == nil
	opts.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		if fail != nil {
			fail(fmt.Errorf("%w: %s", mend.ErrDamaged, info.Path))
		}
	}}
	db, err := pebble.Open(dir, opts)
	// Pebble does not count it as corruption when its manifest and its files disagree, or when the marker of its format is gone.
	if err != nil && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch")) {
		err = fmt.Errorf("%w: %w", member.ErrOutdated, err)
	}
	return db, err
}

// removeOptions deletes Pebble's note of its settings, which it writes anew at each start.
// The note has no checksum, so damage to it would look like a wrong setting and bar every start.
func removeOptions(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, disk.Remove(path.Join(dir, name)))
		}
	}
	return err
}

// setAside keeps untrusted metadata until the node is ready without it. Blobs stay: each can be verified.
// The first to be set aside is the last with which the node was ready. It stays, and holds the latest of any others.
func setAside(disk vfs.FS, dir string) error {
	aside := path.Join(dir, member.AsideDir)
	if hasAside(disk, dir) {
		aside = path.Join(aside, member.AsideDir)
	}
	if err := disk.RemoveAll(aside); err != nil {
		return err
	}
	return errors.Join(disk.Rename(path.Join(dir, metaDir), aside), blobdir.SyncDir(disk, path.Dir(aside)), blobdir.SyncDir(disk, dir))
}

func hasAside(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(path.Join(dir, member.AsideDir))
	return !errors.Is(err, fs.ErrNotExist)
}
