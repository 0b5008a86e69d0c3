package reclaim

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Setting says which swap may hold actors' pages, which are their tenants' secrets.
type Setting string

// The settings. The empty one is None.
const (
	// Private allows swap that is encrypted or in memory.
	Private Setting = "private"
	Any     Setting = "any"
	None    Setting = "none"
)

// Check refuses an unknown setting.
func (s Setting) Check() error {
	if !slices.Contains([]Setting{"", Private, Any, None}, s) {
		return fmt.Errorf("invalid value %.40q: write private, any or none", s)
	}
	return nil
}

// Swap describes a host's swap areas together, since the kernel may put a page into any.
type Swap struct {
	Areas int
	// Plain names one that is neither encrypted nor in memory, or is empty.
	Plain string
	// InMemory says that one takes memory for what it holds.
	InMemory bool
}

// The reasons why a host's swap is not used.
var (
	errNoSwap = errors.New("the host has no swap")
	errOff    = errors.New("the worker's swap is not set to private or any")
)

// Usable returns why actors' pages may not go there.
func (s Swap) Usable(setting Setting) error {
	switch {
	case s.Areas == 0:
		return errNoSwap
	case setting == None || setting == "":
		return errOff
	case s.Plain != "" && setting != Any:
		return fmt.Errorf("the swap in %s is not known to be encrypted", s.Plain)
	}
	return nil
}

// FindSwap looks at this machine's.
func FindSwap() (s Swap) {
	fs, _ := procfs.NewDefaultFS()
	areas, _ := fs.Swaps() // A kernel without swap lacks the file.
	for _, area := range areas {
		var file unix.Stat_t
		_ = unix.Stat(area.Filename, &file) // No device has the number zero.
		if file.Mode&unix.S_IFMT == unix.S_IFBLK {
			file.Dev = file.Rdev
		}
		s.add(area.Filename, fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(file.Dev), unix.Minor(file.Dev)))
	}
	return s
}

// add takes an area, and its device's directory in sysfs.
func (s *Swap) add(name, device string) {
	s.Areas++
	if isInMemory(device) {
		s.InMemory = true
	} else if !isEncrypted(device) {
		s.Plain = name
	}
}

func attribute(device, name string) string {
	text, _ := os.ReadFile(device + "/" + name) // Only some kinds of device have it.
	return strings.TrimSpace(string(text))
}

// isInMemory reports whether the device is zram that writes nothing back.
func isInMemory(device string) bool {
	backing := attribute(device, "backing_dev")
	return attribute(device, "comp_algorithm") != "" && (backing == "" || backing == "none")
}

// isEncrypted reports whether cryptsetup has made the device, or all those under it.
func isEncrypted(device string) bool {
	uuid := attribute(device, "dm/uuid")
	if strings.HasPrefix(uuid, "CRYPT-LUKS") || strings.HasPrefix(uuid, "CRYPT-PLAIN") {
		return true
	}
	under, _ := filepath.Glob(device + "/slaves/*") // The pattern is sound.
	return len(under) > 0 && !slices.ContainsFunc(under, func(d string) bool { return !isEncrypted(d) })
}
