package network_test

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// The listener answers with cookies. Its filter drops the rest of each handshake, as a queue does that has just filled.
func TestDialReturnsNoConnectionThatItsListenerHasForgotten(t *testing.T) {
	ns := actor(t, nt.NewWorld(t).Node(t), "a")
	var l net.Listener
	must(t, network.Enter(ns, func() (err error) {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		l, err = config.Listen(t.Context(), "tcp4", "127.0.0.1:80")
		return errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte("2"), 0))
	}))
	defer l.Close()
	file, err := l.(*net.TCPListener).File()
	must(t, err)
	defer file.Close()
	const flags, syn = 13, 2
	onlySYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: syn, Jf: 1},
		{Code: unix.BPF_RET, K: 1 << 16}, {Code: unix.BPF_RET},
	}
	must(t, unix.SetsockoptSockFprog(int(file.Fd()), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(onlySYN)), Filter: &onlySYN[0]}))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if conn, err := network.Dial(ctx, ns, 80); err == nil {
		conn.Close()
		t.Error("it has connected")
	}
	must(t, unix.SetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	conn, err := network.Dial(t.Context(), ns, 80)
	must(t, err)
	conn.Close()
}
