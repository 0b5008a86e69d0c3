// It reads its processor time without pause, fails if that goes back, and answers each line.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"os"
	"runtime/pprof"
	"syscall"
	"time"
	"unsafe"
)

func clocks() [3]time.Duration {
	const processTime = 2
	var usage syscall.Rusage
	var times syscall.Tms
	var clock syscall.Timespec
	_, _, wall := syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 0, uintptr(unsafe.Pointer(&clock)), 0)
	_, _, used := syscall.Syscall(syscall.SYS_CLOCK_GETTIME, processTime, uintptr(unsafe.Pointer(&clock)), 0)
	_, _, fault := syscall.Syscall(syscall.SYS_CLOCK_GETTIME, processTime, 1, 0)
	_, err := syscall.Times(&times)
	if wall != 0 || used != 0 || fault != syscall.EFAULT || err != nil ||
		syscall.Getrusage(77, &usage) != syscall.EINVAL || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		log.Fatal("a call has the wrong result")
	}
	return [3]time.Duration{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), time.Duration(times.Utime+times.Stime) * 10 * time.Millisecond, time.Duration(clock.Nano())}
}

func main() {
	if err := pprof.StartCPUProfile(io.Discard); err != nil {
		log.Fatal(err)
	}
	asked := make(chan bool)
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			asked <- true
		}
	}()
	for last := clocks(); ; {
		now := clocks()
		for i := range now {
			if now[i] < last[i] {
				log.Fatalf("%v came after %v", now, last)
			}
		}
		if last = now; now[2] > 200*time.Millisecond {
			select {
			case <-asked:
				fmt.Println("ok")
			default:
			}
		}
	}
}
