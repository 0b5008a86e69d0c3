package tracee

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheLastDescriptorsAreLeftToOthers(t *testing.T) {
	for from, wanted := range map[int]bool{3: true, int(ownLimit()) - 8: false} {
		fd, err := unix.FcntlInt(2, unix.F_DUPFD_CLOEXEC, from)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := leaveSpare(fd); (err == nil) != wanted {
			t.Errorf("descriptor %d: %v", fd, err)
		} else if wanted {
			unix.Close(fd)
		}
	}
}
