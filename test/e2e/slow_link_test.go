package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// keeperOf returns the process that starts a node's role. It holds the cluster's hub open.
func keeperOf(t *testing.T, c *localtest.Cluster, node string) int {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.Node(node).Pid))
	must(t, err)
	parent, err := strconv.Atoi(strings.Fields(string(stat))[3])
	must(t, err)
	return parent
}

// slowLink limits what a node receives to so many bits a second.
func slowLink(t *testing.T, c *localtest.Cluster, node string, bits uint64) (mend func()) {
	ns, err := netns.GetFromPath(fmt.Sprintf("/proc/%d/fd/3", keeperOf(t, c, node)))
	must(t, err)
	defer ns.Close()
	hub, err := netlink.NewHandleAt(ns)
	must(t, err)
	t.Cleanup(hub.Close)
	link, err := hub.LinkByName(node)
	must(t, err)
	limit := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		Rate:       bits / 8, Buffer: netlink.Xmittime(bits/8, 128<<10), Limit: uint32(64<<10 + bits/80),
	}
	must(t, hub.QdiscAdd(limit))
	return func() { must(t, hub.QdiscDel(limit)) }
}
