package rpc

import (
	"context"
	"net"
	"syscall"
)

// Listen binds a TCP port whose connections inherit the options that control sets.
func Listen(ctx context.Context, address string, control func(_, _ string, _ syscall.RawConn) error) (net.Listener, error) {
	config := net.ListenConfig{Control: control}
	config.SetMultipathTCP(false) // Go's default, which passes few options on.
	return config.Listen(ctx, "tcp", address)
}
