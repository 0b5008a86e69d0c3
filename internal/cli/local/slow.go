package local

import (
	"errors"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
)

// slowRate is the bytes a second that a node receives after [Slow]: 10 Mbit/s.
const slowRate = 10e6 / 8

// setSlow limits what a node receives, or ends that. A node without a link gets a sound one when it starts.
func setSlow(hub *os.File, n node, slow bool) error {
	return network.Netlink(hub, func(h *netlink.Handle) error {
		port, err := h.LinkByName(n.name)
		if _, unplugged := errors.AsType[netlink.LinkNotFoundError](err); unplugged {
			return nil
		} else if err != nil {
			return err
		}
		limit := &netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: port.Attrs().Index, Parent: netlink.HANDLE_ROOT},
			Rate:       slowRate, Buffer: netlink.Xmittime(slowRate, 128<<10), Limit: 256 << 10,
		}
		if slow {
			return h.QdiscReplace(limit)
		}
		if err := h.QdiscDel(limit); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EINVAL) { // Either says that it has no limit.
			return err
		}
		return nil
	})
}
