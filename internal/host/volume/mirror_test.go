package volume

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

func (im *image) mirror(t testing.TB) *Mirror {
	m, err := NewMirror(filepath.Join(t.TempDir(), "mirror"))
	check(t, err)
	t.Cleanup(m.Close)
	check(t, m.Fill(t.Context(), im))
	return m
}

func (im *image) openMirrored(t testing.TB, m *Mirror) *Volume {
	c := im.config(t)
	c.Mirror, c.LoadAfter = m, time.Hour
	return openVolume(t, c)
}

func TestAVolumeOnAMirrorNeedsNothingOfItsBase(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	kept := writeRandom(t, v, "kept", 3<<20)
	writeRandom(t, v, "changed", 2<<20)
	im.commit(t, v)
	m := im.mirror(t)
	changed := writeRandom(t, v, "changed", 1<<20)
	change := im.commit(t, v)
	m.Forget(change.Written.Union(change.Discarded))
	check(t, m.Fill(t.Context(), im))

	v = im.openMirrored(t, m)
	im.setDown(t, true)
	expectFile(t, v, "changed", changed)
	added := writeRandom(t, v, "added", 1<<20)
	check(t, v.Load(t.Context()))
	expectFile(t, v, "kept", kept)

	im.setDown(t, false)
	if m.Forget(im.Blocks); m.Fill(t.Context(), im) == nil {
		t.Error("the mirror still writes to the file that the volume has taken")
	}
	im.commit(t, v)
	v = openVolume(t, im.config(t))
	expectFile(t, v, "added", added)
	expectFile(t, v, "kept", kept)
}

func TestAVolumeDoesNotTrustItsMirror(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	read, unread := writeRandom(t, v, "read", 2<<20), writeRandom(t, v, "unread", 2<<20)
	im.commit(t, v)
	for name, spoil := range map[string]func(f *os.File){
		"cut short": func(f *os.File) { check(t, f.Truncate(5000)) },
		"altered": func(f *os.File) {
			for _, r := range im.Blocks {
				for off := r.Start; off < r.End; off += 7 * page.Size {
					_, err := f.WriteAt([]byte("damage"), int64(off+1100))
					check(t, err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := im.mirror(t)
			spoil(m.file.file)
			v := im.openMirrored(t, m)
			expectFile(t, v, "read", read)
			check(t, v.Load(t.Context()))
			expectFile(t, v, "unread", unread)
		})
	}
}

func TestABulkFillLeavesLittleDirty(t *testing.T) {
	m := newImage(t, smallSize).mirror(t)
	write, p := m.writeThrough(), make([]byte, 1<<20)
	for off := uint64(0); off < 4*fillBehind; off += uint64(len(p)) {
		check(t, write(p, off))
	}
	var stat unix.Cachestat_t
	if check(t, unix.Cachestat(uint(m.file.file.Fd()), &unix.CachestatRange{}, &stat, 0)); stat.Dirty*page.Size > fillBehind {
		t.Errorf("%d pages are dirty", stat.Dirty)
	}
}

func TestAVolumeGivesBackTheRoomOfMirroredBlocksThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "before", size)
	writeRandom(t, v, "after", size)
	im.commit(t, v)
	m := im.mirror(t)
	remove := func(name string) {
		shell(t, v.Path(), "rm "+name)
		check(t, v.flush(t.Context()), v.Trim(t.Context()))
	}
	remove("before")
	change := im.commit(t, v)
	m.Forget(change.Written.Union(change.Discarded))
	v = im.openMirrored(t, m)
	remove("after")
	check(t, v.Load(t.Context()))
	im.commit(t, v)
	usage, err := v.Usage()
	if check(t, err); usage.Held > int64(im.Blocks.Len())+size/2 {
		t.Errorf("it takes %d bytes of the disk for %d", usage.Held, im.Blocks.Len())
	}
}

func TestPrewarmCachesTheFilesThatWereJustModified(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "old", size)
	writeRandom(t, v, "new", size)
	shell(t, v.Path(), "touch -d 2020-01-01 old")
	im.commit(t, v)
	v = im.openMirrored(t, im.mirror(t))
	cached := func(name string) uint64 {
		f, err := os.Open(filepath.Join(v.Path(), name))
		check(t, err)
		defer f.Close()
		var stat unix.Cachestat_t
		check(t, unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0))
		return stat.Cache * page.Size
	}
	eventually(t, "the new file is cached", func() bool { // The kernel may skip some of the advice.
		check(t, v.Prewarm(t.Context(), im.Blocks, time.Now().Add(-time.Hour), 1<<30))
		return cached("new") == size
	})
	if n := cached("old"); n != 0 {
		t.Errorf("%d bytes of the old file are cached", n)
	}
}

func TestPrewarmReachesTheEndOfALargeFile(t *testing.T) {
	t.Parallel()
	const size, end = 2*partsSpan + adviceStep/2, 3 * adviceStep
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), fmt.Sprintf("truncate -s %d large; head -c %d /dev/urandom >>large", size-end, end))
	im.commit(t, v)
	v = im.openMirrored(t, im.mirror(t))
	f, err := os.Open(filepath.Join(v.Path(), "large"))
	check(t, err)
	defer f.Close()
	eventually(t, "its end is cached", func() bool { // The kernel may skip some of the advice.
		var stat unix.Cachestat_t
		check(t, v.Prewarm(t.Context(), im.Blocks, time.Time{}, 1<<30), unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: size - end}, &stat, 0))
		return stat.Cache*page.Size == end
	})
}

// BenchmarkPrewarm times the restore of a volume from a mirror, until its files are in the page cache.
// It also reports how long a reader's small reads take meanwhile.
func BenchmarkPrewarm(b *testing.B) {
	const total, chunk = 1 << 30, 16 << 10
	for _, files := range []int64{1024, 2} {
		b.Run(fmt.Sprint(files, "-files"), func(b *testing.B) {
			v, im := newVolume(b, benchSize)
			shell(b, v.Path(), fmt.Sprintf("for i in $(seq 0 %d); do head -c %d /dev/zero >$i; done", files-1, total/files))
			im.commit(b, v)
			check(b, v.Close())
			b.SetBytes(total)
			var reads []time.Duration
			for b.Loop() {
				b.StopTimer()
				m := im.mirror(b)
				b.StartTimer()
				v := im.openMirrored(b, m)
				warmed := make(chan error, 1)
				go func() { warmed <- v.Prewarm(b.Context(), im.Blocks, time.Time{}, benchSize) }()
				for busy := 1; len(warmed) == 0 || busy > 0; busy, _ = v.inFlight() {
					began := time.Now()
					f, err := os.Open(fmt.Sprint(v.Path(), "/", rand.Int64N(files)))
					check(b, err)
					_, err = f.ReadAt(make([]byte, chunk), rand.Int64N(total/files/chunk)*chunk)
					check(b, err, f.Close())
					reads = append(reads, time.Since(began))
					time.Sleep(time.Millisecond)
				}
				b.StopTimer()
				check(b, <-warmed, v.Close())
				b.StartTimer()
			}
			b.ReportMetric(quantile(reads, 0.9), "p90-read-ms")
		})
	}
}
