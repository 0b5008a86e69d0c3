// Reaper checks that each of Go's ways to wait returns what a child had used before a restore, and counts it once.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const burn = 200 * time.Millisecond

func used(who int) time.Duration {
	var r syscall.Rusage
	must(syscall.Getrusage(who, &r))
	return sum(&r)
}

func sum(r *syscall.Rusage) time.Duration { return time.Duration(r.Utime.Nano() + r.Stime.Nano()) }

func must(err error) {
	if err != nil {
		log.Fatal("FAIL: ", err)
	}
}

func expect(got, want time.Duration) {
	if got < want-30*time.Millisecond || got > want+150*time.Millisecond {
		log.Fatalf("FAIL: %v for %v", got, want)
	}
}

// start returns a child that has burnt, and what ends it.
func start() (*exec.Cmd, io.Closer) {
	child := exec.Command(os.Args[0], "child")
	in, err := child.StdinPipe()
	must(err)
	out, err := child.StdoutPipe()
	must(err)
	must(child.Start())
	_, err = out.Read(make([]byte, 1))
	must(err)
	return child, in
}

func byPackage(child *exec.Cmd) {
	must(child.Wait())
	expect(child.ProcessState.UserTime()+child.ProcessState.SystemTime(), burn)
}

func byWait4(child *exec.Cmd) {
	var r syscall.Rusage
	_, err := syscall.Wait4(child.Process.Pid, nil, 0, &r)
	must(err)
	expect(sum(&r), burn)
}

func main() {
	in := bufio.NewReader(os.Stdin)
	if len(os.Args) > 1 {
		for used(syscall.RUSAGE_SELF) < burn {
		}
		fmt.Println()
		_, _ = in.ReadByte()
		return
	}
	var ends []io.Closer
	restored, done := make(chan struct{}), make(chan struct{})
	for _, reap := range []func(*exec.Cmd){byPackage, byWait4} {
		early, end1 := start()
		late, end2 := start()
		ends = append(ends, end1, end2)
		go func() { reap(early); done <- struct{}{} }()
		go func() { <-restored; reap(late); done <- struct{}{} }()
	}
	for range 2 {
		fmt.Println("<<checkpoint>>")
		_, _ = in.ReadByte()
	}
	close(restored)
	for _, end := range ends {
		must(end.Close())
		<-done
	}
	expect(used(syscall.RUSAGE_CHILDREN), 4*burn)
}
