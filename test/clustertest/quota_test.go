package clustertest

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestFailoversOutlastEtcdsQuota(t *testing.T) {
	t.Parallel()
	const quota = 8 << 20
	endpoint, value := outsideEtcd(t, quota), strings.Repeat("x", quota/32)
	etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}}))(t)
	defer etcd.Close()
	fillWithHistory := func() {
		for {
			// A put can time out while the controllers defragment.
			if _, err := etcd.Put(t.Context(), "other", value); err != nil && !strings.Contains(err.Error(), "timed out") {
				contains(t, err.Error(), "space exceeded")
				return
			}
		}
	}
	fillWithHistory() // No controller can be elected.
	c := newCluster(t, 3, 2, endpoint)
	c.run("a", "w1")
	fillWithHistory()
	c.kill("w1")
	c.eventually("it runs elsewhere", func() bool { return strings.HasPrefix(c.where("a"), "running on w2") })

	// Live data cannot be freed, so new actors give way to those that there are.
	for i := range 23 {
		c.eventually("there is room", func() bool { return errOf(etcd.Put(c.ctx, fmt.Sprint("live", i), value)) == nil })
	}
	tries := 0
	c.eventually("new actors are refused", func() bool {
		tries++
		_, err := c.Run(c.ctx, specOf(fmt.Sprint("b", tries), "agent"), "", nil)
		return connect.CodeOf(err) == connect.CodeResourceExhausted && strings.Contains(err.Error(), "etcd is nearly full")
	})
	must(c.Suspend(c.ctx, "a"))(t)
	must(etcd.Delete(c.ctx, "live", clientv3.WithPrefix()))(t)
	c.eventually("they are taken again", func() bool { return errOf(c.Run(c.ctx, specOf("c", "agent"), "", nil)) == nil })
}
