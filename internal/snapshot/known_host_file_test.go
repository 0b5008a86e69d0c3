//go:build known

package snapshot

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func TestKnownAHostFileTakesTheRoomOfTheFollowersCut(t *testing.T) {
	const pages = 16 * mib / page.Size
	p := newPair(t)
	p.store.SetSize(32 * mib)
	p.write("m", 0, pages, 1)
	for i := range uint64(pages) {
		p.now["m"][i*page.Size] = 1<<24 + 2*i + 1 // It does not compress.
	}
	p.deliver(p.spoolCut())

	library, path := make([]byte, 24*mib), t.TempDir()+"/library"
	_, _ = rand.NewChaCha8([32]byte{}).Read(library)
	must(t, os.WriteFile(path, library, 0o600))
	must(t, p.all.Packs.PutHostFile(bg, fmt.Sprintf("%x", sha256.Sum256(library)), func() (packstore.Content, error) { return os.Open(path) }))
	if _, err := p.storeCut(p.claim()); err != nil {
		t.Errorf("the cut from before that file gets: %v", err)
	}
}
