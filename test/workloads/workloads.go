// Package workloads holds the self-checking agent programs that tests and benchmarks run.
//
// Each keeps a context in memory and a workspace of files, both in chunks whose
// versions and checksums are in memory. Turn after turn it thinks, rewrites chunks at a
// set rate (checking each first), extends a transcript and feeds a tool shell.
// A scattered hundredth of the chunks gets a fifth of the writes, and an eighth gets half.
// Every write has new random data, which compresses about 3 to 1, or under 2 to 1 when dense.
// Once filled, an agent answers on port 8080 with a [Report]:
//
//	/status         at once
//	/check          after comparing all its memory and files
//	/pace/KIB/MS    after taking that rate, and that rest between turns
//	/marks          at once, with its own record of its last turns
//	/burst/N        after noting that it is to have begun N bursts; only the C agent
//
// In a burst a compiler runs, and then eight new processes that write new memory and new files, and check them.
// Until they end, the agent rewrites its own state at the hot rate.
//
// The shell agent has a build loop with git and a compiler for its turns. It keeps no marks.
package workloads

import (
	"archive/tar"
	"bytes"
	"embed"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
)

// Port is where an agent answers.
const Port = 8080

//go:embed node python go java c shell
var sources embed.FS

// A Language is one agent program.
type Language struct {
	Name string
	// Command builds and runs it in /app.
	Command []string
}

// Languages lists every agent.
var Languages = []Language{
	{"c", []string{"sh", "-c", "cc -O2 -o agent agent.c && exec ./agent"}},
	{"go", []string{"sh", "-c", "CGO_ENABLED=0 go build -o agent agent.go && exec ./agent"}},
	{"java", []string{"java", "-XX:MaxRAMPercentage=60", "Agent.java"}},
	{"node", []string{"node", "agent.js"}},
	{"python", []string{"python3", "agent.py"}},
	{"shell", []string{"bash", "agent.sh"}},
}

// Find returns the agent in the named language.
func Find(name string) (Language, error) {
	i := slices.IndexFunc(Languages, func(l Language) bool { return l.Name == name })
	if i < 0 {
		return Language{}, fmt.Errorf("no workload %q: use c, go, java, node, python or shell", name)
	}
	return Languages[i], nil
}

// Archive returns the agent's files as a tar archive for /app.
func (l Language) Archive() (io.Reader, error) {
	dir, err := fs.Sub(sources, l.Name)
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	if err := w.AddFS(dir); err != nil {
		return nil, err
	}
	return &archive, w.Close()
}

// CopyTo writes the agent's files into a directory.
func (l Language) CopyTo(dir string) error {
	files, err := fs.Sub(sources, l.Name)
	if err != nil {
		return err
	}
	return os.CopyFS(dir, files)
}

// A Load is an agent's size and pace.
type Load struct {
	MemoryMiB, FilesMiB int
	// RateMiB is the state changed each second, an eighth of it in files.
	RateMiB float64
	// SleepMs is the rest between turns. With 0 the agent uses a whole core.
	SleepMs int
	Dense   bool
	// Silent leaves out the transcript.
	Silent bool
	// BurstMiB is the new memory that each burst writes. It writes as much to new files, which replace the last burst's.
	BurstMiB int
}

// Env returns the environment that gives an agent this load.
func (l Load) Env() []string {
	bit := map[bool]int{true: 1}
	return []string{
		fmt.Sprint("MEMORY_MIB=", l.MemoryMiB), fmt.Sprint("FILES_MIB=", l.FilesMiB),
		fmt.Sprint("RATE_KIB=", int(l.RateMiB*1024)), fmt.Sprint("SLEEP_MS=", l.SleepMs),
		fmt.Sprint("DENSE=", bit[l.Dense]), fmt.Sprint("SILENT=", bit[l.Silent]), fmt.Sprint("BURST_MIB=", l.BurstMiB),
	}
}

// PacePath returns the path that gives a running agent this load's rate and rest.
func (l Load) PacePath() string { return fmt.Sprintf("/pace/%d/%d", int(l.RateMiB*1024), l.SleepMs) }

// A Report is an agent's answer.
type Report struct {
	// Turn counts the turns so far.
	Turn uint64 `json:"turn"`
	// GapMs is the longest that one turn took, less its rest, since the last report.
	GapMs float64 `json:"gap_ms"`
	// Bad is the first disagreement that the agent ever found, or empty.
	Bad string `json:"bad"`
	// Marks are the agent's last 256 notes of its turn, at least 0.2 s apart, and in no order. Only /marks has them.
	Marks []Mark `json:"marks"`
	// Bursts counts the bursts that have ended. The last ended at BurstEndMs, in Unix time.
	Bursts     int   `json:"bursts"`
	BurstEndMs int64 `json:"burst_end_ms"`
}

// A Mark says how many turns an agent had made at a Unix time.
type Mark struct {
	Ms   int64  `json:"ms"`
	Turn uint64 `json:"turn"`
}
