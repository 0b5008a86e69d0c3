package snapshot

import (
	"cmp"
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
const (
	partBytes     = 4 << 20
	parallelParts = 8
	countName     = "count"
)

const hostFilesPrefix = "hostfiles/"

func seedPrefix(id string) string { return dataPrefix(id) + "seed/" }

func hostFilePrefix(hash string) string { return hostFilesPrefix + hash + "/" }

// PutSeed stores the archive that fills an actor's /app at its first start.
func (r *Repo) PutSeed(ctx context.Context, id string, archive io.Reader) error {
	return r.putFile(ctx, seedPrefix(id), archive, func([]byte) error { return nil })
}

// GetSeed writes an actor's archive to w. It is collected after the first commit.
func (r *Repo) GetSeed(ctx context.Context, id string, w io.Writer) error {
	return r.getFile(ctx, seedPrefix(id), w)
}

// PutHostFile stores a host's file under the hash of its content, unless it is there.
// All actors share these files, and nothing collects them. A reader must fail, at its end at the latest, unless its content has that hash.
func (r *Repo) PutHostFile(ctx context.Context, hash string, open func() (io.ReadCloser, error)) error {
	if err := r.findHostFile(ctx, hash); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	// Only the reader's end shows that it had the right content, and another worker may have stored these parts by then.
	// So they are read twice, and each is stored only if it is as it was in a reading that ended well.
	var sums []xxh3.Uint128
	err := withContent(open, func(content io.Reader) error {
		return eachPart(ctx, content, func(part []byte) error {
			sums = append(sums, xxh3.Hash128(part))
			return nil
		})
	})
	if err != nil {
		return err
	}
	err = withContent(open, func(content io.Reader) error {
		return r.putFile(ctx, hostFilePrefix(hash), content, func(part []byte) error {
			if len(sums) == 0 || sums[0] != xxh3.Hash128(part) {
				return errors.New("the file changed while it was being saved")
			}
			sums = sums[1:]
			return nil
		})
	})
	return unlessFinished(err)
}

func withContent(open func() (io.ReadCloser, error), use func(io.Reader) error) error {
	content, err := open()
	if err != nil {
		return err
	}
	defer content.Close()
	return use(content)
}

// findHostFile returns [blob.ErrNotFound] unless a host file counts as stored. It reads none of its parts.
func (r *Repo) findHostFile(ctx context.Context, hash string) error {
	_, err := r.partCount(ctx, hostFilePrefix(hash))
	return err
}

// GetHostFile writes the host file with that hash to w.
func (r *Repo) GetHostFile(ctx context.Context, hash string, w io.Writer) error {
	return r.getFile(ctx, hostFilePrefix(hash), w)
}

// eachPart passes on the parts of a file, of which only the last is short.
func eachPart(ctx context.Context, content io.Reader, use func(part []byte) error) error {
	for ctx.Err() == nil {
		part, err := io.ReadAll(io.LimitReader(content, partBytes))
		if err == nil {
			err = use(part)
		}
		if err != nil || len(part) < partBytes {
			return err
		}
	}
	return ctx.Err()
}

// putFile stores a file, unless check refuses one of its parts.
func (r *Repo) putFile(ctx context.Context, prefix string, content io.Reader, check func(part []byte) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	var count uint64
	readErr := eachPart(groupCtx, content, func(part []byte) error {
		if err := check(part); err != nil {
			return err
		}
		key := fmt.Sprint(prefix, count)
		count++
		group.Go(func() error { return r.putSealed(groupCtx, key, part) })
		return nil
	})
	if err := cmp.Or(group.Wait(), readErr); err != nil {
		return err
	}
	return r.putSealed(ctx, prefix+countName, count)
}

func (r *Repo) getFile(ctx context.Context, prefix string, w io.Writer) error {
	count, err := r.partCount(ctx, prefix)
	for first := uint64(0); first < count && err == nil; first += parallelParts {
		parts := make([][]byte, min(parallelParts, count-first))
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
	err = r.getSealed(ctx, prefix+countName, &count)
	return count, err
}

func seal(key string, body []byte) uint64 { return xxh3.HashSeed(body, xxh3.HashString(key)) }

func (r *Repo) putSealed(ctx context.Context, key string, v any) error {
	var body []byte
	var err error
	if late := r.compressing(ctx, func() { body, err = encodeRecord(v) }); late != nil {
		return late
	}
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
