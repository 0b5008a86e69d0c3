package volume

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/devnum"
)

const smallSize = 256 << 20

func TestNewVolumeIsSmallAndThenSilent(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{MinSize, 100_000_000, 16 << 30, MaxSize} {
		v, im := newVolume(t, size)
		first := im.commit(t, v).Written.Len()
		t.Logf("size %d: first cut of %d KiB", size, first>>10)
		if first > 256<<10+uint64(size)>>18 {
			t.Errorf("size %d: the first cut has %d bytes", size, first)
		}
		shell(t, v.Path(), "ls -l")
		if c := im.commit(t, v); c.Written != nil || c.Discarded != nil {
			t.Errorf("size %d: an idle volume changed: %v, %v", size, c.Written, c.Discarded)
		}
		if size < MaxSize {
			im.fsck(t)
		}
	}
}

const listing = `find . -printf '%p %i %m %n %U %s %T@ %l\n' | sort; find . -type f | sort | xargs -r cksum`

func TestEveryCutIsSoundAndMatches(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	churn := func(n int) {
		shell(t, v.Path(), fmt.Sprintf(`n=%d; mkdir d$n; cd d$n
			for i in $(seq 150); do echo $n $i >f$i; done
			head -c 3000000 /dev/urandom >big; ln big link; ln -s big sym; chown 7 f1; fallocate -l 1M spare
			fallocate -p -o 40960 -l 409600 big; cd ..
			dd if=/dev/urandom of=shared bs=4k seek=$((n*7)) count=60 conv=notrunc 2>/dev/null
			rm -rf d$((n-3))`, n))
	}
	for round := range 8 {
		churn(2 * round)
		want := shell(t, v.Path(), listing)
		cut, change := takeCut(t, v)
		churn(2*round + 1) // overwrites and frees blocks of the open cut
		release, err := v.Prepare(t.Context())
		check(t, err)
		release()
		if round%3 == 1 { // the upload failed
			check(t, cut.Close(false))
			continue
		}
		im.apply(t, change)
		check(t, cut.Close(true))
		if _, err := change.Data.ReadAt(make([]byte, 4096), int64(change.Written[0].Start)); err == nil {
			t.Fatal("a closed cut can be read")
		}
		im.fsck(t)
		restored := openVolume(t, im.config(t))
		if got := shell(t, restored.Path(), listing); got != want {
			t.Fatalf("round %d: got\n%s\nwant\n%s", round, got, want)
		}
		if round == 3 { // carry on from a restore
			eventually(t, "the volume is local", func() bool { return !restored.Fetching() })
			v = restored
		}
	}
}

func TestMappedWritesAreInTheCut(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "file", 1<<20)
	f, err := os.OpenFile(filepath.Join(v.Path(), "file"), os.O_RDWR, 0)
	check(t, err)
	defer f.Close()
	m, err := unix.Mmap(int(f.Fd()), 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(m)) }()
	for i := range 3 {
		m[500_000+i]++
		want[500_000+i]++
		if n := im.commit(t, v).Written.Len(); i > 0 && n > 4*4096 {
			t.Errorf("one byte dirtied %d", n)
		}
	}
	expectFile(t, openVolume(t, im.config(t)), "file", want)
}

func TestPrepareEndsUnderAWriterThatNeverRests(t *testing.T) {
	t.Parallel()
	v, _ := newVolume(t, smallSize)
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for p, n := make([]byte, 1<<20), 0; ctx.Err() == nil; n++ {
			_ = os.WriteFile(fmt.Sprint(v.Path(), "/", n%100), p, 0o644)
		}
	})
	strict := func() string {
		return shell(t, "/", fmt.Sprintf("cat /sys/block/loop%d/bdi/strict_limit", v.state.Loop))
	}
	_, err := v.squeeze(ctx, 100<<20)
	check(t, err)
	if strict() != "1\n" {
		t.Error("the writer is not slowed")
	}
	check(t, v.limitDirty(0))
	release, err := v.Prepare(ctx)
	check(t, err)
	if release(); strict() != "0\n" {
		t.Error("the writer is still slowed")
	}
}

func TestFreedBlocksAreNotSaved(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "saved", 20<<20)
	im.commit(t, v)
	writeRandom(t, v, "never saved", 20<<20)
	shell(t, v.Path(), "sync -f .; rm ./*")
	if n := im.commit(t, v).Written.Len(); n > 1<<20 {
		t.Errorf("the cut has %d bytes", n)
	}
	var st unix.Stat_t
	check(t, unix.Stat(filepath.Join(v.dir, blocksFile), &st))
	if im.Blocks.Len() > 1<<20 || st.Blocks*512 > 4<<20 {
		t.Errorf("%d bytes are in the store and %d on the host", im.Blocks.Len(), st.Blocks*512)
	}
}

// Not parallel: a child that another test has just forked would keep a file open, and so its inode alive.
func TestDeletedInodesComeBackAndDoNotLeak(t *testing.T) {
	v, im := newVolume(t, smallSize)
	want := map[uint64][]byte{}
	var inodes []uint64
	hold := func(name string) uint64 {
		path := filepath.Join(v.Path(), name)
		f, err := os.Open(path)
		check(t, err)
		t.Cleanup(func() { f.Close() })
		var st unix.Stat_t
		check(t, unix.Stat(path, &st), os.Remove(path))
		inodes = append(inodes, st.Ino)
		return st.Ino
	}
	for i := range 1500 { // more than lost+found holds at first
		p := writeRandom(t, v, "file", 1+i)
		want[hold("file")] = p
	}
	linked := writeRandom(t, v, "file", 10)
	shell(t, v.Path(), "ln file other; mkdir dir")
	want[hold("file")] = linked
	hold("dir")
	im.commit(t, v)

	c := im.config(t)
	c.Revive = append(inodes, inodes[0])
	restored := openVolume(t, c)
	revival, err := BeginRevival(restored.Path())
	check(t, err)
	for ino, p := range want {
		name := filepath.Join("..", foundDir, strconv.FormatUint(ino, 10))
		expectFile(t, restored, name, p)
		var st unix.Stat_t
		check(t, unix.Stat(revival.Path(ino), &st))
		if st.Ino != ino {
			t.Fatalf("inode %d came back as %d", ino, st.Ino)
		}
	}
	check(t, revival.DropNames(), revival.End())
	expectFile(t, restored, "other", linked)
	im.commit(t, restored)
	im.fsck(t)

	for _, bad := range []uint64{0, 2, inodes[0], 1 << 40} {
		c := im.config(t)
		c.Revive = []uint64{bad}
		if _, err := Open(t.Context(), c); err == nil || !strings.Contains(err.Error(), "revive inode") {
			t.Fatalf("reviving inode %d: %v", bad, err)
		}
		expectNothingLeft(t, c.Dir, state{Loop: preferredLoop(c.ID)})
	}
}

func TestDeviceNumberSurvivesAMove(t *testing.T) {
	t.Parallel()
	im := newImage(t, smallSize)
	device := func(v *Volume) string { return shell(t, v.Path(), "stat -c %d .") }
	id := rand.Text()
	v, err := Open(t.Context(), Config{ID: id, Dir: t.TempDir(), Size: smallSize})
	check(t, err)
	want := device(v)
	im.commit(t, v)
	check(t, v.Close())
	move := func() string {
		c := im.config(t)
		c.ID = id
		return device(openVolume(t, c))
	}
	if got := move(); got != want {
		t.Errorf("device %s became %s", want, got)
	}
	if move() == want {
		t.Error("two volumes share a device")
	}
}

func TestKilledServerIsFinal(t *testing.T) {
	t.Parallel()
	v, _ := newVolume(t, smallSize)
	writeRandom(t, v, "a", 1<<20)
	cut, change := takeCut(t, v)
	if _, err := v.Cut(); err == nil {
		t.Error("two cuts are open")
	}
	check(t, unix.Kill(v.state.Pid, unix.SIGKILL))
	<-v.Failed()
	if _, err := change.Data.ReadAt(make([]byte, 4096), int64(change.Written[0].Start)); err == nil {
		t.Error("the cut can be read")
	}
	_ = cut.Close(false)
	for range 2 {
		if _, err := v.Cut(); err == nil {
			t.Error("a cut succeeded")
		}
	}
	if _, err := Attach(v.dir, Source{}); !errors.Is(err, ErrGone) {
		t.Errorf("attach: %v", err)
	}
}

func TestCutGivesUpOnAStoppedServer(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	im.commit(t, v)
	var want []byte
	for _, dirty := range []bool{true, false} { // stuck in the flush, then in the mark
		if want = writeRandom(t, v, "a", 1<<20); !dirty {
			check(t, v.flush(t.Context()))
		}
		stopServer(t, v)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := v.CutContext(ctx)
		cancel()
		check(t, unix.Kill(v.state.Pid, unix.SIGCONT))
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("cut: %v", err)
		}
		im.commit(t, v)
	}
	expectFile(t, openVolume(t, im.config(t)), "a", want)
	check(t, unix.Kill(v.state.Pid, unix.SIGSTOP)) // Close must not wait for it
}

func TestFullHostDiskFailsTheVolume(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, "size=8m") }))
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: smallSize})
	writeRandom(t, v, "a", 16<<20)
	if _, err := v.Cut(); err == nil {
		t.Fatal("the cut succeeded")
	}
	if err := v.Err(); err == nil || !strings.Contains(err.Error(), "disk is full") && !strings.Contains(err.Error(), "no space") {
		t.Errorf("the volume's error is %v", err)
	}
}

func TestFullVolumeIsSavedAndRestored(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, MinSize)
	check(t, os.Chmod(v.Path(), 0o777))
	f, err := os.Create(filepath.Join(v.Path(), "deleted"))
	check(t, err)
	defer f.Close()
	var st unix.Stat_t
	check(t, unix.Stat(f.Name(), &st), os.Remove(f.Name()))
	out := shell(t, v.Path(), `setpriv --reuid=1 --regid=1 --clear-groups sh -c 'seq 9000 | xargs touch 2>/dev/null; cat /dev/zero >1' || true`)
	if !strings.Contains(out, "No space") {
		t.Fatal(out)
	}
	im.commit(t, v)
	c := im.config(t)
	c.Revive = []uint64{st.Ino}
	v = openVolume(t, c)
	expectFile(t, v, fmt.Sprint("../", foundDir, "/", st.Ino), nil)
	im.commit(t, v)
	im.fsck(t)
}

// lazyVolume restores a volume, and reads a file of it while the base is unreachable.
func lazyVolume(t *testing.T) (v *Volume, im *image, want []byte, read chan []byte) {
	v, im = newVolume(t, smallSize)
	want = writeRandom(t, v, "a", 40<<20)
	im.commit(t, v)
	c := im.config(t)
	c.LoadAfter = time.Hour
	v = openVolume(t, c)
	im.setDown(t, true)
	read = make(chan []byte, 1)
	go func() {
		p, _ := os.ReadFile(filepath.Join(v.Path(), "a"))
		read <- p
	}()
	eventually(t, "a fetch fails", func() bool {
		log, _ := os.ReadFile(filepath.Join(v.dir, logFile))
		return strings.Contains(string(log), "attempt=2")
	})
	if len(read) > 0 || !v.Fetching() {
		t.Fatal("the read does not wait")
	}
	return v, im, want, read
}

func TestLoadEndsTheNeedForTheBase(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "a", 20<<20)
	im.commit(t, v)
	c := im.config(t)
	c.LoadAfter = time.Hour
	v = openVolume(t, c)
	if err := v.Load(t.Context()); err != nil || v.Fetching() {
		t.Fatalf("after Load: %v, fetching %v", err, v.Fetching())
	}
	im.setDown(t, true)
	if got, err := os.ReadFile(filepath.Join(v.Path(), "a")); err != nil || !slices.Equal(got, want) {
		t.Fatalf("the file is wrong without the base: %v", err)
	}
}

func TestReadsWaitThroughAnOutage(t *testing.T) {
	t.Parallel()
	v, im, want, read := lazyVolume(t)
	im.setDown(t, false)
	if string(<-read) != string(want) {
		t.Error("read other content")
	}
	if n := im.commit(t, v).Written.Len(); n > 64<<10 {
		t.Errorf("the first cut after a restore has %d bytes", n)
	}
}

func TestCloseEndsReadsThatWait(t *testing.T) {
	t.Parallel()
	v, _, want, read := lazyVolume(t)
	check(t, v.Close())
	if got := <-read; len(got) == len(want) || !strings.HasPrefix(string(want), string(got)) {
		t.Error("the read saw wrong bytes")
	}
}

func TestOpenWaitsForItsBase(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "a", 8<<20)
	im.commit(t, v)
	im.setDown(t, true)

	c := im.config(t)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := Open(ctx, c); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("open: %v", err)
	}
	expectNothingLeft(t, c.Dir, state{})

	time.AfterFunc(300*time.Millisecond, func() { _ = os.Remove(im.Path + ".down") })
	v = openVolume(t, c)
	eventually(t, "the volume is local", func() bool { return !v.Fetching() })
	im.setDown(t, true)
	expectFile(t, v, "a", want)
}

func TestBadInput(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{-1, 0, MinSize - 1, MaxSize + 1} {
		if _, err := Open(t.Context(), Config{Dir: t.TempDir(), Size: size}); err == nil {
			t.Errorf("size %d was accepted", size)
		}
	}
	for _, dir := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		if _, err := Attach(dir, Source{}); !errors.Is(err, ErrGone) {
			t.Errorf("attach: %v", err)
		}
		check(t, Destroy(dir))
	}
}

// Whatever mix of idle, small, large and abandoned cuts comes, the committed ones add up to the files.
func TestCutsAddUpWhateverIsLeftUnsaid(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	r, want := mathrand.New(mathrand.NewPCG(1, 1)), map[string][]byte{}
	for step := range 120 {
		name, idle := fmt.Sprint(r.IntN(6)), r.IntN(3) == 0
		if !idle {
			want[name] = writeRandom(t, v, name, []int{1, 5000, 100 << 10, 9 << 20}[r.IntN(4)])
		}
		if r.IntN(4) == 0 {
			cut, _ := takeCut(t, v)
			check(t, cut.Close(false))
			continue
		}
		im.commit(t, v)
		if step%10 != 0 {
			continue
		}
		restored := openVolume(t, im.config(t))
		for name, content := range want {
			expectFile(t, restored, name, content)
		}
		check(t, restored.Close())
	}
}

func TestAnIdleVolumeIsCutWithoutItsServer(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "a", 100)
	im.commit(t, v)
	check(t, unix.Kill(v.state.Pid, unix.SIGSTOP))
	if change := im.commit(t, v); len(change.Written)+len(change.Discarded) > 0 {
		t.Errorf("the cut has %v and %v", change.Written, change.Discarded)
	}
}

// A recorder notes the order in which blocks are asked for.
type recorder struct {
	*image
	mu    sync.Mutex
	asked []page.Ranges
}

func (r *recorder) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	r.mu.Lock()
	r.asked = append(r.asked, want)
	r.mu.Unlock()
	return r.image.Load(ctx, want, put)
}

func TestWhatWasLastUsedIsLoadedFirst(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "old", 20<<20)
	check(t, v.flush(t.Context()))
	writeRandom(t, v, "new", 2<<20)
	cut, change := takeCut(t, v)
	im.apply(t, change)
	c, base := im.config(t), &recorder{image: im}
	c.Base, c.History = func(context.Context) (page.Space, error) { return base, nil }, make([]byte, historySize)
	_, err := cut.History().Data.ReadAt(c.History, 0)
	check(t, err, openVolume(t, c).Load(t.Context()))

	// The new file's blocks are the last that the volume has.
	last, before := im.Blocks[len(im.Blocks)-1].End-page.Size, uint64(0)
	for _, want := range base.asked {
		if want.Contains(last) {
			break
		}
		before += want.Len()
	}
	if before > 8<<20 {
		t.Errorf("%d MiB were loaded before the newest file", before>>20)
	}
}

func TestAnotherWorkerSuppliesTheBase(t *testing.T) {
	t.Parallel()
	v, im, want, read := lazyVolume(t)
	v.cancel(ErrClosed) // as its worker's end does
	check(t, v.root.Close())
	next, err := Attach(v.dir, Source{Base: im.config(t).Base})
	check(t, err)
	defer next.Close()
	if im.setDown(t, false); string(<-read) != string(want) {
		t.Error("read other content")
	}
}
