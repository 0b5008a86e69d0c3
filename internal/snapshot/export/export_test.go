package export

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const library = "a host's library"

var (
	bg          = context.Background()
	signingKey  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	libraryHash = fmt.Sprintf("%x", sha256.Sum256([]byte(library)))
)

// hostFiles takes a state for the hash of its one host file.
func hostFiles(state []byte) (map[string]string, error) {
	return map[string]string{string(state): "/lib"}, nil
}

// sample returns the export of an actor whose memory has patched, zero and discarded pages, that memory, and a discarded page.
func sample(pages uint64) (file, memory, discarded []byte) {
	repo, memory := snapshot.NewRepo(blobtest.NewMemory()), make([]byte, pages*page.Size)
	must(rand.NewChaCha8([32]byte{}).Read(memory[:len(memory)-page.Size]))
	must(0, repo.Packs.PutHostFile(bg, libraryHash, func() (packstore.Content, error) {
		return spooled{io.NewSectionReader(strings.NewReader(library), 0, int64(len(library)))}, nil
	}))
	h := must(repo.Heads.Create(bg, "a", spec.Actor{Name: "acme/a", Args: []string{"x"}, URLSecret: "of its URLs"}.WithDefaults(), heads.Owner{Node: "n"}))
	w, _, err := repo.NewWriter(bg, h)
	must(0, err)
	for i := range uint64(3) {
		c := page.Change{Space: "m", Data: bytes.NewReader(memory), Written: page.Ranges{{Start: page.Size, End: 2 * page.Size}}, Discarded: page.Ranges{{End: page.Size}}}
		if memory[page.Size]++; i == 0 {
			c.Written = page.Ranges{{End: pages * page.Size}}
		}
		cut := snapshot.Cut{State: []byte(libraryHash), At: time.Now(), Changes: []page.Change{c}, Patchable: func(string) uint64 { return 1 << 30 }}
		h = must(w.Commit(bg, must(w.Upload(bg, cut)), snapshot.CommitOptions{}))
	}
	var out bytes.Buffer
	must(0, Write(bg, &out, signingKey, version.Current, repo, hostFiles, h, h.Latest()))
	discarded = slices.Clone(memory[:page.Size])
	clear(memory[:page.Size])
	return out.Bytes(), memory, discarded
}

func importInto(repo *snapshot.Repo, scratch string, file []byte) (h heads.Head, _ error) {
	r, err := NewReader(bytes.NewReader(file))
	if err == nil {
		err = r.ReadHeader()
	}
	if err != nil {
		return h, err
	}
	im := Import{Reader: r, Repo: repo, HostFiles: hostFiles, Scratch: scratch}
	return im.Store(bg, heads.Head{ID: "b", Spec: must(im.Spec(bg, "b"))})
}

func TestAFileHasExactlyWhatItsGenerationReads(t *testing.T) {
	file, memory, discarded := sample(1500)
	repo, got := snapshot.NewRepo(blobtest.NewMemory()), make([]byte, len(memory))
	h := must(importInto(repo, t.TempDir(), file))
	must(0, must(repo.Heads.Open(bg, h, h.Latest())).Space("m").Read(bg, got, 0))
	if !bytes.Equal(got, memory) || h.Generation != 3 || repo.Packs.FindHostFile(bg, libraryHash) != nil {
		t.Errorf("generation %d has other pages, or lacks its host file", h.Generation)
	}
	if bytes.Contains(file, discarded[100:132]) || bytes.Contains(file, []byte("of its URLs")) || bytes.Contains(file, []byte("acme")) {
		t.Error("the file has a discarded page, the secret of the URLs or the tenant")
	}
}

func TestEveryDamagedOrShortFileIsRefused(t *testing.T) {
	file, _, _ := sample(3)
	repo, scratch := snapshot.NewRepo(blobtest.NewMemory()), t.TempDir()
	for at := range file {
		if at > 100 && at < len(file)-200 && at%97 != 0 {
			continue
		}
		damaged := slices.Clone(file)
		damaged[at] ^= 0x10
		for _, bad := range [][]byte{damaged, file[:at]} {
			if _, err := importInto(repo, scratch, bad); !errors.Is(err, ErrInvalid) {
				t.Fatalf("at byte %d of %d: %v", at, len(bad), err)
			}
		}
	}
	if left := must(repo.Packs.KeysUnder(bg, format.HostFilesPrefix)); len(left) > 0 {
		t.Errorf("they have left %q", left)
	}
}

func TestAMadeUpFileIsRefusedAlthoughItIsSigned(t *testing.T) {
	type parts struct {
		header          Header
		state, hostFile string
		frame           []byte
		index           format.StoredLayer
	}
	for want, spoil := range map[string]func(*parts){
		"": func(p *parts) {
			p.index.Packs[0] = "data/stranger/1-w-1"
			p.header.Afresh, p.header.Footprint.Memory, p.header.Needs = true, 1<<20, []byte("{}")
		},
		"newer release":      func(p *parts) { p.header.Version++ },
		"out of range":       func(p *parts) { p.header.Spec.Memory = 1 << 60 },
		"makes no sense":     func(p *parts) { p.header.Spec.Image, p.header.Image.ID = "x", "../@stranger/image" },
		"no host file's":     func(p *parts) { p.state = "../heads/stranger" },
		"another hash":       func(p *parts) { p.hostFile = "something else" },
		"malformed":          func(p *parts) { p.frame[0] = 200 },
		"not hold its pages": func(p *parts) { p.frame[0] = 2 },
		"limits allow":       func(p *parts) { p.frame = make([]byte, 1<<20) },
		"that it lacks":      func(p *parts) { p.index.Frames[1] = 1 },
	} {
		p := parts{
			Header{Version: version.Current, Spec: spec.Actor{Name: "a", Args: []string{"x"}, Shared: true}.WithDefaults(), FirstName: "a", Generation: 1}, libraryHash, library,
			append([]byte{1, byte(format.Raw)}, make([]byte, page.Size)...),
			format.StoredLayer{Packs: []string{""}, Frames: []uint64{0, 0, page.Size, 1, 0}, Spaces: map[string][]uint64{"m": {0, 1, 2, 0}}},
		}
		spoil(&p)
		var file bytes.Buffer
		w, repo := writer{newChunkWriter(&file, signingKey)}, snapshot.NewRepo(blobtest.NewMemory())
		must(0, errors.Join(w.encoded(json.Marshal(p.header)), w.encoded(format.EncodeRecord([]byte(p.state))), w.item(p.frame), w.item(),
			w.encoded(format.EncodeRecord(p.index)), w.encoded(format.EncodeRecord([]byte(p.hostFile))), w.item(), w.chunks.Close()))
		switch h, err := importInto(repo, t.TempDir(), file.Bytes()); {
		case want != "":
			if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: it gives %v", want, err)
			}
		case h.Spec.Shared || format.OwnerOf(must(repo.Heads.Open(bg, must(h, err), h.Latest())).Index["m"][0].Frame.Key) != "b":
			t.Error("the actor is shared, or reads a stranger's pack")
		case h.Needs != nil || h.Footprint.Memory != 0:
			t.Error("a generation without processes has the needs of those before its restart")
		}
	}
}
