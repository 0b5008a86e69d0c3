package memory

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// oldestKernel is the first release with long-term support that has the fixes of Linux 6.9. Before
// those, PAGEMAP_SCAN could mistake a page for a protected one, and lose its dirty bit.
var oldestKernel = []int{6, 12}

// CheckKernel returns an error unless writes to memory can be tracked on this host.
func CheckKernel() error {
	var name unix.Utsname
	if err := unix.Uname(&name); err != nil {
		return err
	}
	if err := checkRelease(unix.ByteSliceToString(name.Release[:])); err != nil {
		return err
	}
	uffd, err := ownUserfault()
	if err != nil {
		return err
	}
	if unix.Close(int(uffd)); HasGuards() && isGuard() == 0 {
		return errors.New("this kernel makes guard regions but does not show them, as Linux 6.13 and 6.14 do")
	}
	return nil
}

func checkRelease(release string) error {
	version := make([]int, 2)
	if _, err := fmt.Sscanf(release, "%d.%d", &version[0], &version[1]); err != nil {
		return fmt.Errorf("kernel release %q: %w", release, err)
	}
	if slices.Compare(version, oldestKernel) < 0 {
		return fmt.Errorf("Linux %s is older than %d.%d", release, oldestKernel[0], oldestKernel[1]) //nolint:staticcheck // a proper name
	}
	return nil
}

// HasGuards reports whether this kernel has MADV_GUARD_INSTALL, which a state that [State.NeedsGuards] requires.
func HasGuards() bool { return hasGuards() }

var hasGuards = sync.OnceValue(func() bool {
	probe, err := unix.Mmap(-1, 0, page.Size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return false
	}
	defer unix.Munmap(probe) //nolint:errcheck // cannot fail for a whole mapping
	return unix.Madvise(probe, guardInstall) == nil
})

// NeedsGuards reports whether any address space has a guard region.
func (s *State) NeedsGuards() bool {
	return slices.ContainsFunc(s.Spaces, func(as AddressSpace) bool { return len(as.Guards) > 0 })
}
