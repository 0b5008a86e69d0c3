package sockets

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// CheckUnreadableSendQueue is a test that needs a sandbox, and so is run from outside the package.
// A send queue cannot be read in an attempt that leaves sleeping threads alone. Its commit would let bytes leave that it does not hold.
func CheckUnreadableSendQueue(t *testing.T, sb *sandbox.Sandbox, conn net.Conn) {
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	c := &capture{Tracker: &Tracker{fresh: map[kind][][]byte{}}, sb: sb, shield: func(func(int) error) error { return obstacle.Exposed }}
	com := Common{Family: unix.AF_INET, Type: unix.SOCK_STREAM, Protocol: unix.IPPROTO_TCP}
	if err = c.learnKind(com.kind()); err == nil {
		err = c.addTCP(int(file.Fd()), com)
	}
	asked := false
	if err == nil {
		err = c.saveStream(Stream{Save: func(p Position) *Relayed { asked = true; return &Relayed{Output: p.Unsent(1)} }}, c.readStreams([]Stream{{}}, map[tuple]*tcpSocket{{}: c.tcp[0]})[tuple{}])
	}
	if !asked || !obstacle.In(err, obstacle.Exposed) {
		t.Errorf("got %v, want another attempt", err)
	}
}
