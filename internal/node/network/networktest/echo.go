package networktest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/network"
)

// Echo returns whatever arrives at addr in ns, by TCP or UDP, until the test ends.
func Echo(t testing.TB, ns *os.File, addr netip.AddrPort) {
	t.Helper()
	tcp, udp := Listen(t, ns, addr.String()), ListenPacket(t, ns, addr.String())
	go func() {
		for {
			conn, err := tcp.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	go func() {
		buf := make([]byte, 1<<16)
		for {
			n, from, err := udp.ReadFrom(buf)
			if err != nil {
				return
			}
			_, _ = udp.WriteTo(buf[:n], from)
		}
	}()
}

// Reach connects from ns to an Echo and has size bytes returned within patience.
func Reach(ns *os.File, proto string, addr netip.AddrPort, size int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := network.DialFrom(ctx, ns, proto, addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	return RoundTrip(conn, size, patience)
}

// RoundTrip has size random bytes returned by an Echo within patience.
func RoundTrip(conn net.Conn, size int, patience time.Duration) error {
	if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	sent, got := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	wrote := make(chan error, 1)
	go func() { _, err := conn.Write(sent); wrote <- err }()
	_, err := io.ReadFull(conn, got)
	if err = errors.Join(err, <-wrote); err == nil && !bytes.Equal(sent, got) {
		return errors.New("the echo differs")
	}
	return err
}
