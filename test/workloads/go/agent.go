// Command agent is a self-checking agent. workloads.go describes what it does.
package main

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"
)

const (
	chunk, perMiB = 16384, 64
	toolLoop      = `while read -r n; do [ "$(wc -c <transcript)" -ge "$n" ] || touch torn; done`
)

type mark struct {
	Ms   int64 `json:"ms"`
	Turn int   `json:"turn"`
}

type agent struct {
	marks  [256]mark
	marked int

	mu                    sync.Mutex
	rate, debt            float64
	sleep, gap            time.Duration
	mask                  uint64
	silent                bool
	scratch               []byte
	context               [][]byte
	versions              []int
	sums                  []uint32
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
	a := &agent{scratch: make([]byte, chunk), silent: setting("SILENT", "0") == 1}
	a.setPace(setting("RATE_KIB", "5120"), setting("SLEEP_MS", "1"))
	tool := exec.Command("sh", "-c", toolLoop)
	a.tool = must(tool.StdinPipe())
	must(0, tool.Start())
	a.mask = uint64(15+240*setting("DENSE", "0")) * 0x0101010101010101
	a.context = make([][]byte, setting("MEMORY_MIB", "64")*perMiB)
	a.versions = make([]int, len(a.context)+setting("FILES_MIB", "64")*perMiB)
	a.sums = make([]uint32, len(a.versions))
	must(0, os.Mkdir("work", 0o755))
	var file []byte
	for i := range a.versions {
		if i < len(a.context) {
			a.context[i] = a.renew(i, make([]byte, chunk))
		} else if file = append(file, a.renew(i, a.scratch)...); len(file) == perMiB*chunk {
			must(0, os.WriteFile(a.fileOf(i), file, 0o644))
			file = file[:0]
		}
	}
	a.transcript, a.last = must(os.Create("transcript")), time.Now()
	return a
}

func (a *agent) fileOf(i int) string { return fmt.Sprint("work/", (i-len(a.context))/perMiB) }

func (a *agent) setPace(rateKiB, restMs int) {
	a.rate, a.sleep = float64(rateKiB)/16, time.Duration(restMs)*time.Millisecond
}

// pick chooses one of n chunks, and a few far more often than the rest.
func pick(n int) int {
	u := rand.Float64()
	return int(float64(n)*u*u*u) * 1000003 % n
}

func (a *agent) sumOf(i int, content []byte) uint32 {
	return crc32.ChecksumIEEE(content) + uint32(a.versions[i])
}

// renew makes new content for chunk i.
func (a *agent) renew(i int, content []byte) []byte {
	for line := content; len(line) > 0; line = line[64:] {
		for at := 0; at < 32; at += 8 {
			binary.LittleEndian.PutUint64(line[at:], rand.Uint64()&a.mask)
		}
		copy(line[32:], "ABCDEFGHIJKLMNOPQRSTUVWXYZ012345")
	}
	a.sums[i] = a.sumOf(i, content)
	return content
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
	a.require(a.sumOf(i, found) == a.sums[i], fmt.Sprint("chunk ", i, " is wrong"))
	if rewrite {
		a.versions[i]++
		a.writes++
		if a.renew(i, found); file != nil {
			must(file.WriteAt(found, at))
		}
	}
}

// step makes one turn, and returns the rest that follows it.
func (a *agent) step() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if now.UnixMilli()-a.marks[a.marked].Ms >= 200 {
		a.marked = (a.marked + 1) % len(a.marks)
		a.marks[a.marked] = mark{now.UnixMilli(), a.turn}
	}
	a.gap = max(a.gap, now.Sub(a.last)-a.sleep)
	a.debt, a.last = min(a.debt+now.Sub(a.last).Seconds()*a.rate, perMiB), now
	for range 50000 {
		a.thought = a.thought*1103515245 + 12345
	}
	for ; a.debt >= 1; a.debt-- {
		if a.writes%8 == 7 {
			a.visit(len(a.context)+pick(len(a.versions)-len(a.context)), true)
		} else {
			a.visit(pick(len(a.context)), true)
		}
	}
	a.turn++
	a.history[a.turn%len(a.history)] = fmt.Sprint("thought ", a.thought)
	a.require(must(os.Stat("transcript")).Size() == int64(a.written), "the transcript disagrees with memory")
	if !a.silent {
		a.written += must(fmt.Fprintln(a.transcript, a.turn))
	}
	if a.rate > 0 && now.Sub(a.lastTool) > time.Second {
		a.lastTool = now
		must(fmt.Fprintln(a.tool, a.written))
	}
	return a.sleep
}

func (a *agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var rateKiB, restMs int
	if _, err := fmt.Sscanf(r.URL.Path, "/pace/%d/%d", &rateKiB, &restMs); err == nil {
		a.setPace(rateKiB, restMs)
	}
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
	report := map[string]any{"turn": a.turn, "gap_ms": a.gap.Seconds() * 1000, "bad": a.bad}
	if r.URL.Path == "/marks" {
		report["marks"] = a.marks
	}
	_ = json.NewEncoder(w).Encode(report)
	a.gap = 0
}

func main() {
	a := newAgent()
	go func() {
		for {
			time.Sleep(a.step())
		}
	}()
	log.Fatal(http.ListenAndServe("127.0.0.1:8080", a))
}
