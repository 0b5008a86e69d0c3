package sandbox

import (
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

// Devices are the device numbers of an actor's files. Programs compare them with those that they saw earlier.
type Devices struct {
	Root uint64 `json:",omitempty"`
	// Overlays are by system directory.
	Overlays map[string]uint64 `json:",omitempty"`
	// Numbering goes into the high bits of the inode numbers of the host's files.
	Numbering int `json:",omitempty"`
	// HostLayers takes its place in each system directory that has had Copies.
	HostLayers map[string]int `json:",omitempty"`
	// Copies and Listings are only for [Config.Devices].
	Copies   []Copy    `json:",omitempty"`
	Listings []Listing `json:",omitempty"`
}

// IsOverlay reports whether dev is that of a system directory.
func (d Devices) IsOverlay(dev uint64) bool {
	return slices.Contains(slices.Collect(maps.Values(d.Overlays)), dev)
}

// numberings is how many restores on hosts that differ it takes for a numbering to come again.
const numberings = 13

// renumber returns the numbering for this host, given the inode numbers that some files had on the last.
// If they differ, a file here may have the number of another there, and the loader would take it for a library that it has.
func renumber(root string, numbering int, remembered map[string]uint32) int {
	for path, ino := range remembered {
		var st unix.Stat_t
		if unix.Stat(hostPath(root, path), &st) != nil || uint32(st.Ino) != ino {
			return (numbering + 1) % numberings
		}
	}
	return numbering
}

// Devices returns the numbers that the sandbox has. The caller must not change them.
func (s *Sandbox) Devices() Devices { return s.devices }

// fileSystems hold the overlays, so that their numbers come free at a moment of one's choice, and the volume, which is slow to unmount.
type fileSystems struct {
	volume   *os.File
	overlays []devnum.Pin
}

// noteDevices fills in s.devices, and takes hold of their file systems.
func (s *Sandbox) noteDevices() (held fileSystems, err error) {
	// The volume's mount on the root would, up to Linux 6.18 at least, hold all the locked mounts below it.
	volume, err := s.openInProc("root/dev/shm", unix.O_PATH)
	if err != nil {
		return held, err
	}
	var root unix.Stat_t
	if err := unix.Fstat(int(volume.Fd()), &root); err != nil {
		volume.Close()
		return held, os.NewSyscallError("stat the root", err)
	}
	held.volume = volume
	s.devices = Devices{Root: root.Dev, Overlays: map[string]uint64{}, Numbering: s.state.Numbering, HostLayers: s.state.HostLayers}
	for _, m := range s.state.Mounts {
		if m.Upper == "" || m.HostDevice != 0 {
			continue
		}
		s.devices.Overlays[m.Path] = m.Device
		if f, err := s.Open(m.Path, unix.O_PATH); err == nil { // It fails if init has ended.
			if pin, err := devnum.NewPin(f); err == nil { // Without it the number comes free when init ends.
				held.overlays = append(held.overlays, pin)
			}
		}
	}
	return held, nil
}
