package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/test/check/history"
)

// outlast keeps a store's disk stuck for five minutes, in which two workers die.
func outlast(s *scene) {
	for range 2 {
		s.wait(100, 105)
		pastLease(s, "kill")
	}
	s.wait(100, 105)
}

func diskStaysFull(s *scene) {
	s.shrink("full", s.pick("store-2", "store-3"), 0)
	outlast(s)
}

// onOwnDisk moves a node to a file system of its own, plays a story that may freeze that, and moves the node back.
func (s *scene) onOwnDisk(node string, play func(freeze func())) {
	disk := s.c.disk(node)
	image, copied := disk+".img", disk+".copy"
	thaw := func() error { return s.c.run(context.WithoutCancel(s.ctx), "fsfreeze", "--unfreeze", disk) }
	defer func() {
		if s.err != nil { // Nothing is mended then, and the node could not even be killed.
			_, _ = thaw(), unix.Unmount(disk, unix.MNT_DETACH)
		}
	}()
	s.fail("kill", node)
	s.do(func() error { return s.c.run(s.ctx, "mkfs.ext4", "-q", "-d", disk, image, "8G") })
	s.do(func() error {
		return devnum.Guard(func() error { return s.c.run(s.ctx, "mount", "-o", "loop,discard", image, disk) })
	})
	s.do(func() error { return os.Remove(image) })
	s.settle()

	play(func() {
		s.inflict(history.Fault{Kind: history.HungDisk, Node: node}, func() error { return s.c.run(s.ctx, "fsfreeze", "--freeze", disk) }, thaw)
	})
	s.settle()

	s.fail("kill", node)
	s.do(func() error { return s.c.run(s.ctx, "cp", "-a", disk, copied) })
	s.do(func() error { return unix.Unmount(disk, unix.MNT_DETACH) })
	s.do(func() error { return errors.Join(os.RemoveAll(disk), os.Rename(copied, disk)) })
}

func diskHangs(s *scene) {
	s.onOwnDisk("store-1", func(freeze func()) { freeze(); outlast(s) }) // The others' disks are mounts.
}

// workersDiskHangs freezes a busy worker's disk twice: briefly, which must cost nothing, and until its actors run elsewhere.
func workersDiskHangs(s *scene) {
	const node = "worker-1"
	s.onOwnDisk(node, func(freeze func()) {
		for range 5 {
			s.r.Move(s.ctx, s.IntN(1<<20), node)
		}
		s.wait(6, 6.5) // The reboot must excuse nothing that follows.
		freeze()
		s.wait(2, 8)
		s.settle()
		s.wait(6, 6.5)
		freeze()
		s.replaced(node)
		s.wait(0, 2)
	})
}

// disksGoAndReturn starts most or all stores on empty directories, as if their volumes were not mounted, and then on their disks again.
func disksGoAndReturn(s *scene) {
	nodes := s.nodes(onStores)[s.IntN(2):]
	swap := func(step func(disk, name string) error) {
		s.fail("kill", nodes...)
		for _, node := range nodes {
			for _, name := range []string{"meta", "data", "mark"} {
				s.do(func() error { return step(s.c.disk(node), name) })
			}
		}
		s.mend()
	}
	for _, node := range nodes {
		defer s.r.Fault(history.Fault{Kind: "unmounted", Node: node})()
	}
	s.wait(2, 2.5) // Actors that have just been restored finish their fetches.
	swap(func(disk, name string) error {
		return os.Rename(filepath.Join(disk, name), filepath.Join(disk, "away-"+name))
	})
	s.wait(6, 8)
	swap(func(disk, name string) error {
		return errors.Join(os.RemoveAll(filepath.Join(disk, name)), os.Rename(filepath.Join(disk, "away-"+name), filepath.Join(disk, name)))
	})
}
