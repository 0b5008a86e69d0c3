// Package loopback gives the clusters of tests their own addresses, so that fixed ports never clash.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// Reserve returns the start of loopback addresses, such as "127.1.2.", that nobody else is given until the
// reservation is closed, also in another process. The host 254 is its own.
func Reserve() (subnet string, reservation io.Closer, err error) {
	for {
		subnet = fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
		if reservation, err = net.Listen("tcp", subnet+"254:9899"); !errors.Is(err, syscall.EADDRINUSE) {
			return subnet, reservation, err
		}
	}
}
