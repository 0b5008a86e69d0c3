package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// KeyFile holds the cluster's keys in its directory, one on each line.
const KeyFile = "cluster.key"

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
func LoadKeys(dir string) ([]keyring.Key, error) {
	path := filepath.Join(dir, KeyFile)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return parseKeys(path, strings.Fields(string(data)))
}

func saveKeys(dir string, keys []keyring.Key) error {
	return WritePrivate(filepath.Join(dir, KeyFile), []byte(strings.Join(keyTexts(keys), "\n")+"\n"))
}

// AddKey makes a key that succeeds those in a cluster's directory, which all stay.
func AddKey(dir string) (keyring.Key, error) {
	c, err := OpenCluster(dir)
	if err != nil {
		return keyring.Key{}, err
	}
	newest, _ := keyring.NewCluster(c.Keys...).Newest()
	key := keyring.NewKey(newest.Serial + 1)
	return key, saveKeys(dir, append(c.Keys, key))
}

// KeepKeys has a new cluster take the keys that are in its directory already, if there are any. No key is ever overwritten.
func (c *Cluster) KeepKeys(dir string) error {
	keys, err := LoadKeys(dir)
	if len(keys) > 0 {
		c.Keys = keys
	}
	return err
}

// WriteBundle is [WritePrivate] for a bundle. It does not replace one that may have the last copy of the cluster's key.
func WriteBundle(path string, f File) error {
	old, _ := Load(path) // One that cannot be read has no key.
	had, _ := parseKeys(path, old.ClusterKeys)
	has, _ := parseKeys(path, f.ClusterKeys)
	newest, _ := keyring.NewCluster(has...).Newest()
	if key, ok := keyring.NewCluster(had...).Newest(); ok && key != newest && key.Serial >= newest.Serial {
		return fmt.Errorf("%s has the cluster's key %s, and %s lacks it: copy it there from under cluster-keys, or delete that bundle", path, key.ID(), KeyFile)
	}
	return WritePrivate(path, f.Encode())
}
