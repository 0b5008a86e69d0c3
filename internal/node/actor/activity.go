package actor

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/jobs"
	"github.com/stet-run/stet/internal/node/network"
)

// Activity is what an actor has done of its own accord.
type Activity struct {
	CPUTime time.Duration
	// Packets counts those that it has sent to the outside.
	Packets uint64
	// Connected says that it has a TCP connection to the outside, and so may be waiting for an answer.
	Connected bool
	jobs.Outlook
}

// Activity costs the kernel a walk of the host's TCP table.
func (in *parts) Activity() (a Activity, err error) {
	if a.CPUTime, err = in.sandbox.Cgroup().CPUTime(); err != nil {
		return a, err
	}
	if err = in.sandbox.InProc(a.readNetwork); err == nil && !a.Connected {
		a.Outlook, err = in.tree.Outlook(in.tree.Session(mainSession))
	}
	return a, err
}

// readNetwork fills in what a process's directory in /proc says of its network.
func (a *Activity) readNetwork(dir string) error {
	proc, err := procfs.NewFS(dir)
	if err != nil {
		return err
	}
	devices, devErr := proc.NetDev()
	v4, v4Err := proc.NetTCP()
	v6, v6Err := proc.NetTCP6()
	a.Packets = devices.Total().TxPackets - devices["lo"].TxPackets
	for _, s := range slices.Concat(v4, v6) {
		inside := s.RemAddr.IsLoopback() || s.RemAddr.Equal(net.IP(network.Address.AsSlice()))
		awaits := s.St != unix.BPF_TCP_LISTEN && (s.Inode != 0 || s.TxQueue > 0) // It is open, or closed with bytes to send.
		a.Connected = a.Connected || awaits && !inside
	}
	return errors.Join(devErr, v4Err, v6Err)
}
