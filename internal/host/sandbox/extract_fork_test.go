package sandbox

import (
	"archive/tar"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// A program must run as soon as it is copied, although other goroutines start processes.
func TestExtractedProgramIsNotBusy(t *testing.T) {
	dir := t.TempDir()
	top, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer top.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // only the fork matters
			}
		})
	}
	for range 300 {
		h := &tar.Header{Typeflag: tar.TypeReg, Name: "program", Mode: 0o755}
		if err := extractEntry(h, strings.NewReader("#!/bin/sh\n"), top, nil); err != nil {
			t.Fatal(err)
		}
		if err := exec.Command(filepath.Join(dir, h.Name)).Run(); err != nil {
			t.Fatal(err)
		}
	}
}
