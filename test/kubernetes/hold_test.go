package kubernetes

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// startingProgram stands for a stet-kube that has yet to catch SIGTERM. It finds the worker gone once its input ends.
const startingProgram = `#!/bin/sh
trap 'exit 2' TERM
echo starting
read -r _
echo gone
`

// checkHoldOutlastsSignals runs a hold's command as a container's first process, and evicts it again and again from its start.
func checkHoldOutlastsSignals(t *testing.T, command []string) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "stet-kube"), []byte(startingProgram), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	hold := exec.CommandContext(t.Context(), command[0], command[1:]...)
	hold.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	in, inErr := hold.StdinPipe()
	out, outErr := hold.StdoutPipe()
	if err := errors.Join(inErr, outErr, hold.Start()); err != nil {
		t.Fatal(err)
	}
	lines, started := bufio.NewScanner(out), make(chan bool, 1)
	go func() { started <- lines.Scan() }()
	for last := false; !last; time.Sleep(10 * time.Millisecond) {
		last = len(started) > 0
		if err := hold.Process.Signal(syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
	}
	<-started
	if err := in.Close(); err != nil {
		t.Fatal(err)
	}
	lines.Scan()
	if err := hold.Wait(); err != nil || lines.Text() != "gone" {
		t.Errorf("the hold has ended before the worker was gone: %v", err)
	}
}
