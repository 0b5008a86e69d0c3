package volume

import (
	"crypto/rand"
	"syscall"
	"testing"
)

func TestAServerThatDiedBeforeItsUseIsReplaced(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	server, err := Launch(dir)
	check(t, err)
	check(t, server.process.Kill())
	eventually(t, "it has gone", func() bool { return server.process.Signal(syscall.Signal(0)) != nil })
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: MinSize, Server: server})
	expectFile(t, v, "f", writeRandom(t, v, "f", 100))
}
