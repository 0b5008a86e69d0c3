package keyring

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func using(keys ...Key) *Cluster {
	c := NewCluster(keys...)
	return must(c, c.Use(keys[len(keys)-1].ID()))
}

// opens reports whether reader decrypts what writer has encrypted for an object.
func opens(reader, writer *Ring, object string) bool {
	c, err := reader.Cipher(object)
	if err == nil {
		_, err = c.Decrypt(nil, writer.Own(object).Encrypt(nil, []byte("secret")))
	}
	return err == nil
}

func TestAForkOpensExactlyTheRangeThatItShares(t *testing.T) {
	c, r := using(NewKey(0)), rand.New(rand.NewPCG(1, 2))
	pack := func(n int) string { return fmt.Sprint("data/a/1-w-", n) }
	a := c.Issue("a")
	parent := must(c.Ring("a", a))
	for range 20 {
		first := r.IntN(100)
		last := first + r.IntN(100)
		b := must(c.Fork("b", "a", a, []string{pack(last), pack(first)}))
		// The worker of b lists packs that it was never given.
		d := must(c.Fork("d", "b", b, []string{pack(first), pack(last + 1), "data/a/2-x-1", "data/stranger/1-w-1"}))
		child, grandchild := must(ParseRing(must(c.Ring("b", b)).Bytes())), must(c.Ring("d", d))
		for n := range 210 {
			if opens(child, parent, pack(n)) != (first <= n && n <= last) || opens(grandchild, parent, pack(n)) != (n == first) {
				t.Fatalf("sharing %d to %d is wrong about %d", first, last, n)
			}
		}
		if opens(grandchild, parent, "data/a/2-x-1") || opens(child, parent, "heads/a") || opens(parent, child, "data/b/1-w-1") {
			t.Fatal("a ring opens another series")
		}
	}
}

func TestWrappedKeysOpenOnlyForTheirActorAndKey(t *testing.T) {
	old, next := NewKey(0), NewKey(1)
	w := using(old).Issue("a")
	if _, err := using(old).Ring("thief", w); !errors.Is(err, format.ErrCorrupt) {
		t.Errorf("in another head they give %v", err)
	}
	if _, err := using(NewKey(0)).Ring("a", w); !errors.Is(err, ErrNoKey) || errors.Is(err, format.ErrCorrupt) {
		t.Errorf("under a wrong key they give %v", err)
	}
	again := must(using(old, next).Rewrap("a", w))
	if _, err := using(old).Ring("a", again); !errors.Is(err, ErrNoKey) || !w.Admits(must(using(next).Ring("a", again))) || again.Admits(nil) {
		t.Errorf("rewrapped as %+v, the old key gives %v", again, err)
	}
}

func TestEveryMistypedKeyIsRefused(t *testing.T) {
	key := NewKey(7)
	text := key.Text()
	if must(ParseKey(text)) != key {
		t.Fatal("a key has changed")
	}
	for i := range text {
		for _, bad := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := ParseKey(bad); err == nil {
				t.Errorf("%s is accepted", bad)
			}
		}
	}
}

// Stored data depends on every step of the derivation, and on the encoding of a ring.
func TestTheDerivationDoesNotChange(t *testing.T) {
	s := secrets{Own: secret{1}, Ancestors: map[string]ancestor{"a": {Secret: secret{2}, Shared: map[string]span{"data/a/1-w-": {First: 3, Last: 9}}}}}
	key, ring, nonce := &Key{1, secret{3}}, s.ring("b"), make([]byte, nonceSize)
	got := key.ID() + " " + ring.Fingerprint()
	for _, c := range []*Cipher{key.wrapping("b"), ring.Own("heads/b"), must(ring.Cipher("data/a/1-w-5"))} {
		got += " " + hex.EncodeToString(c.aead.Seal(nil, nonce, nil, encode(s))[:4])
	}
	if want := "1-7bb1288947d1 quyQxczNZDBPFRPa0H39WVpQ 9ab18825 a21e693a 36f9ed19"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestEqualContentIsNeverStoredAlike(t *testing.T) {
	if a, b := (secret{}).cipher().Encrypt(nil, nil), (secret{}).cipher().Encrypt(nil, nil); bytes.Equal(a[:nonceSize], b[:nonceSize]) {
		t.Error("two writers of one object use the same nonce")
	}
}

func TestAWorkerForgetsARingThatNothingHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cache := using(NewKey(0)), &Cache{}
		w := c.Issue("a")
		release := cache.Hold(must(c.Ring("a", w)))
		cache.Hold(must(c.Ring("a", c.Issue("a")))) // A false one.
		time.Sleep(10 * Linger)
		if release(); !w.Admits(must(cache.Ring("a", w))) {
			t.Error("it has another ring")
		}
		time.Sleep(Linger + 1)
		if _, err := cache.Ring("a", w); !errors.Is(err, ErrNoKey) {
			t.Errorf("it gives %v", err)
		}
	})
}

func BenchmarkEncrypt(b *testing.B) {
	c, dst := secret{}.cipher(), new(format.FrameBuffer)
	b.SetBytes(format.FrameBytes)
	for b.Loop() {
		c.Encrypt(dst[:0], format.ZeroFrame[:])
	}
}

func BenchmarkDerive(b *testing.B) {
	for b.Loop() {
		rootOf(secret{}, "data/a/1-w-").leaf(12345).cipher()
	}
}
