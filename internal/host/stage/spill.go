package stage

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// growPages is how much the file grows by.
const growPages = 32 << 20 / page.Size

// A spill is the file of pages that do not fit in memory. Slots are handed out
// in a circle, and the file grows until at most half of it is in use: writes are
// mostly sequential, and its size is bounded by twice the most it ever held.
//
// The stage's lock guards everything but write and read.
type spill struct {
	file   *os.File
	taken  []bool
	live   int
	cursor int
	length int // of the file, in pages
	cache  cache
	// volumes tells what else is on the disk.
	volumes func() []room.Volume
}

func openSpill(dir string) (*spill, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	return &spill{file: file, volumes: func() []room.Volume { return nil }}, err
}

func (d *spill) size() int64 { return int64(d.length) * page.Size }

func (d *spill) take() int {
	for {
		if d.cursor == len(d.taken) {
			if 2*d.live < len(d.taken) {
				d.cursor = 0
			} else {
				d.taken = append(d.taken, make([]bool, growPages)...)
			}
		}
		i := d.cursor
		d.cursor++
		if !d.taken[i] {
			d.taken[i] = true
			d.live++
			return i
		}
	}
}

func (d *spill) release(i int) {
	d.taken[i] = false
	d.live--
}

// extend makes the file hold every slot. Direct writes past its end would take turns.
func (d *spill) extend() error {
	if d.length == len(d.taken) {
		return nil
	}
	if len(d.taken) > maxSlots {
		return errors.New("more than 4 TiB spilled")
	}
	if err := room.Of(d.file.Name()).CheckSpill(d.volumes(), d.size(), int64(len(d.taken)-d.length)*page.Size); err != nil {
		return err
	}
	if err := d.file.Truncate(int64(len(d.taken)) * page.Size); err != nil {
		return err
	}
	d.length = len(d.taken)
	return nil
}

func (d *spill) write(i int, p []byte) error {
	if !aligned(p) {
		p = append(Buffer(len(p))[:0], p...)
	}
	_, err := d.file.WriteAt(p, int64(i)*page.Size)
	return err
}

// read copies from byte skip of the page in slot i. The cache must have been
// cleared since the last write.
func (d *spill) read(p []byte, i int, skip uint64) (int, error) {
	return d.cache.read(d.file, p[:min(uint64(len(p)), page.Size-skip)], int64(i)*page.Size+int64(skip))
}

func (d *spill) empty() {
	if d.length > 0 {
		_ = d.file.Truncate(0) // only gives space back
	}
	d.taken, d.live, d.cursor, d.length = nil, 0, 0, 0
	d.cache.clear()
}
