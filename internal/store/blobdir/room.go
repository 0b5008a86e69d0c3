package blobdir

import (
	"errors"
	"syscall"

	"github.com/stet-run/stet/internal/store/catalog"
)

// Reserve is the least free space that large blobs leave alone; a hundredth of the data's size is added.
// Small blobs may take a quarter of it, so that large ones cannot crowd them out, and repairs another.
// Swaps that are too large for the metadata may take an eighth more. The rest is for metadata: heads, leases and deletions.
const Reserve = 256 << 20

// A Purpose says why a blob is written.
type Purpose struct {
	// Leave, if positive, refuses it with [catalog.ErrSpokenFor] unless so much room stays. A disk that is inside its reserve is merely full.
	Leave int64
	// eighths is how much of the reserve it may take.
	eighths int64
	// part says that it is a part of something large, however small it is.
	part bool
	// spare says that it must leave the part of the room beyond [ScarceFrom].
	spare bool
}

// ScarceFrom is the share of a directory's room in use from which the rest is kept for checkpoints.
const ScarceFrom = 0.85

// Spare is the purpose of a copy that its group can do without for now.
var Spare = Purpose{spare: true}

// The purposes that may take all of their room. A swap is an upload that takes the place of a given object, as a large head does.
var Upload, Repair, Swap = Purpose{}, Purpose{eighths: 4}, Purpose{eighths: 5}

// Used returns the bytes that blobs take, without asking the disk.
func (s *Dir) Used() (total int64) {
	for g := range s.Groups() {
		total += max(s.sizes[g].Load(), 0)
	}
	for _, l := range s.logs() {
		total += l.used()
	}
	return total
}

func (l *segmentLog) used() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size
}

// Room returns the bytes that blobs take, and how many more large ones may, which is negative inside the reserve.
func (s *Dir) Room() (used, free int64, _ error) {
	promised := s.promised.Load() // First, so that bytes which reach the disk meanwhile are not missed.
	usage, err := s.fs.GetDiskUsage(s.dir)
	used = s.Used()
	return used, int64(usage.AvailBytes) - ReserveFor(used) - promised, err
}

// ReserveFor returns the whole reserve of a directory whose blobs take so many bytes.
func ReserveFor(used int64) int64 { return Reserve + used/100 }

// Swamped reports whether a result of [Dir.Room] lies far deeper in the reserve than blobs may go, as when something else fills the disk.
func Swamped(used, free int64) bool { return free < -ReserveFor(used)*3/4 }

// Takes reports whether there is room to upload a blob of this size.
func (s *Dir) Takes(size int64) bool { return s.fits(size, Upload) == nil }

// SpareRoom returns how many more bytes of [Spare] copies fit.
func (s *Dir) SpareRoom() int64 {
	used, free, err := s.Room()
	if err != nil {
		return 0
	}
	return max(0, spareRoom(used, free))
}

func spareRoom(used, free int64) int64 {
	return free - int64((1-ScarceFrom)*float64(max(0, used+free)))
}

func (s *Dir) fits(size int64, why Purpose) error {
	used, free, err := s.Room()
	switch {
	case err != nil:
		return err
	case why.spare:
		free = spareRoom(used+s.promised.Load(), free)
	case why.Leave > 0 && free >= 0 && free-size < why.Leave:
		return catalog.ErrSpokenFor
	case why.eighths > 0:
		free += ReserveFor(used) / 8 * why.eighths
	case size < Small && !why.part:
		free += ReserveFor(used) / 4
	}
	if free <= size {
		return catalog.ErrFull
	}
	return nil
}

// promise sets room aside for a blob, which no later one is then given.
func (s *Dir) promise(size int64, why Purpose) error {
	s.promising.Lock()
	defer s.promising.Unlock()
	err := s.fits(size, why)
	if err == nil {
		s.promised.Add(Framed(size))
	}
	return err
}

func asFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return catalog.ErrFull
	}
	return err
}
