package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

var weedBinary = flag.String("weed", "", "SeaweedFS's `binary`, without which its test is skipped; 'make test-seaweedfs' gives it")

// startSeaweedFS runs a server in the cluster's outside, which no packet leaves, and returns how to reach its bucket.
func startSeaweedFS(t *testing.T, c *localtest.Cluster) blob.Config {
	address := netip.AddrPortFrom(networktest.Public, 8333)
	s3 := blob.Config{Endpoints: []string{"http://" + address.String()}, Bucket: "stet", AccessKey: "stet", SecretKey: "a secret of this test"}
	s3.Detour = func(ctx context.Context, _ string) (net.Conn, bool, error) {
		conn, err := network.DialFrom(ctx, c.World.Outside, "tcp", address)
		return conn, true, err
	}
	// Its data and its sockets lie in a /tmp of its own, which ends with it.
	const script = `mount -t tmpfs -o size=4g weed /tmp || exit
		(until echo "s3.bucket.create -name stet" | "$0" shell -master "$1:9333" | grep created; do sleep 1; done) &
		exec "$0" server -dir /tmp -ip "$1" -s3 -master.volumeSizeLimitMB 256 -volume.max 30`
	log, err := os.Create(filepath.Join(t.TempDir(), "weed.log"))
	must(t, err)
	defer log.Close()
	server := exec.Command("sh", "-c", script, "./"+filepath.Base(*weedBinary), networktest.Public.String())
	server.Dir, server.Stdout, server.Stderr = filepath.Dir(*weedBinary), log, log
	server.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+s3.AccessKey, "AWS_SECRET_ACCESS_KEY="+s3.SecretKey)
	server.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Setpgid: true}
	must(t, network.Enter(c.World.Outside, server.Start))
	t.Cleanup(func() {
		_ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL) // It may have ended by itself.
		_ = server.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("SeaweedFS's log ends with:\n%s", text[max(0, len(text)-4096):])
		}
	})
	return s3
}

// raceSwaps has many writers add to one counter by compare-and-swap. If two ever won the same race, the sum would fall short.
func raceSwaps(t *testing.T, s blob.Store) {
	const key, writers, each = "probe/counter", 16, 20
	_, err := s.Put(t.Context(), key, []byte("0"), blob.Condition{Absent: true})
	must(t, err)
	var lost atomic.Int64
	var all sync.WaitGroup
	for writer := range writers {
		all.Go(func() {
			for won := 0; won < each; {
				text, tag, err := s.Get(t.Context(), key)
				if err == nil {
					sum, _, _ := strings.Cut(string(text), " ")
					n, _ := strconv.Atoi(sum)
					_, err = s.Put(t.Context(), key, fmt.Append(nil, n+1, writer), blob.Condition{ETag: tag})
				}
				switch {
				case err == nil:
					won++
				case errors.Is(err, blob.ErrPrecondition):
					lost.Add(1)
				default:
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	text, _, err := s.Get(t.Context(), key)
	if must(t, err); !strings.HasPrefix(string(text), fmt.Sprint(writers*each, " ")) || lost.Load() == 0 {
		t.Fatalf("%d swaps won and %d lost, and the counter is %q", writers*each, lost.Load(), text)
	}
	t.Logf("%d swaps won, and %d lost their races", writers*each, lost.Load())
}

func TestSeaweedFS(t *testing.T) {
	if *weedBinary == "" {
		t.Skip("it needs -weed")
	}
	c := localtest.New(t)
	s3 := startSeaweedFS(t, c)
	store, err := blob.NewS3(s3)
	must(t, err)
	c.Eventually(func() error { // It fails writes for a moment after it has made the bucket.
		_, err := store.Put(t.Context(), "probe/first", make([]byte, 1<<20), blob.Condition{})
		return err
	})
	must(t, blob.Probe(t.Context(), store))
	t.Run("contract", func(t *testing.T) { blobtest.Contract(t, store) })
	t.Run("swaps are atomic", func(t *testing.T) { raceSwaps(t, store) })

	// Only a first start makes a local cluster's directory. Its store nodes then stand idle.
	c.Up(append(twoZones, "--as-s3")...)
	c.Run("down", "--no-save")
	must(t, os.RemoveAll(filepath.Join(c.Dir, "nodes")))
	cluster, err := config.OpenCluster(c.Dir)
	must(t, err)
	shared := &cluster.Shared
	shared.S3Endpoints, shared.S3AccessKey, shared.S3SecretKey, shared.S3CA = s3.Endpoints, s3.AccessKey, s3.SecretKey, ""
	must(t, cluster.Save(c.Dir))
	c.Up()
	outliveDeathsOnS3(t, c)

	// The other kinds of object must suit it too.
	const name = "typical-of-worker-1"
	c.Run("suspend", name)
	c.Run("fork", name, "copy")
	c.Run("resume", name)
	c.Run("fsck", "copy")
	c.Run("rm", "copy")
	c.Tenant("other").Run("run", "--name", "theirs", "--", "sleep", "1d")
	c.Eventually(func() error {
		if feed := c.Run("feed"); !strings.Contains(feed, "copy") {
			return fmt.Errorf("the feed has only %s", feed)
		}
		return nil
	})
	heads := 0
	for _, err := range store.List(t.Context(), "heads/") {
		must(t, err)
		heads++
	}
	if heads < 3 {
		t.Errorf("SeaweedFS has the heads of %d actors", heads)
	}
}
