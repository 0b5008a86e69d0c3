package network

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheHostsTableGrowsWithTheActorsFlows(t *testing.T) {
	for _, c := range []struct {
		before string
		links  int
		want   string
	}{{"262144\n", 12, "262144\n"}, {"262144\n", 16, "327680"}, {"4000000\n", 100, "4000000\n"}, {"0\n", 100, "0\n"}} {
		setting := filepath.Join(t.TempDir(), "max")
		if err := os.WriteFile(setting, []byte(c.before), 0o600); err != nil {
			t.Fatal(err)
		}
		err := makeRoomForFlows(setting, c.links)
		if got, _ := os.ReadFile(setting); err != nil || string(got) != c.want {
			t.Errorf("%q with %d links: %q, %v; want %q", c.before, c.links, got, err, c.want)
		}
	}
}

func TestTheHostsBucketsGrowWithItsActors(t *testing.T) {
	setting := filepath.Join(t.TempDir(), "buckets")
	for links, want := range map[int]string{60: "262144", 61: "524288", 225: "1048576"} {
		if err := os.WriteFile(setting, []byte("262144"), 0o600); err != nil {
			t.Fatal(err)
		}
		err := makeBucketsForFlows(setting, links)
		if got, _ := os.ReadFile(setting); err != nil || string(got) != want {
			t.Errorf("with %d links: %q, %v; want %q", links, got, err, want)
		}
	}
}
