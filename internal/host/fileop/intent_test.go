package fileop

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/host/fileop/names"
)

// A victim is an operation that was killed.
type victim struct {
	op       Op
	tag, pid string
}

// killAt kills an operation as it makes a system call for the nth time, and reports whether it came so far.
func (h home) killAt(call string, n int, op Op, input string) (_ victim, reached bool) {
	h.Helper()
	cmd, tag := h.command(op, input), rand.Text()
	inject := fmt.Sprintf("inject=%s:error=EIO:signal=KILL:when=%d", call, n)
	tracer := exec.CommandContext(h.Context(), "strace", append([]string{"-e", "trace=getpid," + call, "-e", inject, cmd.Path}, cmd.Args[1:]...)...)
	tracer.Env, tracer.Dir, tracer.ExtraFiles, tracer.Stdin = append(cmd.Env, TagEnv(tag)), cmd.Dir, cmd.ExtraFiles, cmd.Stdin
	trace, err := tracer.CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		h.Skip(err)
	}
	pid := "1" // It has made no draft unless it has asked for its pid.
	if _, rest, asked := strings.Cut(string(trace), "getpid()"); asked {
		pid = strings.Fields(rest)[1]
	}
	return victim{op, tag, pid}, strings.Contains(string(trace), "killed by SIGKILL")
}

// finish does what a restart does for an operation that ran until then.
func (h home) finish(v victim) {
	h.Helper()
	h.finishAs(names.AfterRestart, v)
}

func (h home) finishAs(when string, v victim) {
	h.Helper()
	args := Finisher(v.op.Args(), nil)
	cmd := h.command(Op{Kind(args[1]), args[2], when + v.pid}, "")
	cmd.Env = append(cmd.Env, TagEnv(v.tag))
	must(h.T, cmd.Run())
	for _, dir := range []string{"/", "/tmp/"} {
		if _, err := os.Lstat(dir + ".stet-intent-" + v.tag); err == nil {
			h.Errorf("a record is left in %s", dir)
		}
	}
}

func bundleOf(fields ...string) string {
	var bundle []byte
	for _, field := range fields {
		bundle = append(binary.LittleEndian.AppendUint32(bundle, uint32(len(field))), field...)
	}
	return string(bundle)
}

// atEveryStep kills an operation at each call that changes a file. Once that is finished, show must print one of the outcomes, and each of them at some step.
func (h home) atEveryStep(prepare string, op Op, input, show string, outcomes ...string) {
	h.Helper()
	seen := map[string]bool{}
	for _, call := range []string{"write", "pwrite64", "ftruncate", "linkat", "symlinkat", "renameat", "unlinkat"} {
		for n := 1; ; n++ {
			h.sh(prepare)
			v, reached := h.killAt(call, n, op, input)
			if !reached {
				break
			}
			h.finish(v)
			got := h.sh(show)
			if seen[got] = true; !slices.Contains(outcomes, got) {
				h.Fatalf("killed at %s number %d, it leaves %q", call, n, got)
			}
		}
	}
	if len(seen) != len(outcomes) {
		h.Errorf("the outcomes were only %v", seen)
	}
}

func TestARestartLeavesEachFileOfABulkUploadWhole(t *testing.T) {
	h := newHome(t)
	h.atEveryStep("rm -f *; echo old and more | tee f g; ln g link", Op{WriteMany, ".", InPlace}, bundleOf(h.dir+"/f", "F\n", h.dir+"/g", "G\n"),
		"cat f g; cmp g link; ls -A", "old and more old and more f g link", "F old and more f g link", "F G f g link")
}

func TestARestartLeavesATreeOnOneSideOfItsMove(t *testing.T) {
	h := newHome(t)
	other, err := os.MkdirTemp("/dev/shm", "move") //nolint:usetesting // It must be on another mount.
	must(t, err)
	defer os.RemoveAll(other)
	h.sh("ln -s " + other + " other")
	h.atEveryStep("rm -rf tree other/tree; mkdir tree; echo 1 | tee tree/f tree/g", Op{Rename, "tree", "other/tree"}, "",
		"find -L . -mindepth 1 | LC_ALL=C sort", "./other ./tree ./tree/f ./tree/g", "./other ./other/tree ./other/tree/f ./other/tree/g")
}

func TestARestartSparesAFileThatHasReplacedTheOneOfAnUpload(t *testing.T) {
	h := newHome(t)
	h.sh("echo old and more >f; ln f link")
	v, _ := h.killAt("ftruncate", 1, Op{Write, "f", InPlace}, "new\n")
	_, err := h.run(Op{Write, "f", ""}, "confirmed\n")
	must(t, err)
	h.finish(v)
	if got := h.sh("cat f link; ls -A"); got != "confirmed new f link" {
		t.Errorf("it leaves %q", got)
	}
}

func TestAKilledUploadIsFinishedForThoseWhoHaveItsFileOpen(t *testing.T) {
	h := newHome(t)
	h.sh("echo old and more >f")
	open, err := os.Open(h.dir + "/f")
	must(t, err)
	defer open.Close()
	v, _ := h.killAt("ftruncate", 1, Op{Write, "f", InPlace}, "new\n")
	h.finishAs(names.AfterKill, v)
	if got, err := io.ReadAll(open); string(got) != "new\n" || h.sh("ls -A") != "f" {
		t.Errorf("they read %q, %v, beside %s", got, err, h.sh("ls -A"))
	}
}

func TestARestartFinishesNoDraftOfAnEarlierWriterWithThatPid(t *testing.T) {
	h := newHome(t)
	h.sh("echo old | tee f g")
	earlier, _ := h.killAt("ftruncate", 1, Op{Write, "f", InPlace}, "stale\n")
	h.finish(victim{Op{Write, "g", InPlace}, "later", earlier.pid})
	if got := h.sh("cat g"); got != "old" {
		t.Errorf("the other file has %q", got)
	}
}

func TestABulkUploadTakesOwnersAsACommandDoesAndOnlyAbsolutePaths(t *testing.T) {
	h := newHome(t)
	for owner, want := range map[string]string{"54321": "54321:0", "54321:54322": "54321:54322", "root:54322": "0:54322", "54321:root": "54321:0"} {
		_, err := h.run(Op{WriteMany, owner, ""}, bundleOf(h.dir+"/f", ""))
		if got := h.sh("stat -c %u:%g f; rm f"); err != nil || got != want {
			t.Errorf("the file of %s belongs to %s: %v", owner, got, err)
		}
	}
	_, err := h.run(Op{WriteMany, ".", ""}, bundleOf(h.dir+"/f", "", "relative", ""))
	if left := h.sh("ls -A"); err == nil || left != "" {
		t.Errorf("a relative path gives %v, and leaves %q", err, left)
	}
}

func TestAWriteToAnothersFileInAStickyDirectoryLeavesNoRecord(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root to act as another user")
	}
	h := newHome(t)
	h.sh("echo old >f; chmod 666 f; chmod 1777 .; chmod 711 ..")
	cmd := h.command(Op{Write, "f", InPlace}, "new\n")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 54321, Gid: 54321}}
	must(t, cmd.Run())
	if got := h.sh("cat f; ls -A"); got != "new f" {
		t.Errorf("it leaves %q", got)
	}
}
