package packstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A host file is named by its SHA-256, and each part is stored with a proof that it belongs there: the state of that hash
// before it. From its proof the last part must lead to the file's hash, and any other to the next part's proof.
// So the parts are stored last to first, and a store can refuse each wrong one as it comes.

// lastMark ends the proof of a file's last part.
const lastMark = "-last"

// A Content is an open host file. Read must fail, at its end at the latest, unless the file has the hash by which it is stored.
type Content interface {
	io.ReadCloser
	io.ReaderAt
}

// A provenPart describes a part as it was in a reading that ended well.
type provenPart struct {
	size  int
	sum   xxh3.Uint128
	proof string
}

// PutHostFile stores a host's file under the hash of its content, unless it is there.
// All actors share these files, and nothing collects them.
func (ps *Store) PutHostFile(ctx context.Context, hash string, open func() (Content, error)) error {
	return ps.PutHostFileLeaving(ctx, hash, 0, open)
}

// PutHostFileLeaving is PutHostFile, and fails with [blob.ErrFull] unless that leaves the store so many bytes.
// A file that does not fit takes no room, unless others take the rest meanwhile.
func (ps *Store) PutHostFileLeaving(ctx context.Context, hash string, leave int64, open func() (Content, error)) error {
	if err := ps.FindHostFile(ctx, hash); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	content, err := open()
	if err != nil {
		return err
	}
	defer content.Close()
	var parts []provenPart
	sum, prefix := sha256.New(), format.HostFilePrefix(hash)
	err = eachPart(ctx, content, func(part []byte) error {
		parts = append(parts, provenPart{len(part), xxh3.Hash128(part), proofOf(sum, part)})
		_, err := sum.Write(part)
		return err
	})
	if err == nil {
		err = ps.checkRoom(ctx, prefix, content, parts, leave)
	}
	if err == nil {
		err = ps.putProven(ctx, prefix, content, parts, leave)
	}
	if err == nil {
		err = ps.PutSealed(ctx, prefix+format.CountName, len(parts))
	}
	if errors.Is(err, blob.ErrNotOwner) && ps.FindHostFile(ctx, hash) == nil { // Another worker has finished first.
		return nil
	}
	return err
}

// checkRoom returns [blob.ErrFull] unless the parts that the store lacks fit. It compresses only as many as it takes to know.
func (ps *Store) checkRoom(ctx context.Context, prefix string, content io.ReaderAt, parts []provenPart, leave int64) error {
	excess := leave - ps.store.Free(ctx, 0)
	for _, part := range parts {
		excess += int64(part.size)
	}
	if excess <= 0 {
		return nil
	}
	stored, err := ps.KeysUnder(ctx, prefix)
	for i := 0; err == nil && excess > 0 && i < len(parts); i++ {
		var data []byte
		if key := fmt.Sprint(prefix, i); !slices.Contains(stored, key) {
			data, err = ps.sealPart(ctx, key, content, i, parts[i])
		}
		excess -= int64(parts[i].size - len(data))
	}
	if err == nil && excess > 0 {
		return fmt.Errorf("it needs %d bytes more, and %w", excess, blob.ErrFull)
	}
	return err
}

// sealPart reads part i again, and returns it as it is stored.
func (ps *Store) sealPart(ctx context.Context, key string, content io.ReaderAt, i int, want provenPart) ([]byte, error) {
	part := make([]byte, want.size)
	if _, err := content.ReadAt(part, int64(i)*PartBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if xxh3.Hash128(part) != want.sum { // Another maker's service would take it.
		return nil, errors.New("the file changed while it was being saved")
	}
	return ps.sealRecord(ctx, key, part)
}

// putProven compresses several parts at a time, and stores each after the one that follows it in the file.
func (ps *Store) putProven(ctx context.Context, prefix string, content io.ReaderAt, parts []provenPart, leave int64) error {
	group, putting := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	turn := make(chan struct{})
	close(turn)
	for i := len(parts) - 1; i >= 0 && putting.Err() == nil; i-- {
		key, mine, next := fmt.Sprint(prefix, i), turn, make(chan struct{})
		turn = next
		group.Go(func() error {
			data, err := ps.sealPart(putting, key, content, i, parts[i])
			if err = cmp.Or(err, chans.Await(putting, mine)); err != nil {
				return err
			}
			if err = ps.PutPack(putting, key, data, blob.Condition{Proof: parts[i].proof, Leave: leave}, func() {}); err == nil {
				close(next)
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// FindHostFile returns [blob.ErrNotFound] unless a host file counts as stored. It reads none of its parts.
func (ps *Store) FindHostFile(ctx context.Context, hash string) error {
	prefix := format.HostFilePrefix(hash)
	if lost, err := ps.lostUnder(ctx, prefix); err != nil || len(lost) > 0 {
		return cmp.Or(err, blob.ErrNotFound)
	}
	_, err := ps.partCount(ctx, prefix)
	return err
}

// GetHostFile writes the host file with that hash to w.
func (ps *Store) GetHostFile(ctx context.Context, hash string, w io.Writer) error {
	return ps.GetFile(ctx, format.HostFilePrefix(hash), w)
}

// stateMagic begins the binary form of a SHA-256 under way. Its state, its unfinished block and its length follow.
const stateMagic = "sha\x03"

// proofOf returns the proof of the part that sum takes next.
func proofOf(sum hash.Hash, part []byte) string {
	if len(part) < PartBytes {
		return stateOf(sum) + lastMark
	}
	return stateOf(sum)
}

func stateOf(sum hash.Hash) string {
	form, _ := sum.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail.
	return hex.EncodeToString(form[len(stateMagic):][:sha256.Size])
}

// resumeAt returns a hash that goes on at a part with that proof. After a malformed one it is in some other state.
func resumeAt(index uint64, proof string) hash.Hash {
	sum := sha256.New()
	state, _ := hex.DecodeString(strings.TrimSuffix(proof, lastMark))
	form := slices.Concat([]byte(stateMagic), state, make([]byte, sha256.BlockSize))
	_ = sum.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(form, index*PartBytes))
	return sum
}

// IsHostFileObject reports whether data is what belongs under the key of a host file's part or count.
// stored returns the proof with which a key was stored, or nothing. Every such proof must have passed here.
func IsHostFileObject(key string, data []byte, proof string, stored func(key string) string) bool {
	prefix, name := path.Split(key)
	decodes := func(v any) bool {
		body, err := unseal(key, data)
		return err == nil && format.DecodeRecordUpTo(2*PartBytes, body, v) == nil
	}
	if name == format.CountName {
		var count, found uint64
		for ok := decodes(&count); ok && found < count && stored(fmt.Sprint(prefix, found)) != ""; {
			found++
		}
		return count > 0 && found == count && strings.HasSuffix(stored(fmt.Sprint(prefix, count-1)), lastMark)
	}
	var part []byte
	index, err := strconv.ParseUint(name, 10, 32)
	if err != nil || name != fmt.Sprint(index) || !decodes(&part) || len(part) > PartBytes {
		return false
	}
	sum := sha256.New()
	if index > 0 {
		sum = resumeAt(index, proof)
	}
	if proofOf(sum, part) != proof {
		return false
	}
	if sum.Write(part); len(part) < PartBytes {
		return prefix == format.HostFilePrefix(hex.EncodeToString(sum.Sum(nil)))
	}
	return stateOf(sum) == strings.TrimSuffix(stored(fmt.Sprint(prefix, index+1)), lastMark)
}
