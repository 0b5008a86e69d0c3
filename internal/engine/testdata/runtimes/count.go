// Counts in memory, in a file, through a child process and in a spinning goroutine until its input ends.
package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
)

func main() {
	go func() {
		io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	var spins atomic.Int64
	go func() {
		for { // Only a signal can preempt this for the collector.
			spins.Add(1)
		}
	}()
	file, _ := os.Create("log")
	for seen := []string{}; ; time.Sleep(2 * time.Millisecond) {
		n := len(seen) + 1
		seen = append(seen, fmt.Sprint(n))
		file.WriteString("x")
		if info, err := os.Stat("log"); err != nil || info.Size() != int64(n) {
			log.Fatal("file: ", err)
		}
		if n%8 == 0 {
			if out, err := exec.Command("echo", seen[n-1]).Output(); string(out) != seen[n-1]+"\n" {
				log.Fatal("child: ", err)
			}
		}
		runtime.GC()
		fmt.Println("tick")
	}
}
