package enginetest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
)

// newID does a controller's part: until the test ends, no other test on the machine gets an ID of the same slot.
func newID(t testing.TB) string {
	t.Helper()
	for {
		id := rand.Text()
		claim, err := net.ListenPacket("unixgram", fmt.Sprint("@stet-test-slot-", spec.Slot(id)))
		if err == nil {
			t.Cleanup(func() { claim.Close() })
			return id
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}
