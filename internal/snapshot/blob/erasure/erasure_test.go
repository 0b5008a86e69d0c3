package erasure

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func content(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func TestTheParityIsWhatWasStored(t *testing.T) {
	for code, want := range map[Code]uint32{NarrowV5: 0xc3051d87, WideV5: 0xbf959e6e, Narrow: 0x15ef95f, Wide: 0xc95e0227} {
		if shards, _ := code.Encode(content(100_000)); Sum(bytes.Join(shards, nil)) != want {
			t.Errorf("%v gives %#x", code, Sum(bytes.Join(shards, nil)))
		}
	}
}

func TestAReadIsRightWhileEachBlockHasEnoughShards(t *testing.T) {
	const fine, missing, hung = -1, -2, -3 // Any other fate is the number of a damaged block.
	rapid.Check(t, func(t *rapid.T) {
		code := rapid.SampledFrom([]Code{Narrow, Wide, NarrowV5, WideV5}).Draw(t, "code")
		data := content(rapid.IntRange(1, 20*Block).Draw(t, "size"))
		shards, _ := code.Encode(data)
		order, gone := rapid.Permutation(rand.New(rand.NewPCG(1, 1)).Perm(code.Shards())).Draw(t, "order"), rapid.IntRange(0, code.Parity).Draw(t, "gone")
		fates, damaged := slices.Repeat([]int{fine}, code.Shards()), map[int]int{}
		for i, shard := range order {
			if i < gone {
				fates[shard] = rapid.SampledFrom([]int{missing, hung}).Draw(t, "fate")
			} else if block := rapid.IntRange(0, 4).Draw(t, "block"); gone+damaged[block] < code.Parity {
				fates[shard] = block
				damaged[block]++
			}
		}
		r := Reader{Code: code, Size: int64(len(data)), Hedge: time.Millisecond, Ailing: func(shard int) bool { return shard == order[1] }}
		r.Fetch = func(ctx context.Context, shard int, p []byte, off int64) error {
			clear(p)
			switch fate := int64(fates[shard]); {
			case fate == hung && len(damaged) == 0:
				<-ctx.Done()
				return ctx.Err()
			case fate == hung || fate == missing:
				return io.EOF
			case fate >= off/Block && fate <= (off+int64(len(p))-1)/Block:
				return ErrDamaged
			}
			copy(p, shards[shard][off:])
			return nil
		}
		off := rapid.IntRange(0, len(data)-1).Draw(t, "offset")
		got := make([]byte, len(data)-off-rapid.IntRange(0, len(data)-off-1).Draw(t, "left out"))
		if err := r.ReadAt(t.Context(), got, int64(off)); err != nil || !bytes.HasPrefix(data[off:], got) {
			t.Fatalf("wrong bytes: %v", err)
		}
		got = make([]byte, len(shards[0]))
		if err := r.ReadShard(t.Context(), order[0], got, 0); err != nil || !bytes.Equal(got, shards[order[0]]) {
			t.Fatalf("wrong shard: %v", err)
		}
	})
}

func TestAReadFailsWithoutEnoughShards(t *testing.T) {
	r := Reader{Code: Narrow, Size: 1 << 20, Hedge: time.Hour, Ailing: func(int) bool { return false }}
	r.Fetch = func(_ context.Context, shard int, _ []byte, _ int64) error {
		if shard <= Narrow.Parity {
			return ErrDamaged
		}
		return nil
	}
	if err := r.ReadAt(t.Context(), make([]byte, r.Size), 0); !errors.Is(err, ErrTooFew) {
		t.Fatal(err)
	}
}

func TestFoldsShowAFlippedBitInAnyShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := rapid.SampledFrom([]Code{Narrow, Wide, NarrowV5, WideV5}).Draw(t, "code")
		shards, _ := code.Encode(content(rapid.IntRange(1, 100_000).Draw(t, "size")))
		absent, step := rapid.IntRange(-1, code.Shards()-1).Draw(t, "absent"), rapid.IntRange(1, 9000).Draw(t, "step")
		consistent := func() bool {
			folds := map[int]uint64{}
			for i, shard := range shards {
				var f Folder
				for part := range slices.Chunk(shard, step) {
					_, _ = f.Write(part)
				}
				folds[i] = f.Fold()
			}
			delete(folds, absent)
			_, ok := code.Complete(folds)
			return ok
		}
		if !consistent() {
			t.Fatal("sound shards are refused")
		}
		hit := rapid.IntRange(0, code.Shards()-1).Draw(t, "shard")
		shards[hit][rapid.IntRange(0, len(shards[hit])-1).Draw(t, "at")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if consistent() != (hit == absent) {
			t.Fatal("the flipped bit went unseen")
		}
	})
}

func TestAWholeReadWithoutAZoneFetchesNoMoreThanTheObject(t *testing.T) {
	var fetched atomic.Int64
	data := content(5 << 18)
	shards, _ := Narrow.Encode(data)
	r := Reader{Code: Narrow, Size: int64(len(data)), Hedge: time.Hour, Ailing: func(shard int) bool { return shard%3 == 0 }}
	r.Fetch = func(_ context.Context, shard int, p []byte, off int64) error {
		if r.Ailing(shard) {
			return io.EOF
		}
		fetched.Add(int64(copy(p, shards[shard][off:])))
		return nil
	}
	got := make([]byte, r.Size)
	if err := r.ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, data) || fetched.Load() != r.Size {
		t.Fatalf("fetched %d bytes for %d: %v", fetched.Load(), r.Size, err)
	}
}
