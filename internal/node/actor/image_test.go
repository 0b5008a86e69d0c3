package actor

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func TestAForksCopyOfItsParentGivesWayOnAFullDisk(t *testing.T) {
	const size = 8 << 20
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	disk := t.TempDir()
	must(unix.Mount("disk", disk, "tmpfs", 0, "size=256m"))
	defer func() { must(unix.Unmount(disk, unix.MNT_DETACH)) }()
	ledger := capacity.New(disk, nil)
	ledger.Look()
	c, err := openImageCache(filepath.Join(disk, "images"), nil, ledger)
	must(err)
	hold := func(build string, optional int64) context.Context {
		kept, err := c.hold(t.Context(), want{build: build, optional: optional, locate: func(context.Context) (format.Ref, error) {
			return format.Ref{}, errors.New("the test stocks it")
		}})
		must(err)
		return kept
	}
	image, parent := hold("image", 0), hold("parent", size)
	if parent.Err() != nil || hold("too large", 256<<20).Err() == nil {
		t.Fatal("a copy is refused that fits, or is made that does not")
	}
	must(errors.Join(os.WriteFile(c.cache("image")+"/pack", make([]byte, size), 0o600), os.WriteFile(c.cache("parent")+"/pack", make([]byte, size), 0o600)))
	must(os.WriteFile(filepath.Join(disk, "volumes"), make([]byte, 256<<20-3*size), 0o600))
	for looks := 0; parent.Err() == nil; looks++ {
		if ledger.Look(); looks > 10_000 {
			t.Fatal("the parent's copy stays")
		}
		time.Sleep(time.Millisecond)
	}
	must(image.Err())
}

func TestAForksCopyThatCannotBeFinishedIsGivenUp(t *testing.T) {
	ledger := capacity.New(t.TempDir(), nil)
	ledger.Look()
	c, err := openImageCache(t.TempDir(), nil, ledger)
	if err != nil {
		t.Fatal(err)
	}
	kept, err := c.hold(t.Context(), want{build: "parent", optional: 1, locate: func(context.Context) (format.Ref, error) { return format.Ref{}, unix.ENOSPC }})
	select {
	case <-kept.Done():
	case <-time.After(time.Minute):
		t.Errorf("it is kept: %v", err)
	}
}
