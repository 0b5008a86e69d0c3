package clustertest

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// byFollower reports whether its caller reads a log in the store. Others read the same head.
func byFollower() bool { return bytes.Contains(debug.Stack(), []byte(".replay(")) }

// The caller does not repeat, as one that has followed for long is not told to.
func TestAFollowerOutlastsABriefFailureOfTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "w1")
	c.get(url + "/add")
	controllers := must(rpc.NewControllers(c.issue(pki.Admin, "admin"), c.controllers))(t)
	defer controllers.Close()
	stream := must(stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL).Logs(c.ctx, connect.NewRequest(&v1.LogsRequest{Name: "a", Follow: true})))(t)
	defer stream.Close()
	equal(t, stream.Receive(), true)

	const failures = 8 // More than one read tries.
	var reads atomic.Int32
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "get" && byFollower() && reads.Add(1) <= failures {
			return errors.New("connection refused")
		}
		return apply()
	})
	c.get(url + "/exit")
	for stream.Receive() {
	}
	check(t, stream.Err())
	equal(t, reads.Load() > failures, true)
}
