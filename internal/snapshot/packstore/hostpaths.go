package packstore

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// One object lists the paths of the last mostHostPaths large host files that actors have begun to use, each ended by a zero byte.
const hostPathsKey, mostHostPaths = "hostfiles/paths", 256

// HostPaths adds some to the paths of the host files that actors use, and returns them all, newest first. They are only a hint.
func (ps *Store) HostPaths(ctx context.Context, add []string) (paths []string, err error) {
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, etag, err := ps.store.Get(ctx, hostPathsKey)
		if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return err
		}
		known := strings.FieldsFunc(string(data), func(r rune) bool { return r == 0 })
		fresh := slices.DeleteFunc(slices.Clone(add), func(path string) bool { return slices.Contains(known, path) })
		paths = slices.Concat(fresh, known)
		paths = paths[:min(len(paths), mostHostPaths)]
		if len(fresh) == 0 {
			return nil
		}
		_, err = ps.store.Put(ctx, hostPathsKey, []byte(strings.Join(paths, "\x00")+"\x00"), blob.Condition{ETag: etag, Absent: etag == ""})
		return err
	})
	return paths, err
}
