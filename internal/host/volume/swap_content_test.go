package volume

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Each round is on a restored volume, which reads the boot loader's inode as the last swap left it.
func TestSwappedContentIsSavedInASoundFileSystem(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	open := func(name string) *os.File {
		f, err := os.OpenFile(filepath.Join(v.Path(), name), os.O_RDWR|os.O_CREATE, 0o644)
		check(t, err)
		return f
	}
	content := writeRandom(t, v, "0", 4<<20)
	first := open("0")
	for at := 8192; at < len(content); at += 8192 { // more extents than an inode or a block holds
		check(t, unix.Fallocate(int(first.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(at), 4096))
		clear(content[at:][:4096])
	}
	check(t, unix.Fallocate(int(first.Fd()), unix.FALLOC_FL_KEEP_SIZE, 8<<20, 1<<20))
	check(t, first.Close())
	im.commit(t, v)
	for _, names := range [][2]string{{"0", "1"}, {"1", "2"}, {"2", "3"}} {
		v = openVolume(t, im.config(t))
		from, to := open(names[0]), open(names[1])
		check(t, SwapContent(to, from))
		check(t, from.Close())
		check(t, to.Close())
		expectFile(t, v, names[0], nil)
		expectFile(t, v, names[1], content)
		check(t, os.Remove(from.Name()))
		if written := im.commit(t, v).Written.Len(); written > 1<<20 {
			t.Errorf("%d bytes were saved anew", written)
		}
		im.fsck(t)
	}
	expectFile(t, openVolume(t, im.config(t)), "3", content)
}
