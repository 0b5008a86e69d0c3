package volume

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// Writeback can clean a page while a direct read is on its way into it. The kernel dirties it again after the read has returned.
func TestADirectReadIntoAMappedFileIsInTheCut(t *testing.T) {
	t.Parallel()
	const size, rounds = 1 << 20, 150
	v, im := newVolume(t, smallSize)
	content := writeRandom(t, v, "source", 2*size)
	writeRandom(t, v, "mapped", size)
	im.commit(t, v)
	source, err := os.OpenFile(filepath.Join(v.Path(), "source"), os.O_RDONLY|unix.O_DIRECT, 0)
	check(t, err)
	defer source.Close()
	mapped, err := os.OpenFile(filepath.Join(v.Path(), "mapped"), os.O_RDWR, 0)
	check(t, err)
	defer mapped.Close()
	m, err := unix.Mmap(int(mapped.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	defer func() { check(t, unix.Munmap(m)) }()

	for round := range rounds {
		var over atomic.Bool
		var flusher sync.WaitGroup
		flusher.Go(func() {
			for !over.Load() {
				_ = unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			}
		})
		from := round % 2 * size
		_, err := source.ReadAt(m, int64(from))
		over.Store(true)
		flusher.Wait()
		cut, cutErr := v.Cut()
		check(t, err, cutErr)
		change, err := cut.Change()
		check(t, err)
		im.apply(t, change)
		check(t, cut.Close(true))
		if late := im.commit(t, v).Written.Len(); late > 0 {
			t.Fatalf("in round %d the cut lacked %d bytes, which the next one had", round, late)
		}
	}
	expectFile(t, openVolume(t, im.config(t)), "mapped", content[(rounds-1)%2*size:][:size])
}
