package nest_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
)

// inBubblewrap returns the command that runs a script in a sandbox.
func inBubblewrap(script string) []string {
	return append(strings.Fields("bwrap --unshare-all --ro-bind / / --dev /dev --proc /proc --tmpfs /tmp --chdir /tmp sh -ec"), script)
}

func TestOnlyAWorkerThatAllowsSandboxesRestoresOne(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	a.Start("sleep", "1000")
	out := a.Start(inBubblewrap("echo ready; read a")...)
	out.Expect("ready\n")
	// Releases before 5 refuse every stamp but 1.
	if cut := a.Cut(); !engine.HasNesting(cut.Needs) || !strings.Contains(string(cut.State), "Version\x05") {
		t.Error("a cut with a sandbox does not say so")
	}
	a.Flat = true
	if err := a.TryRestore(); err == nil || !strings.Contains(err.Error(), "nested_sandboxes") {
		t.Errorf("a restore without sandboxes gave %v", err)
	}
	a.Flat = false
	a.Failover()
	out.Send("\n")
	out.Succeed()
	a.Start("sh", "-c", "while grep -qsx bwrap /proc/*/comm; do sleep 0.01; done").Succeed() // The sandbox's init ends last.
	if cut := a.Cut(); engine.HasNesting(cut.Needs) {
		t.Error("a cut needs sandboxes after the last has ended")
	}
	a.Flat = true
	a.Failover()
	a.Start("sh", "-c", "! unshare -U true").Succeed()
}

func TestStartTimesInASandboxOutlastARestartOfTheWorker(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start(inBubblewrap(`while read -r _; do cut -d " " -f 1,4-6,22 /proc/$$/stat; done`)...)
	out.Send("\n")
	out.Expect("\n")
	first := out.String()
	for i, step := range []func(){a.Move, func() { a.Detach(); a.Attach() }, a.Move} {
		step()
		out.Send("\n")
		out.ExpectCount(first, i+2)
	}
}

func TestAPauseReadsNoLargeFileOfATmpfsThatIsAtRest(t *testing.T) {
	t.Parallel()
	a := withRealTmpfs(t)
	out := a.Start(inBubblewrap(`head -c 32m /dev/urandom >large; echo ready
read a; printf changed 1<>large; md5sum large >sum; echo changed; read a; md5sum -c sum`)...)
	out.Expect("ready\n")
	if hashed := a.Cut().Hashed; hashed > 0 {
		t.Errorf("the pause hashed %d bytes", hashed)
	}
	out.Send("\n")
	out.Expect("changed\n")
	a.Move()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestATmpfsWithManyFilesIsSaved(t *testing.T) {
	t.Parallel()
	a := withRealTmpfs(t)
	out := a.Start(inBubblewrap(`mkdir small medium large
seq 17000 | split -l 1 -a 4 - small/; seq 6000000 | split -b 20000 -a 4 - medium/
seq 1100 | split -l 1 -a 4 - large/; truncate -s 1025K large/*
sum() { find small medium large -type f | sort | xargs cat | cksum; du -s small medium large; }
echo ready; read a; printf changed 1<>medium/aaab; rm medium/aaac; seq 9000 >>small/aaab; truncate -s 5 medium/aaad
before=$(sum); echo changed; read a; test "$before" = "$(sum)"`)...)
	out.Expect("ready\n")
	a.Move()
	out.Send("\n")
	out.Expect("changed\n")
	if cut := a.Cut(); a.Written > 1<<20 || cut.Hashed > 1<<20 {
		t.Errorf("after few changes a cut wrote %d bytes, and its pause hashed %d", a.Written, cut.Hashed)
	}
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

func TestAMountThatAWorkerHasLeftIsMadeByTheNext(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start("sh", "-c", "while bwrap --unshare-user --ro-bind / / "+strings.Repeat("--tmpfs /tmp ", 20)+"true; do echo lap; done")
	for range 20 {
		out.ExpectCount("lap\n", strings.Count(out.String(), "lap\n")+1)
		time.Sleep(10 * time.Millisecond) // That is most likely among the mounts.
		a.Detach()
		a.Attach()
	}
}

func TestAPlainProgramsNetlinkSocketStaysInItsNetworkThroughRestarts(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.StartC("testdata/netlink.c")
	for range 40 {
		out.ExpectCount("lap\n", strings.Count(out.String(), "lap\n")+2)
		a.Detach()
		a.Attach()
	}
}

func TestAVeryDeepMountOfATmpfsIsRefused(t *testing.T) {
	t.Parallel()
	a := withRealTmpfs(t)
	a.Start("unshare", "-Urm", "sh", "-ec", `mount -t tmpfs none /mnt; cd /mnt
perl -e 'mkdir "d" and chdir "d" or die for 1..3000; syscall(165, $from = ".", $to = "/tmp", 0, 4096, 0) and die'
cd /; umount /mnt; echo ready; read a`).Expect("ready\n")
	if _, err := a.TryCut(engine.CutOptions{}, false); err == nil || !strings.Contains(err.Error(), "directories deep") {
		t.Errorf("the cut gave %v", err)
	}
}

// No restore could open or map such a file again.
func TestAUseThatItsMountHasSinceForbiddenIsRefused(t *testing.T) {
	t.Parallel()
	for flag, use := range map[string]string{
		"noexec": `mount --bind /bin/sleep /tmp/f; /tmp/f 1000 & until grep -qx f /proc/$!/comm && grep -q sleeping /proc/$!/status; do :; done`,
		"nodev":  "mount --bind /dev/zero /tmp/f; exec 3</tmp/f",
	} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			a := newActor(t)
			out := a.Start("unshare", "-Urm", "sh", "-ec", "touch /tmp/f; "+use+`; echo ready; read a
mount -o remount,bind,$0 /tmp/f; echo forbidden; read a; mount -o remount,bind,${0#no} /tmp/f; echo allowed; read a`, flag)
			out.Expect("ready\n")
			a.Cut()
			out.Send("\n")
			out.Expect("forbidden\n")
			if _, err := a.TryCut(engine.CutOptions{}, false); err == nil || !strings.Contains(err.Error(), flag) {
				t.Fatalf("the cut gave %v", err)
			}
			out.Send("\n")
			out.Expect("allowed\n")
			a.Move()
		})
	}
}

func TestADirectoryThatTheNewHostLacksLeadsOutOfNoSandbox(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("/usr/lib", "stet-test-")
	if err = errors.Join(err, os.Chmod(dir, 0o755)); err != nil {
		t.Fatal(err)
	}
	defer os.Remove(dir)
	a := newActor(t)
	out := a.Start(inBubblewrap("cd " + dir + "; exec 3<.; echo ready; read a; ! touch ../escaped && ! touch /dev/fd/3/../escaped")...)
	out.Expect("ready\n")
	a.Hold()
	os.Remove(dir)
	a.Failover()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func BenchmarkPause(b *testing.B) {
	engine.CrossCheck = false
	const rest = "echo ready; sleep 1000"
	files := func(n int) []string { return inBubblewrap(fmt.Sprintf("seq %d | split -l 1 -a 4; %s", n, rest)) }
	for name, command := range map[string][]string{
		"denied": {"sh", "-c", rest}, "none": {"sh", "-c", rest}, "bubblewrap": inBubblewrap(rest),
		"1200 processes": inBubblewrap("for i in $(seq 1200); do sleep 1000 & done; " + rest),
		"headers":        inBubblewrap("cp -r /usr/include .; " + rest), "1000 files": files(1000), "8000 files": files(8000), "256 MiB": inBubblewrap("head -c 256m /dev/urandom >large; " + rest),
	} {
		b.Run(name, func(b *testing.B) {
			a := withRealTmpfs(b)
			a.Flat = name == "denied"
			a.Start(command...).Expect("ready\n")
			a.Hold()
			began := time.Now()
			a.Failover()
			restore := time.Since(began)
			var pauses []time.Duration
			for b.Loop() {
				pauses = append(pauses, a.Cut().Pause)
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1000, "ms/pause")
			b.ReportMetric(pauses[0].Seconds()*1000, "ms/best")
			b.ReportMetric(restore.Seconds()*1000, "ms/failover")
		})
	}
}
