package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/budget"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/record"
)

// A database with a flipped bit must be refused as damaged, or hold every write up
// to its stamp. Peers notice a stamp that has gone back, but nothing else.
func TestFlippedBitLeavesNoHoleInMetadata(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: "/node", Log: slog.New(slog.DiscardHandler)}
	// use checks the database, and then makes more writes.
	use := func(disk vfs.FS, writes int) (err error) {
		db, err := openMeta(cfg, disk)
		if err != nil {
			return err
		}
		defer db.Close()
		stamp, err := groups.LoadStamp(db)
		if err != nil {
			return err
		}
		var have uint64
		if err := record.Scan(db, []byte("x"), func(_, _ []byte) error { have++; return nil }); err != nil {
			return err
		}
		if have != stamp.Load() {
			return fmt.Errorf("it has %d of %d writes", have, stamp.Load())
		}
		for range writes {
			batch := db.NewBatch()
			err = errors.Join(err, batch.Set(fmt.Append(nil, "x", stamp.Load()), nil, nil), stamp.Commit(batch), batch.Close())
		}
		return err
	}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	for run := range 7 { // Each start turns the last run's log into a table, and some compact.
		if err := use(disk, 3); err != nil {
			t.Fatal(err)
		}
		for _, name := range must(disk.List("/node/meta")) {
			path := "/node/meta/" + name
			size := len(must(disk.UnsafeGetFileDataBuffer(path)))
			for at := 0; at < size; at += 1 + random.IntN(size/8+1) {
				damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
				must(damaged.UnsafeGetFileDataBuffer(path))[at] ^= 1 << random.IntN(8)
				if err := use(damaged, 0); err != nil && !untrusted(err) {
					t.Errorf("run %d, byte %d of %s: %v", run, at, name, err)
				}
			}
		}
	}
}

// A damaged last record of the manifest is dropped, and the rest then names tables that a compaction has replaced.
func TestMetadataThatLacksATableIsNotTrusted(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: "/node", Log: slog.New(slog.DiscardHandler)}
	for name, damage := range map[string]func(*vfs.MemFS, string) error{
		"missing": (*vfs.MemFS).Remove,
		"empty":   func(disk *vfs.MemFS, path string) error { return must(disk.Create(path, "")).Close() },
	} {
		disk := vfs.NewMem()
		db := must(openMeta(cfg, disk))
		err := errors.Join(db.Set([]byte("x"), nil, nil), db.Flush(), db.Close())
		for _, file := range must(disk.List("/node/meta")) {
			if strings.HasSuffix(file, ".sst") {
				err = errors.Join(err, damage(disk, "/node/meta/"+file))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := openMeta(cfg, disk); !untrusted(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestMetadataThatLacksAMarkerIsNotTrusted(t *testing.T) {
	t.Parallel()
	cfg := Config{Dir: "/node", Log: slog.New(slog.DiscardHandler)}
	for _, flushed := range []bool{false, true} {
		disk := vfs.NewMem()
		db := must(openMeta(cfg, disk))
		err := db.Set([]byte("x"), nil, nil)
		if flushed {
			err = errors.Join(err, db.Flush())
		}
		err = errors.Join(err, db.Close())
		for _, file := range must(disk.List("/node/meta")) {
			if strings.HasPrefix(file, "marker.format-version.") {
				err = errors.Join(err, disk.Remove("/node/meta/"+file))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := openMeta(cfg, disk); !untrusted(err) {
			t.Errorf("flushed %v: %v", flushed, err)
		}
	}
}

// openMeta opens the database of a node that does not run.
func openMeta(cfg Config, disk vfs.FS) (*pebble.DB, error) {
	return openDB(cfg, disk, budget.New(disk, cfg.Dir), func(error) {})
}
