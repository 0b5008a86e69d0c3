package snapshot_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestHostPathsKeepTheNewestOnce(t *testing.T) {
	repo := snapshot.NewRepo(blobtest.NewMemory())
	add := func(paths ...string) []string {
		t.Helper()
		if _, err := repo.Packs.HostPaths(t.Context(), paths); err != nil {
			t.Fatal(err)
		}
		all, err := repo.Packs.HostPaths(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	add("/usr/bin/node")
	if got, want := add("/usr/a\nb", "/usr/bin/node"), []string{"/usr/a\nb", "/usr/bin/node"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	for i := range 300 {
		add(fmt.Sprint("/usr/lib/", i))
	}
	if got := add(); len(got) != 256 || got[0] != "/usr/lib/299" {
		t.Fatalf("%d paths, from %q", len(got), got[0])
	}
}
