package programs

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

const publishedPort = 8080

// serveOutside gives actors an echo server on port 7 of the cluster's mock outside.
func serveOutside(t *testing.T, c *localtest.Cluster) {
	l := networktest.Listen(t, c.World.Outside, net.JoinHostPort(networktest.Public.String(), "7"))
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
}

// visitors send constant requests through the gateway. A request may fail when a host
// dies, but a whole reply must be right. Nil stands for a program that serves nothing.
type visitors struct {
	cancel  context.CancelFunc
	group   sync.WaitGroup
	served  atomic.Int64
	mistake atomic.Pointer[error]
}

// visit starts visitors if dir has a file named "serves". Such a program answers
// GET /echo/WORD with WORD.
func visit(dir, url string) *visitors {
	if _, err := os.Stat(filepath.Join(dir, "serves")); err != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	v := &visitors{cancel: cancel}
	for range 4 {
		v.group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				word := rand.Text()
				if got, err := localtest.Fetch(ctx, strings.TrimSuffix(url, "/")+"/echo/"+word); err == nil && got == word {
					v.served.Add(1)
				} else if err == nil {
					v.mistake.Store(new(fmt.Errorf("asked for %s, got %.100q", word, got)))
				}
			}
		})
	}
	return v
}

// mark returns a function that reports whether 100 more requests have been served.
func (v *visitors) mark() func() bool {
	if v == nil {
		return func() bool { return true }
	}
	want := v.served.Load() + 100
	return func() bool { return v.served.Load() >= want }
}

func (v *visitors) wrong() error {
	if v == nil || v.mistake.Load() == nil {
		return nil
	}
	return *v.mistake.Load()
}

func (v *visitors) stop() {
	if v != nil {
		v.cancel()
		v.group.Wait()
	}
}
