package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// KeyFile holds the cluster's keys in its directory, one on each line.
const KeyFile = "cluster.key"

// retiredFile holds in the same way those that were taken out of bundles. No node is given them.
const retiredFile = "retired.key"

func parseKeys(source string, texts []string) (keys []keyring.Key, _ error) {
	for _, text := range texts {
		key, err := keyring.ParseKey(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func keyTexts(keys []keyring.Key) (texts []string) {
	for _, key := range keys {
		texts = append(texts, key.Text())
	}
	return texts
}

// LoadKeys returns the keys in a cluster's directory. A cluster from before encryption has none.
func LoadKeys(dir string) ([]keyring.Key, error) { return loadKeys(filepath.Join(dir, KeyFile)) }

func loadKeys(path string) ([]keyring.Key, error) {
	data, err := readText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return parseKeys(path, strings.Fields(string(data)))
}

func saveKeys(path string, keys []keyring.Key) error {
	return WritePrivate(path, []byte(strings.Join(keyTexts(keys), "\n")+"\n"))
}

// AddKey makes a key that succeeds those in a cluster's directory, which all stay.
func AddKey(dir string) (keyring.Key, error) {
	c, err := OpenCluster(dir)
	if err != nil {
		return keyring.Key{}, err
	}
	newest, _ := keyring.NewCluster(c.Keys...).Newest()
	key := keyring.NewKey(newest.Serial + 1)
	return key, saveKeys(filepath.Join(dir, KeyFile), append(c.Keys, key))
}

// KeepKeys has a new cluster take the keys that are in its directory already, if there are any. No key is ever overwritten.
// Its own stays unless they include a founding one, as only such a key is used before all controllers are up.
func (c *Cluster) KeepKeys(dir string) error {
	keys, err := LoadKeys(dir)
	if _, ok := keyring.NewCluster(keys...).Founding(); ok {
		c.Keys = nil
	}
	c.Keys = append(c.Keys, keys...)
	return err
}

// WriteBundle is [WritePrivate] for a bundle of the cluster in dir. The one that it replaces may have the last copy of a key
// that the store still needs. So it refuses to drop the newest, and first puts any other in [retiredFile].
func WriteBundle(dir, path string, f File) error {
	old, _ := Load(path) // One that cannot be read has no key.
	had, _ := parseKeys(path, old.ClusterKeys)
	has, _ := parseKeys(path, f.ClusterKeys)
	newest, _ := keyring.NewCluster(has...).Newest()
	if key, ok := keyring.NewCluster(had...).Newest(); ok && key != newest && key.Serial >= newest.Serial {
		return fmt.Errorf("%s has the cluster's key %s, and %s lacks it: copy it there from under cluster-keys, or delete that bundle", path, key.ID(), KeyFile)
	}
	if dropped := without(had, has); len(dropped) > 0 {
		if err := retire(filepath.Join(dir, retiredFile), dropped); err != nil {
			return err
		}
	}
	return WritePrivate(path, f.Encode())
}

func retire(path string, keys []keyring.Key) error {
	earlier, err := loadKeys(path)
	if err != nil {
		return err
	}
	return saveKeys(path, append(earlier, without(keys, earlier)...))
}

func without(keys, others []keyring.Key) []keyring.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(k keyring.Key) bool { return slices.Contains(others, k) })
}
