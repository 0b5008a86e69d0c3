package volume

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/host/devnum"
)

func held(t *testing.T, v *Volume) int64 {
	u, err := v.Usage()
	check(t, err)
	return u.Held
}

func TestACutWhoseSecondCopiesHaveNoRoomIsGivenUp(t *testing.T) {
	t.Parallel()
	const size = 20 << 20
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "a", size)
	cut, change := takeCut(t, v)
	before := held(t, v)
	v.SetPressure(room.NoSecondCopies)
	rand.Read(want)
	f, err := os.OpenFile(filepath.Join(v.Path(), "a"), os.O_WRONLY, 0)
	check(t, err)
	_, err = f.Write(want)
	check(t, err, f.Sync(), f.Close())
	if grown := held(t, v) - before; grown > smallCut {
		t.Errorf("it has taken %d more bytes", grown)
	}
	_, readErr := change.Data.ReadAt(make([]byte, page.Size), int64(change.Written[0].Start))
	if _, err := cut.Change(); !errors.Is(err, ErrVoided) || !errors.Is(readErr, ErrVoided) {
		t.Errorf("the cut gives %v, and a read of it %v", err, readErr)
	}
	check(t, cut.Close(false))
	im.commit(t, v)
	im.fsck(t)
	expectFile(t, openVolume(t, im.config(t)), "a", want)
}

func TestAnImageIsReadWithoutRoomForItsBlocks(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	v, im := newVolume(t, smallSize)
	want := writeRandom(t, v, "a", size)
	im.commit(t, v)
	c, empty := im.config(t), newImage(t, smallSize)
	c.Base = func(context.Context) (page.Space, error) { return NewOnImage(empty, im), nil }
	v = openVolume(t, c)
	v.SetPressure(room.NoImageCopies)
	if expectFile(t, v, "a", want); held(t, v) > size/2 {
		t.Errorf("it holds %d bytes", held(t, v))
	}
}

func TestAVolumeOutlastsAMomentOfAFullHostDisk(t *testing.T) {
	t.Parallel()
	dir := smallHostDisk(t)
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: smallSize})
	other := filepath.Join(dir, "other")
	check(t, os.WriteFile(other, make([]byte, 20<<20), 0o600))
	writeRandom(t, v, "a", 16<<20)
	flushed := make(chan error, 1)
	go func() { flushed <- v.flush(t.Context()) }()
	eventually(t, "the disk is full", func() bool { return room.Of(dir).Free == 0 || v.Err() != nil })
	check(t, os.Remove(other))
	check(t, <-flushed, v.Err())
}

func TestAVolumeThatFillsWhatItSetAsideLeavesRoomOnTheHostsDisk(t *testing.T) {
	t.Parallel()
	const size = 40 << 20
	dir := smallHostDisk(t)
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: smallSize})
	f, err := os.Create(filepath.Join(v.Path(), "a"))
	check(t, err, unix.Fallocate(int(f.Fd()), 0, 0, size))
	defer f.Close()
	v.SetPressure(room.NoOverdraft)
	if _, err = f.Write(make([]byte, size)); errors.Join(err, f.Sync()) == nil {
		t.Fatal("it has stored more than the disk holds")
	}
	if free := room.Of(dir).Free; free < 8<<20 {
		t.Errorf("it has left %d bytes", free)
	}
}

func TestAVolumeThatFreesWhatItWritesHasNoOverdraft(t *testing.T) {
	t.Parallel()
	dir := smallHostDisk(t)
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: smallSize})
	v.SetPressure(room.NoOverdraft)
	for range 12 {
		writeRandom(t, v, "a", 4<<20)
		check(t, v.flush(t.Context()), os.Remove(filepath.Join(v.Path(), "a")), v.flush(t.Context()), v.Trim(t.Context()))
	}
}

// smallHostDisk returns a directory that has room for 32 MiB.
func smallHostDisk(t *testing.T) string {
	dir := t.TempDir()
	check(t, devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, "size=32m") }))
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

// fillHostDisk leaves no room in dir, until the result is called.
func fillHostDisk(t *testing.T, dir string) (free func()) {
	other := filepath.Join(dir, "other")
	if err := os.WriteFile(other, make([]byte, 33<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk gives %v", err)
	}
	return func() { check(t, os.Remove(other)) }
}

func TestAVolumeIsWrittenAndCutWhileTheHostsDiskIsFull(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	first, im := newVolume(t, smallSize)
	old := writeRandom(t, first, "old", size)
	unread := writeRandom(t, first, "unread", 3*size)
	im.commit(t, first)
	c := im.config(t)
	c.Dir, c.Overflow, c.Brief = smallHostDisk(t), 32<<20, true
	v := openVolume(t, c)
	free := fillHostDisk(t, c.Dir)
	check(t, v.Hurry(t.Context()))
	expectFile(t, v, "old", old)
	var want []byte
	for range 3 {
		want = writeRandom(t, v, "new", size/4)
		im.commit(t, v)
	}
	im.fsck(t)
	expectFile(t, openVolume(t, im.config(t)), "new", want)

	free()
	check(t, v.Load(t.Context()))
	eventually(t, "the blocks are on the disk", func() bool { return held(t, v) >= 4*size })
	check(t, v.Resave(t.Context(), true))
	im.commit(t, v)
	last := openVolume(t, im.config(t))
	for name, content := range map[string][]byte{"old": old, "unread": unread, "new": want} {
		expectFile(t, last, name, content)
	}
}
