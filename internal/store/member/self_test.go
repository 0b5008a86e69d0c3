package member

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

func TestADiskIsStampedOnlyOnceEveryMemberIsUpgraded(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	// Nodes of version 4 report level 1.
	r := roster.Found(1, []roster.Member{{Name: "a", ID: 1, Level: 1}, {Name: "b", ID: 2, Level: 1}, {Name: "c", ID: 3, Level: 1}}, 1)
	me, err := BeginRun(db, "a")
	for i, want := range []int{2, 2, 5} {
		upgraded := r.Members[i]
		upgraded.Level = uint32(version.Named)
		r, _ = r.With(upgraded)
		r = cmp.Or(r.Raised(version.Current), r)
		saved := errors.Join(err, NewView(&Local{Self: me}, Config{}).saveRoster(db.NewBatch(), r))
		if me, err = BeginRun(db, "a"); saved != nil || me.Format != want {
			t.Fatalf("with %d members upgraded, the stamp is %d: %v", i+1, me.Format, saved)
		}
	}
	me.Format = version.Disk.Stamp(version.Current) + 1
	if err := db.Set(selfKey, record.Encode(me), pebble.Sync); err != nil {
		t.Fatal(err)
	}
	if _, err := BeginRun(db, "a"); err == nil || !strings.Contains(err.Error(), "upgrade stet") {
		t.Errorf("a newer disk gives %v", err)
	}
}
