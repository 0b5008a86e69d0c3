package packstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A file is stored as numbered, compressed parts, and then an object with their count.
// Each object ends in a checksum that also covers its key.
const (
	PartBytes     = 4 << 20
	parallelParts = 8
)

// PutSeed stores the archive that fills an actor's /app at its first start.
func (ps *Store) PutSeed(ctx context.Context, id string, archive io.Reader) error {
	return ps.PutFile(ctx, format.SeedPrefix(id), archive)
}

// GetSeed writes an actor's archive to w. It is collected after the first commit.
func (ps *Store) GetSeed(ctx context.Context, id string, w io.Writer) error {
	return ps.GetFile(ctx, format.SeedPrefix(id), w)
}

// eachPart passes on the parts of a file, of which only the last is short.
func eachPart(ctx context.Context, content io.Reader, use func(part []byte) error) error {
	for ctx.Err() == nil {
		part, err := io.ReadAll(io.LimitReader(content, PartBytes))
		if err == nil {
			err = use(part)
		}
		if err != nil || len(part) < PartBytes {
			return err
		}
	}
	return ctx.Err()
}

// PutFile stores a file under the keys with a prefix.
func (ps *Store) PutFile(ctx context.Context, prefix string, content io.Reader) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	var count uint64
	readErr := eachPart(groupCtx, content, func(part []byte) error {
		key := fmt.Sprint(prefix, count)
		count++
		group.Go(func() error { return ps.PutSealed(groupCtx, key, part) })
		return nil
	})
	if err := cmp.Or(group.Wait(), readErr); err != nil {
		return err
	}
	return ps.PutSealed(ctx, prefix+format.CountName, count)
}

// GetFile writes such a file to w.
func (ps *Store) GetFile(ctx context.Context, prefix string, w io.Writer) error {
	count, err := ps.partCount(ctx, prefix)
	for first := uint64(0); first < count && err == nil; first += parallelParts {
		parts := make([][]byte, min(parallelParts, count-first))
		var group errgroup.Group
		for i := range parts {
			group.Go(func() error { return ps.GetSealed(ctx, fmt.Sprint(prefix, first+uint64(i)), &parts[i]) })
		}
		err = group.Wait()
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = w.Write(parts[i])
		}
	}
	return err
}

func (ps *Store) partCount(ctx context.Context, prefix string) (count uint64, err error) {
	err = ps.GetSealed(ctx, prefix+format.CountName, &count)
	return count, err
}

func seal(key string, body []byte) uint64 { return xxh3.HashSeed(body, xxh3.HashString(key)) }

// PutSealed stores a record as an object of its own, with a checksum that also covers its key.
func (ps *Store) PutSealed(ctx context.Context, key string, v any) error {
	data, err := ps.sealRecord(ctx, key, v)
	if err != nil {
		return err
	}
	return ps.put(ctx, key, data)
}

func (ps *Store) sealRecord(ctx context.Context, key string, v any) (body []byte, err error) {
	if late := ps.Compressing(ctx, func() { body, err = format.EncodeRecord(v) }); late != nil {
		return nil, late
	}
	body = ps.encryptObject(key, body)
	return binary.LittleEndian.AppendUint64(body, seal(key, body)), err
}

// unseal returns the record in an object.
func unseal(key string, data []byte) ([]byte, error) {
	n := len(data) - 8
	if n < 0 || seal(key, data[:n]) != binary.LittleEndian.Uint64(data[n:]) {
		return nil, fmt.Errorf("%w: %s: checksum mismatch", format.ErrCorrupt, key)
	}
	return data[:n], nil
}

// GetSealed reads what [Store.PutSealed] has stored into v.
func (ps *Store) GetSealed(ctx context.Context, key string, v any) error {
	return blob.Retry(ctx, PartBytes, func(ctx context.Context) error {
		data, _, err := ps.store.Get(ctx, key)
		if err == nil {
			data, err = unseal(key, data)
		}
		if err == nil {
			data, err = ps.decryptObject(key, data)
		}
		if err != nil {
			return err
		}
		return format.DecodeRecord(data, v)
	})
}

// DropBrokenHostFiles makes each host file that has lost a part count as not stored, so that the next worker to need it stores it again.
func (ps *Store) DropBrokenHostFiles(ctx context.Context) error {
	keys, err := ps.KeysUnder(ctx, format.HostFilesPrefix)
	if err != nil {
		return err
	}
	for _, key := range keys {
		prefix, isCount := strings.CutSuffix(key, format.CountName)
		if !isCount {
			continue
		}
		count, err := ps.partCount(ctx, prefix)
		if err != nil && !Lost(err) {
			return err
		}
		whole := err == nil
		for i := uint64(0); i < count && whole; i++ {
			_, whole = slices.BinarySearch(keys, fmt.Sprint(prefix, i))
		}
		if !whole {
			if err := blob.Retry(ctx, 0, func(ctx context.Context) error { return ps.store.Delete(ctx, key) }); err != nil {
				return err
			}
		}
	}
	return nil
}
