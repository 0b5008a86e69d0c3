// Package room shares a worker's disk, so that whoever takes most is the first to go without.
//
// Volumes are promised more than the disk has. As it fills, first the caches stop growing, then the
// largest volume, then smaller ones, and last the spill of changed pages, unless that is itself among the largest. Second copies, of blocks
// that are written again while a cut holds their old content, stop before the small volumes do. What is left at the end is for logs.
package room

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A Disk is the size and free space of a file system, in bytes.
type Disk struct {
	Size, Free int64
	// Reserved is the free space that a store node on the same disk needs to save anything.
	Reserved int64
}

// Of returns the disk that holds path. One that cannot say has no room.
func Of(path string) Disk {
	var st unix.Statfs_t
	_ = unix.Statfs(path, &st)
	return Disk{Size: int64(st.Blocks) * st.Bsize, Free: int64(st.Bavail) * st.Bsize}
}

// Floor is the free space that nothing takes which can do without.
func (d Disk) Floor() int64 { return min(d.Size/16, 256<<20) }

// Check returns an error that wraps ENOSPC unless n more bytes leave the floor.
func (d Disk) Check(n int64) error { return d.leave(n, d.Floor()) }

// CheckCache is like Check for what the store has too, and leaves more.
func (d Disk) CheckCache(n int64) error { return d.leave(n, 4*d.Floor()) }

func (d Disk) leave(n, floor int64) error {
	if d.Free-n < floor {
		return fmt.Errorf("the worker's disk is nearly full: %w", unix.ENOSPC)
	}
	return nil
}

// A Volume is what one takes of the disk.
type Volume struct {
	// Held is on the disk, and Owed will be once its dirty and unfetched blocks have arrived.
	Held, Owed int64
	// Aside has been set aside with fallocate and not written. It may never be, so it counts only against the volume's own share.
	Aside int64
}

// weigh returns what the largest volume must leave to the others, and its size.
func (d Disk) weigh(volumes []Volume) (kept, largest int64) {
	const mostKept = 16 << 30
	ours, largest := d.Free, int64(1)
	for _, v := range volumes {
		ours, largest = ours+v.Held, max(largest, v.Held+v.Owed)
	}
	return d.Reserved + min(max(0, ours-d.Reserved)/4, mostKept), largest
}

// CheckSpill is like Check for an actor's spill that has so many bytes. A small one may
// take all but the floor, and one that has outgrown the volumes no more than the largest of those.
func (d Disk) CheckSpill(volumes []Volume, has, n int64) error {
	kept, largest := d.weigh(append(slices.Clip(volumes), Volume{Held: has, Owed: n}))
	return d.leave(n, max(d.Floor(), int64(float64(kept)*float64(has+n)/float64(largest))))
}

// Share returns how many more bytes each volume may be given for now, and how many there are for further volumes.
func (d Disk) Share(volumes []Volume) (more []int64, spare int64) {
	free := d.unpromised(volumes)
	kept, largest := d.weigh(volumes) // The smallest leaves a quarter of that.
	more = slices.Grow(more, len(volumes))
	for _, v := range volumes {
		part := float64(v.Held+v.Owed) / float64(largest)
		share := max(0, free-int64(float64(kept)*(1+3*part)/4))
		more = append(more, max(share-v.Aside, min(share, d.Floor()))) // It may have set more aside on a larger disk.
	}
	return more, max(0, free-kept)
}

// Without returns the disk as it will be once so many bytes have been removed.
func (d Disk) Without(bytes int64) Disk {
	d.Free += bytes
	return d
}

// ShareBefore is like Share while so many bytes are about to be removed, which may take long or fail.
// Volumes are lent those only out of the first half of what the largest must leave, and spare has none of them.
func (d Disk) ShareBefore(volumes []Volume, leaving int64) (more []int64, spare int64) {
	more, spare = d.Share(volumes)
	later, _ := d.Without(leaving).Share(volumes)
	kept, _ := d.weigh(volumes)
	for i := range more {
		more[i] = max(more[i], min(later[i], d.unpromised(volumes)-kept/2))
	}
	return more, spare
}

// unpromised returns what is free once the volumes have all that they are owed. It may be negative.
func (d Disk) unpromised(volumes []Volume) int64 {
	free := d.Free
	for _, v := range volumes {
		free -= v.Owed
	}
	return free
}

// ForRestores returns how many bytes the files of actors that exist already may take. It may be negative.
// It leaves less than Share does, so that actors which have run on a disk together fit it again.
func (d Disk) ForRestores(volumes []Volume) int64 {
	kept, _ := d.weigh(volumes)
	return d.unpromised(volumes) - kept/6
}

// A Pressure says what volumes must do without. Each includes those before it. Block servers outlive an upgrade, so the values stay.
type Pressure uint32

// The pressures.
const (
	Ample Pressure = iota
	// NoImageCopies has a volume read its image's blocks without keeping them.
	NoImageCopies
	// NoSecondCopies has it give up a cut before it keeps both the cut's blocks and newer ones.
	NoSecondCopies
	// NoOverdraft has it stop once it has grown by as much as the disk has left. No share allows that, but a share cannot
	// bind writes to blocks that the file system has given out before: those set aside, and those of an image.
	NoOverdraft
)

// Pressure returns that on the volumes.
func (d Disk) Pressure(volumes []Volume) Pressure {
	kept, _ := d.weigh(volumes)
	switch free := d.unpromised(volumes); {
	case d.Free < kept/2:
		return NoOverdraft
	case free < kept*2/3:
		return NoSecondCopies
	case free < kept+2*d.Floor():
		return NoImageCopies
	}
	return Ample
}
