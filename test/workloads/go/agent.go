// Command agent is a self-checking agent. workloads.go describes what it does.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"
)

const (
	chunk, perMiB, poolSize = 16384, 64, 16 << 20
	toolLoop                = `while read -r n; do [ "$(wc -c <transcript)" -ge "$n" ] || touch torn; done`
)

type agent struct {
	mu                    sync.Mutex
	rate, debt            float64
	sleep, gap            time.Duration
	pool, scratch         []byte
	context               [][]byte
	versions              []int
	history               [1000]string
	tool                  io.Writer
	transcript            *os.File
	turn, writes, written int
	thought               uint32
	last, lastTool        time.Time
	bad                   string
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func setting(name, otherwise string) int {
	return must(strconv.Atoi(cmp.Or(os.Getenv(name), otherwise)))
}

func newAgent() *agent {
	a := &agent{pool: make([]byte, poolSize), scratch: make([]byte, chunk)}
	a.rate, a.sleep = float64(setting("RATE_KIB", "5120"))/16, time.Duration(setting("SLEEP_MS", "1"))*time.Millisecond
	tool := exec.Command("sh", "-c", toolLoop)
	a.tool = must(tool.StdinPipe())
	must(0, tool.Start())
	mask := byte(15 + 240*setting("DENSE", "0"))
	for i := range a.pool {
		if a.pool[i] = byte(65 + i&31); i&32 == 0 {
			a.pool[i] = byte(rand.Uint32()) & mask
		}
	}
	a.context = make([][]byte, setting("MEMORY_MIB", "64")*perMiB)
	a.versions = make([]int, len(a.context)+setting("FILES_MIB", "64")*perMiB)
	must(0, os.Mkdir("work", 0o755))
	var file []byte
	for i := range a.versions {
		if i < len(a.context) {
			a.context[i] = bytes.Clone(a.expected(i))
		} else if file = append(file, a.expected(i)...); len(file) == perMiB*chunk {
			must(0, os.WriteFile(a.fileOf(i), file, 0o644))
			file = file[:0]
		}
	}
	a.transcript, a.last = must(os.Create("transcript")), time.Now()
	return a
}

func (a *agent) fileOf(i int) string { return fmt.Sprint("work/", (i-len(a.context))/perMiB) }

func (a *agent) expected(i int) []byte {
	return a.pool[(i*1000003+a.versions[i]*7919)%(poolSize-chunk):][:chunk]
}

func (a *agent) require(holds bool, problem string) {
	if !holds {
		a.bad = cmp.Or(a.bad, problem)
	}
}

// visit checks a chunk, and perhaps gives it a new version.
func (a *agent) visit(i int, rewrite bool) {
	found, at := a.scratch, int64(i%perMiB*chunk)
	var file *os.File
	if i < len(a.context) {
		found = a.context[i]
	} else {
		file = must(os.OpenFile(a.fileOf(i), os.O_RDWR, 0))
		defer file.Close()
		must(file.ReadAt(found, at))
	}
	a.require(bytes.Equal(found, a.expected(i)), fmt.Sprint("chunk ", i, " is wrong"))
	if rewrite {
		a.versions[i]++
		a.writes++
		if copy(found, a.expected(i)); file != nil {
			must(file.WriteAt(found, at))
		}
	}
}

func (a *agent) step() {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.gap = max(a.gap, now.Sub(a.last)-a.sleep)
	a.debt, a.last = min(a.debt+now.Sub(a.last).Seconds()*a.rate, perMiB), now
	for range 50000 {
		a.thought = a.thought*1103515245 + 12345
	}
	for ; a.debt >= 1; a.debt-- {
		if a.writes%8 == 7 {
			a.visit(len(a.context)+rand.Intn(len(a.versions)-len(a.context)), true)
		} else {
			a.visit(rand.Intn(len(a.context)), true)
		}
	}
	a.turn++
	a.history[a.turn%len(a.history)] = fmt.Sprint("thought ", a.thought)
	a.require(must(os.Stat("transcript")).Size() == int64(a.written), "the transcript disagrees with memory")
	a.written += must(fmt.Fprintln(a.transcript, a.turn))
	if a.rate > 0 && now.Sub(a.lastTool) > time.Second {
		a.lastTool = now
		must(fmt.Fprintln(a.tool, a.written))
	}
}

func (a *agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.URL.Path == "/check" {
		sum := 0
		for i, version := range a.versions {
			a.visit(i, false)
			sum += version
		}
		a.require(sum == a.writes, "the versions disagree with their count")
		_, err := os.Stat("torn")
		a.require(err != nil, "the tool shell disagrees")
		a.last = time.Now()
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"turn": a.turn, "gap_ms": a.gap.Seconds() * 1000, "bad": a.bad})
	a.gap = 0
}

func main() {
	a := newAgent()
	go func() {
		for {
			a.step()
			time.Sleep(a.sleep)
		}
	}()
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", a))
}
