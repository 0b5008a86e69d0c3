//go:build known

package outlog

import (
	"os"
	"testing"
)

func TestKnownALogWithoutRoomInRunEndsWithItsWorker(t *testing.T) {
	onFullDisk(t, func(l *crampedLog) {
		l.must(os.WriteFile(l.run+"/other", make([]byte, 8<<20), 0o600))
		l.must(l.Append(Stdout, []byte("output")))
		if err := l.reopen(); err != nil {
			l.t.Errorf("the next worker gets %v", err)
		}
	})
}
