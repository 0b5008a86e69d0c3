package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestReplacingBundlesDestroysNoKey(t *testing.T) {
	dir, keys := t.TempDir(), keyTexts([]keyring.Key{keyring.NewKey(0), keyring.NewKey(1), keyring.NewKey(2)})
	for dropped := range keys {
		for _, name := range []string{"controller-1", "controller-2"} {
			if err := WriteBundle(dir, BundlePath(dir, name), File{ClusterKeys: keys[dropped:]}); err != nil {
				t.Fatal(err)
			}
		}
	}
	data, err := os.ReadFile(filepath.Join(dir, retiredFile))
	if kept := strings.Fields(string(data)); err != nil || !slices.Equal(kept, keys[:2]) {
		t.Errorf("%d keys are kept, and not the two that were dropped: %v", len(kept), err)
	}
}

func TestANewClusterWithALaterKeyAlsoHasOneToUseAtOnce(t *testing.T) {
	founding, own, later := keyring.NewKey(0), keyring.NewKey(0), keyring.NewKey(3)
	for _, test := range []struct{ given, want []keyring.Key }{
		{nil, []keyring.Key{own}},
		{[]keyring.Key{later}, []keyring.Key{own, later}},
		{[]keyring.Key{founding, later}, []keyring.Key{founding, later}},
	} {
		dir, c := t.TempDir(), &Cluster{Keys: []keyring.Key{own}}
		if err := errors.Join(saveKeys(filepath.Join(dir, KeyFile), test.given), c.KeepKeys(dir)); err != nil || !slices.Equal(c.Keys, test.want) {
			t.Errorf("given %v, it has %v and not %v: %v", test.given, c.Keys, test.want, err)
		}
	}
}
