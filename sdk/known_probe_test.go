//go:build known

package sdk

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// The kernel takes the whole upload at once, so a package sees none of the progress that follows.
func TestKnownAFailedProbeRepeatsAnUploadThatIsInTheKernel(t *testing.T) {
	l := &probedListener{held: make(chan net.Conn, 1), later: make(chan struct{})}
	var uploads atomic.Int32
	u := l.serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && uploads.Add(1) == 1 {
			l.hold.Store(true)
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, r.Body, 4<<10) {
				select {
				case probe := <-l.held:
					probe.Close()
				case <-time.After(50 * time.Millisecond):
				}
			}
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, `{"name": "f", "path": "/f", "type": "file", "modified": "2020-01-01T00:00:00Z"}`)
	})
	_, err := u.run(t.Context(), "python3", "-c", `import stet; stet.Sandbox.connect("a").files.write("f", bytes(1 << 20))`)
	if check(t, err); uploads.Load() != 1 {
		t.Errorf("the file was sent %d times", uploads.Load())
	}
}
