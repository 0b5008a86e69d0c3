package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestAHostFileLeavesTheRoomOfTheFollowersCut(t *testing.T) {
	const pages = 16 * mib / page.Size
	p := newPair(t)
	p.store.SetSize(32 * mib)
	p.write("m", 0, pages, 1)
	for i := range uint64(pages) {
		p.now["m"][i*page.Size] = 1<<24 + 2*i + 1 // It does not compress.
	}
	p.deliver(p.spoolCut())

	put := func(content []byte) error {
		path := t.TempDir() + "/library"
		must(t, os.WriteFile(path, content, 0o600))
		return p.all.Packs.PutHostFileLeaving(bg, fmt.Sprintf("%x", sha256.Sum256(content)), p.RoomForBacklog(), func() (packstore.Content, error) { return os.Open(path) })
	}
	library := make([]byte, 24*mib)
	must(t, put(library)) // It fits once it is compressed.
	before := keys(t, p.store, "")
	_, _ = rand.NewChaCha8([32]byte{}).Read(library)
	if err := put(library); !errors.Is(err, blob.ErrFull) || len(keys(t, p.store, "")) != len(before) || p.HasRoomFor(bg, 24*mib) {
		t.Errorf("a file that would take that room gives %v, and leaves %q", err, keys(t, p.store, ""))
	}
	p.takeOver()
	headHolds(t, p.all, "a", p.now)
}
