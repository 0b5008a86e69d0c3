package shmem

import (
	"bytes"
	"maps"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/stage"
)

// Whole trees are tested in package memory.
func TestMirrorFollowsAnObject(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		st, err := stage.Open(dir, stage.NewBudget(1<<30))
		check(err)
		defer st.Close()
		fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
		check(err)
		defer unix.Close(fd)
		m := newMirror("object")

		// Each page is absent, or filled with one byte.
		object, saved, size := map[uint64]byte{}, map[uint64]byte{}, uint64(0)
		remove := func(from map[uint64]byte, pages page.Ranges) {
			maps.DeleteFunc(from, func(off uint64, _ byte) bool { return pages.Contains(off) })
		}
		span := rapid.Custom(func(t *rapid.T) page.Range {
			start := page.Size * rapid.Uint64Range(0, 600).Draw(t, "start")
			return page.Range{Start: start, End: start + page.Size*rapid.SampledFrom([]uint64{1, 7, 256, 600}).Draw(t, "pages")}
		})
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				r, b := span.Draw(t, "span"), rapid.ByteRange(0, 2).Draw(t, "byte")
				_, err := unix.Pwrite(fd, bytes.Repeat([]byte{b}, int(r.Len())), int64(r.Start))
				check(err)
				for off := r.Start; off < r.End; off += page.Size {
					object[off] = b
				}
				size = max(size, r.End)
			},
			"punch": func(t *rapid.T) {
				r := span.Draw(t, "span")
				check(unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(r.Start), int64(r.Len())))
				remove(object, page.Ranges{r})
			},
			"truncate": func(t *rapid.T) {
				size = span.Draw(t, "span").Start
				check(unix.Ftruncate(fd, int64(size)))
				remove(object, page.All().Subtract(page.Ranges{{End: size}}))
			},
			"cut": func(t *rapid.T) {
				check(m.update(st, fd, size, page.All()))
				change, p := st.Changes([]string{m.space})[0], make([]byte, page.Size)
				remove(saved, change.Discarded)
				for _, r := range change.Written {
					for off := r.Start; off < r.End; off += page.Size {
						_, err := change.Data.ReadAt(p, int64(off))
						check(err)
						if b, ok := saved[off]; ok && b == p[0] || bytes.Count(p, p[:1]) != len(p) {
							t.Fatalf("page %#x is torn, or staged though unchanged", off)
						}
						saved[off] = p[0]
					}
				}
				st.Committed()
				if !maps.Equal(saved, object) {
					t.Fatal("the saved pages differ from the object")
				}
			},
		})
	})
}
