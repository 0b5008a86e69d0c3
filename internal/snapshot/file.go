package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A file is stored as numbered, compressed parts, and then an object with their count.
// Each object ends in a checksum that also covers its key.
const partBytes = 4 << 20

func seedPrefix(id string) string { return dataPrefix(id) + "seed/" }

func hostFilePrefix(hash string) string { return "hostfiles/" + hash + "/" }

// PutSeed stores the archive that fills an actor's /app at its first start.
func (r *Repo) PutSeed(ctx context.Context, id string, archive io.Reader) error {
	return r.putFile(ctx, seedPrefix(id), archive)
}

// GetSeed writes an actor's archive to w. It is collected after the first commit.
func (r *Repo) GetSeed(ctx context.Context, id string, w io.Writer) error {
	return r.getFile(ctx, seedPrefix(id), w)
}

// PutHostFile stores a host's file under the hash of its content, unless it is there.
// All actors share these files, and nothing collects them.
func (r *Repo) PutHostFile(ctx context.Context, hash string, open func() (io.ReadCloser, error)) error {
	if _, err := r.partCount(ctx, hostFilePrefix(hash)); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	content, err := open()
	if err != nil {
		return err
	}
	defer content.Close()
	return r.putFile(ctx, hostFilePrefix(hash), content)
}

// GetHostFile writes the host file with that hash to w.
func (r *Repo) GetHostFile(ctx context.Context, hash string, w io.Writer) error {
	return r.getFile(ctx, hostFilePrefix(hash), w)
}

func (r *Repo) putFile(ctx context.Context, prefix string, content io.Reader) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFrames)
	var count uint64
	var readErr error
	for more := true; more && readErr == nil && groupCtx.Err() == nil; count++ {
		var part []byte
		part, readErr = io.ReadAll(io.LimitReader(content, partBytes))
		more = len(part) == partBytes
		if key := fmt.Sprint(prefix, count); readErr == nil {
			group.Go(func() error { return r.putSealed(groupCtx, key, part) })
		}
	}
	if err := errors.Join(readErr, group.Wait(), ctx.Err()); err != nil {
		return err
	}
	return r.putSealed(ctx, prefix+"count", count)
}

func (r *Repo) getFile(ctx context.Context, prefix string, w io.Writer) error {
	count, err := r.partCount(ctx, prefix)
	for first := uint64(0); first < count && err == nil; first += parallelFrames {
		parts := make([][]byte, min(parallelFrames, count-first))
		var group errgroup.Group
		for i := range parts {
			group.Go(func() error { return r.getSealed(ctx, fmt.Sprint(prefix, first+uint64(i)), &parts[i]) })
		}
		err = group.Wait()
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = w.Write(parts[i])
		}
	}
	return err
}

func (r *Repo) partCount(ctx context.Context, prefix string) (count uint64, err error) {
	err = r.getSealed(ctx, prefix+"count", &count)
	return count, err
}

func seal(key string, body []byte) uint64 { return xxh3.HashSeed(body, xxh3.HashString(key)) }

func (r *Repo) putSealed(ctx context.Context, key string, v any) error {
	if err := r.compressors.Acquire(ctx, 1); err != nil {
		return err
	}
	body, err := encodeRecord(v)
	r.compressors.Release(1)
	if err != nil {
		return err
	}
	return r.put(ctx, key, binary.LittleEndian.AppendUint64(body, seal(key, body)))
}

func (r *Repo) getSealed(ctx context.Context, key string, v any) error {
	return blob.Retry(ctx, partBytes, func(ctx context.Context) error {
		data, _, err := r.store.Get(ctx, key)
		if err != nil {
			return err
		}
		n := len(data) - 8
		if n < 0 || seal(key, data[:n]) != binary.LittleEndian.Uint64(data[n:]) {
			return fmt.Errorf("%w: %s: checksum mismatch", ErrCorrupt, key)
		}
		return decodeRecord(data[:n], v)
	})
}
