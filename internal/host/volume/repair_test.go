package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// holdDeleted makes a file of many extents, deletes it, and keeps it open.
func holdDeleted(t *testing.T, v *Volume, extents int64) (*os.File, uint64) {
	f, err := os.Create(filepath.Join(v.Path(), "deleted"))
	check(t, err)
	t.Cleanup(func() { f.Close() })
	for i := range extents {
		check(t, unix.Fallocate(int(f.Fd()), 0, 2*i*page.Size, page.Size))
	}
	var st unix.Stat_t
	check(t, unix.Stat(f.Name(), &st), os.Remove(f.Name()))
	return f, st.Ino
}

// restoreSound restores the image, and checks the files and the file system that it gets.
func restoreSound(t *testing.T, im *image, c Config, want string) {
	t.Helper()
	v := openVolume(t, c)
	if got := shell(t, v.Path(), listing); got != want {
		t.Fatalf("got\n%s\nwant\n%s", got, want)
	}
	check(t, v.Load(t.Context()))
	im.commit(t, v)
	im.fsck(t)
}

func TestACutHasWhatChangesBetweenItsFlushAndItsMark(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	f, _ := holdDeleted(t, v, 100)
	v.asking <- struct{}{} // holds up the mark
	before, _ := v.written()
	var cut *Cut
	var cutErr error
	var cutting sync.WaitGroup
	cutting.Go(func() { cut, cutErr = v.Cut() })
	eventually(t, "the flush is over", func() bool { now, _ := v.written(); return now > before && len(v.syncing) == 0 })

	// The kernel frees the file, and writeback takes the descriptors without the bitmaps.
	dev, err := os.Open(loopPath(v.state.Loop))
	free := func() uint64 {
		var fs unix.Statfs_t
		check(t, unix.Statfs(v.Path(), &fs))
		return fs.Ffree
	}
	held := free()
	check(t, err, f.Close())
	eventually(t, "the file is freed", func() bool { return free() > held }) // Another test's child has a copy until it executes.
	const written = unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	check(t, unix.SyncFileRange(int(dev.Fd()), page.Size, page.Size, written), dev.Close())
	<-v.asking
	cutting.Wait()
	check(t, cutErr)
	change, err := cut.Change()
	check(t, err)
	im.apply(t, change)
	im.fsck(t)
}

func TestInodesThatNobodyRevivesAreFreed(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	writeRandom(t, v, "kept", 1<<20)
	first, listed := holdDeleted(t, v, 10)
	im.commit(t, v)

	// A new worker knows of the first, and a cut that is given up hides nothing.
	v.cancel(ErrClosed)
	check(t, v.root.Close())
	v, err := Attach(v.dir, Source{})
	check(t, err)
	t.Cleanup(func() { check(t, v.Close()) })
	holdDeleted(t, v, 100)
	cut, _ := takeCut(t, v)
	check(t, cut.Close(false))
	im.commit(t, v)
	if !slices.Equal(im.Unlinked, encodeCount(2)) {
		t.Errorf("the count begins with %v", im.Unlinked[:min(8, len(im.Unlinked))])
	}
	c := im.config(t)
	c.Revive = []uint64{listed}
	defer first.Close()
	restoreSound(t, im, c, shell(t, v.Path(), listing))
}

func TestADamagedBaseIsRepaired(t *testing.T) {
	t.Parallel()
	for name, doubt := range map[string]func(*Config){
		"no count": func(c *Config) { c.Unlinked = nil },
		"browsed":  func(c *Config) { c.Unlinked, c.Check = nil, IfUnknown },
		"told to":  func(c *Config) { c.Check = Always },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, im := newVolume(t, smallSize)
			shell(t, v.Path(), "mkdir d; seq 500 | (cd d; xargs touch); head -c 3M /dev/urandom >big; ln big link; mkfifo fifo")
			shell(t, v.Path(), "touch -d 2350-01-01 late; touch -d 1950-01-01 early; touch beyond; fallocate -n -l 1M beyond; ln -s $(seq -s/ 90) far")
			im.commit(t, v)
			check(t, e2fsprogs(t.Context(), "set_bg 0 free_blocks_count 7\nset_bg 0 checksum calc\nsetb 30000 50\n", "debugfs", "-w", "-f", "-", im.Path))
			if im.Blocks = (page.Ranges{{End: smallSize}}); fsck(t.Context(), im.Path) == nil {
				t.Fatal("it is not damaged")
			}
			c := im.config(t)
			doubt(&c)
			restoreSound(t, im, c, shell(t, v.Path(), listing))
		})
	}
}

// An image's large directories have no index, which e2fsck likes to add.
func TestARepairKeepsThePlacesInDirectories(t *testing.T) {
	t.Parallel()
	made, err := MakeImage(t.Context(), t.TempDir(), func(root string) error {
		shell(t, root, "mkdir plain; seq -f name-%g 2000 | (cd plain; xargs touch)")
		return nil
	}, func(int64) error { return nil })
	check(t, err)
	defer made.Close()
	im := newImage(t, made.Size)
	im.apply(t, made.Blocks)
	c := im.config(t)
	c.Grow = true
	v := openVolume(t, c)
	shell(t, v.Path(), "mkdir indexed; seq -f name-%g 2000 | (cd indexed; xargs touch)")
	im.commit(t, v)
	c = im.config(t)
	c.Check = Always
	repaired := openVolume(t, c)
	for _, dir := range []string{"plain", "indexed"} {
		if !bytes.Equal(dirents(t, filepath.Join(v.Path(), dir)), dirents(t, filepath.Join(repaired.Path(), dir))) {
			t.Errorf("the entries of %s have moved", dir)
		}
	}
}

// scatteredDirectory makes "spool", an indexed directory with leaves that lie before its first block.
func scatteredDirectory(t *testing.T) (*Volume, *image) {
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), "mkdir work; cd work; seq 100 | xargs mkdir; mkdir spool; seq 1 2 100 | xargs rmdir; seq -f spool/job-%g 5000 | xargs touch; mv spool ..")
	im.commit(t, v)
	return v, im
}

func TestARepairKeepsTheIndexOfAScatteredDirectory(t *testing.T) {
	t.Parallel()
	v, im := scatteredDirectory(t)
	c := im.config(t)
	c.Check = Always
	if !bytes.Equal(dirents(t, filepath.Join(v.Path(), "spool")), dirents(t, filepath.Join(openVolume(t, c).Path(), "spool"))) {
		t.Error("its entries have other places")
	}
}

func TestARepairMendsAnIndexThatIsWrong(t *testing.T) {
	t.Parallel()
	v, im := scatteredDirectory(t)
	check(t, e2fsprogs(t.Context(), "set_super_value hash_seed 01234567-89ab-cdef-0123-456789abcdef\n", "debugfs", "-w", "-f", "-", im.Path))
	c := im.config(t)
	c.Check = Always
	const lookUp = "seq -f spool/job-%g 5000 | xargs stat -c '%n %i' | cksum"
	if shell(t, openVolume(t, c).Path(), lookUp) != shell(t, v.Path(), lookUp) {
		t.Error("some of its names are not found")
	}
}

// dirents returns a directory's entries, with the place of each.
func dirents(t *testing.T, dir string) []byte {
	f, err := os.Open(dir)
	check(t, err)
	defer f.Close()
	entries := make([]byte, 1<<20)
	for n := 0; ; { // A signal cuts a call short.
		more, err := unix.Getdents(int(f.Fd()), entries[n:])
		if check(t, err); more == 0 {
			return entries[:n]
		}
		n += more
	}
}

func TestARepairChangesNothingThatIsSound(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, 256<<20)
	shell(t, v.Path(), `
		mkdir many shrunk sticky; seq 3000 | (cd many; xargs mkdir); chmod 7777 sticky
		seq 3000 | (cd shrunk; xargs touch); seq 2990 | (cd shrunk; xargs rm)
		touch "$(printf 'n\377\n')" "many/$(printf '\303\251')" $(seq -s '' 120); mknod whiteout c 0 0; mkfifo fifo
		truncate -s $((16 * 1024 * 1024 * 1024 * 1024 - 4096)) largest; ln -s $(printf %04095d 0) longest; ln -s $(printf %059d 0) short
		echo x >beyond; fallocate -n -l 1M beyond; echo y >>beyond
		head -c 1M /dev/urandom >shifted; fallocate -p -o 8192 -l 8192 shifted; fallocate -i -l 4096 shifted; fallocate -z -n -o 1M -l 1M shifted
		touch blocks; PATH=$PATH:/sbin chattr -e blocks; echo z | dd of=blocks bs=1G seek=9 status=none; PATH=$PATH:/sbin chattr +AdSsu beyond
		touch -d 2350-01-01 late; touch -d 1901-12-14 early; touch -d 2446-01-01 last; chown 4000000000:4000000000 last`)
	for i, name := range []string{"beyond", "many", "fifo", "short"} {
		path := filepath.Join(v.Path(), name)
		check(t, unix.Lsetxattr(path, "trusted.empty", nil, 0), unix.Lsetxattr(path, "trusted.large", make([]byte, 1000*(i%2)+10), 0))
	}
	shell(t, v.Path(), "touch deep; for i in $(seq 9); do fallocate -o ${i}M -l 4096 deep; done; truncate -s 2M deep") // Its tree could be flatter.
	im.commit(t, v)
	digest := func() string { return shell(t, "/", "tail -c +8193 "+im.Path+" | cksum") } // The first two blocks have only summaries.
	before := digest()
	dev, err := os.OpenFile(im.Path, os.O_RDWR, 0)
	check(t, err)
	check(t, repair(t.Context(), dev), dev.Close())
	if digest() != before {
		t.Error("blocks have changed")
	}
	im.fsck(t)
}

func TestASoundBaseIsNotReadWhole(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	shell(t, v.Path(), "seq 20000 | xargs touch")
	_, listed := holdDeleted(t, v, 1)
	im.commit(t, v)
	c := im.config(t)
	c.Revive = []uint64{listed}
	var sectors int64
	_, err := fmt.Sscan(shell(t, "/", fmt.Sprintf("awk '{print $3}' /sys/block/loop%d/stat", openVolume(t, c).state.Loop)), &sectors)
	if check(t, err); sectors*512 >= 20000*inodeSize {
		t.Errorf("its mount read %d KiB", sectors/2)
	}
}

// A restore is given up when it seems to stand still, and the next would begin from nothing.
func TestTheFetchesOfARepairAreReported(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	im.commit(t, v)
	var fetches atomic.Int64
	c := im.config(t)
	c.Check, c.Fetched = Always, func() { fetches.Add(1) }
	if openVolume(t, c); fetches.Load() == 0 {
		t.Error("none was")
	}
}

func TestAFullVolumeIsRepaired(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, MinSize)
	holdDeleted(t, v, 1)
	shell(t, v.Path(), "mkdir d; seq 20000 | (cd d; xargs touch) 2>/dev/null || :; cat /dev/zero >d/1 2>/dev/null || :")
	im.commit(t, v)
	restoreSound(t, im, im.config(t), shell(t, v.Path(), listing))
}

var errLost = errors.New("object not found")

func TestAnImageIsServedAfterTheVolumesOwnBlocksAreCollected(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "a", 8<<20)
	im.commit(t, v)
	c := im.config(t)
	c.Base = func(context.Context) (page.Space, error) { return NewOnImage(newImage(t, smallSize), im), nil }
	v = openVolume(t, c)
	check(t, v.Load(t.Context()))
	v.cancel(ErrClosed) // as its worker's end does
	check(t, v.root.Close())
	next, err := Attach(v.dir, Source{
		Base:  func(context.Context) (page.Space, error) { return nil, errLost },
		Image: func(context.Context) (page.Space, error) { return im, nil },
		Lost:  func(err error) bool { return errors.Is(err, errLost) },
	})
	check(t, err)
	defer next.Close()
	expectFile(t, next, "a", want)
}

func TestAReadOfBlocksThatAreLostFailsTheVolume(t *testing.T) {
	t.Parallel()
	v, _, _, read := lazyVolume(t)
	v.cancel(ErrClosed)
	check(t, v.root.Close())
	next, err := Attach(v.dir, Source{
		Base: func(context.Context) (page.Space, error) { return nil, errLost },
		Lost: func(err error) bool { return errors.Is(err, errLost) },
	})
	check(t, err)
	defer next.Close()
	eventually(t, "the volume fails", func() bool { return errors.Is(next.Err(), errLost) })
	<-read
}

// A spoiledImage has lost some blocks, and holds up others.
type spoiledImage struct {
	*image
	lost, slow page.Ranges
	released   chan struct{}
	failures   chan time.Time
}

func (s *spoiledImage) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	if len(want.Intersect(s.lost)) > 0 {
		select {
		case s.failures <- time.Now():
		default:
		}
		return errLost
	} else if len(want.Intersect(s.slow)) > 0 {
		<-s.released
	}
	return s.image.Load(ctx, want, put)
}

// While a start waits, its actor can be neither started elsewhere nor rolled back to a generation that is whole.
func TestAVolumeWhoseFirstBlocksAreLostFailsToOpen(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	im.commit(t, v)
	for name, base := range map[string]Opener{
		"its blocks": func(context.Context) (page.Space, error) { return &spoiledImage{image: im, lost: im.Present()}, nil },
		"its index":  func(context.Context) (page.Space, error) { return nil, errLost },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 12*lostAfter)
			defer cancel()
			c := im.config(t)
			c.Base, c.Lost = base, func(err error) bool { return errors.Is(err, errLost) }
			if _, err := Open(ctx, c); !errors.Is(err, errLost) || ctx.Err() != nil {
				t.Errorf("it gives %v", err)
			}
		})
	}
}

// A restore would lose the actor's latest work, and meet the same blocks again.
func TestLostBlocksThatNobodyReadsFailNoVolume(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	middleOf := func(name string) page.Ranges {
		var block uint64
		_, err := fmt.Sscan(shell(t, "/", fmt.Sprintf("PATH=$PATH:/sbin debugfs -R 'bmap %s/%s 1024' %s 2>/dev/null", rootDir, name, im.Path)), &block)
		check(t, err)
		return page.Ranges{{Start: block * page.Size, End: (block + 1) * page.Size}}
	}
	writeRandom(t, v, "lost", 8<<20)
	content := writeRandom(t, v, "slow", 8<<20)
	im.commit(t, v)
	base := &spoiledImage{im, middleOf("lost"), middleOf("slow"), make(chan struct{}), make(chan time.Time)}
	c := im.config(t)
	c.LoadAfter, c.Base = time.Hour, func(context.Context) (page.Space, error) { return base, nil }
	c.Lost = func(err error) bool { return errors.Is(err, errLost) }
	v = openVolume(t, c)
	f, err := os.Open(filepath.Join(v.Path(), "slow"))
	check(t, err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM), v.Hurry(t.Context()))
	defer f.Close()
	got, done := make([]byte, page.Size), make(chan error)
	go func() { _, err := f.ReadAt(got, 1024*page.Size); done <- err }()
	for first, last := <-base.failures, (time.Time{}); last.Sub(first) < lostAfter+time.Second && v.Err() == nil; {
		select {
		case last = <-base.failures:
		case <-v.Failed():
		}
	}
	close(base.released)
	if check(t, <-done, v.Err()); !bytes.Equal(got, content[1024*page.Size:][:page.Size]) {
		t.Error("the read has other bytes")
	}
}

// A cut can find the kernel between marking an inode free and clearing its bit.
func TestAFreedInodeWhoseBitIsStillSetHarmsNothing(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	ino := strings.TrimSpace(shell(t, v.Path(), "echo a >gone; stat -c %i gone; sync gone; rm gone"))
	im.commit(t, v)
	check(t, e2fsprogs(t.Context(), "seti <"+ino+">\n", "debugfs", "-w", "-f", "-", im.Path))
	if im.Blocks = (page.Ranges{{End: smallSize}}); fsck(t.Context(), im.Path) == nil {
		t.Fatal("no inode has leaked")
	}
	v = openVolume(t, im.config(t))
	if got := shell(t, v.Path(), "for i in $(seq 300); do echo $i >$i; done; rm $(seq 2 300); cat *"); strings.TrimSpace(got) != "1" {
		t.Errorf("its files hold %q", got)
	}
	im.commit(t, v)
}
