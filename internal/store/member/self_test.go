package member

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

func TestAnOlderDiskKeepsItsStampUntilItsStoreGoesOn(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Set(selfKey, record.Encode(Self{Format: 2, Name: "a", ID: 1}), pebble.Sync); err != nil {
		t.Fatal(err)
	}
	me, err := BeginRun(db, "a")
	if err != nil || me.Format != 2 {
		t.Fatalf("a start leaves the stamp %d: %v", me.Format, err)
	}
	// Nodes of version 4 report level 1.
	r := roster.Found(1, []roster.Member{{Name: "a", ID: 1, Level: 1}, {Name: "b", ID: 2, Level: 1}, {Name: "c", ID: 3, Level: 1}}, 1)
	saved := NewView(&Local{Self: me}, Config{}).saveRoster(db.NewBatch(), r)
	if me, err = BeginRun(db, "a"); saved != nil || me.Format != 5 {
		t.Fatalf("with its roster saved, the stamp is %d: %v, %v", me.Format, saved, err)
	}
	me.Format = version.Disk.Stamp(version.Current) + 1
	if err := db.Set(selfKey, record.Encode(me), pebble.Sync); err != nil {
		t.Fatal(err)
	}
	if _, err := BeginRun(db, "a"); err == nil || !strings.Contains(err.Error(), "upgrade stet") {
		t.Errorf("a newer disk gives %v", err)
	}
}
