package fds_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/host/volume"
)

// runScenarios serves each scenario that a C file lists.
func runScenarios(t *testing.T, file string) {
	source, err := os.ReadFile(file)
	check(t, err)
	program := enginetest.CompileC(t, file)
	for _, m := range regexp.MustCompile(`\bS\((\w+)\)`).FindAllSubmatch(source, -1) {
		t.Run(string(m[1]), func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", program)
			a.Start("/app/program", string(m[1])).Serve()
		})
	}
}

func TestChangedHostFiles(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/changed.c")
	for _, name := range []string{
		"overwritten", "truncated", "moved", "upgraded", "packaged", "deleted", "numbers", "numbers_elsewhere", "watched_links",
		"watched_copy", "owners_flags", "owners_lease", "locked_twins", "locked_original", "leased_copy", "running_copy", "numbers_without_room",
		"marks_without_room", "numbers_of_the_rest", "numbers_in_a_new_directory", "numbers_with_a_deleted_name",
		"rest_after_a_rename", "rest_after_a_rotation", "rest_after_a_link", "rest_after_a_directory_moved", "numbers_after_an_exchange",
		"leased_and_deleted", "reserve", "rename_without_room", "packed_attributes", "rights", "large_without_room", "rest_beside_a_large_file",
		"rest_beside_many_files", "many_leases", "rest_after_a_succession", "rest_after_a_directory_took_the_name", "rest_after_a_package_was_replaced",
		"rest_beside_a_deep_tree", "rest_after_an_exchange", "rest_after_an_exchange_of_links", "odd_shapes", "many_without_inodes", "linked_without_inodes",
		"rest_beside_buried_files", "rest_after_many_lost_their_directory", "rest_after_a_rename_into_a_multitude", "socket_without_inodes",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := hostDir(t)
			install := func(name string, content []byte) {
				check(t, os.WriteFile(dir+"/new", content, 0o755))
				check(t, os.Rename(dir+"/new", dir+"/"+name))
			}
			for _, name := range []string{"a", "b", "c", "f"} {
				install(name, bytes.Repeat([]byte("o"), 8192))
			}
			if strings.Contains(name, "many") || strings.Contains(name, "package_") || name == "odd_shapes" {
				check(t, os.Mkdir(dir+"/crowd", 0o755))
				for i := range 300 {
					install(fmt.Sprint("crowd/", i), []byte("o"))
				}
			}
			install("program", program)
			check(t, errors.Join(os.Link(dir+"/c", dir+"/d"), os.Link(dir+"/c", dir+"/e")))
			size := int64(4 << 30)
			if strings.HasSuffix(name, "without_inodes") {
				size = volume.MinSize
			}
			a := enginetest.NewOnDisk(t, size)
			a.ComparesDevices = true
			out := a.Start(dir+"/program", strings.TrimSuffix(name, "_elsewhere"), dir)
			if out.Expect("ready\n"); name == "upgraded" || name == "locked_twins" {
				install("a", []byte("the host's next build"))
			}
			if name == "locked_twins" {
				install("b", []byte("the host's next build"))
			}
			out.Send("x")
			if out.Expect("<<"); name == "numbers_elsewhere" {
				if needs := a.Hold().Needs; !slices.ContainsFunc(needs.VDSO, func(s string) bool { return strings.Contains(s, "format_4") }) {
					t.Error("an earlier release may be given this generation, and would lose the number")
				}
				install("a", []byte("another host's"))
				install("program", program)
				a.Failover()
			}
			if private := map[string]string{"numbers_after_an_exchange": "/f", "marks_without_room": "/a"}[name]; private != "" {
				check(t, os.Chmod(dir+private, 0o600)) // It can no longer be copied.
			}
			out.Serve()
		})
	}
}

// Most kernels show a link to a changed host file under its number in the volume. This looks there, so that it holds on all.
func TestAChangedHostFileWithLinksKeepsItsInode(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("/bin/sh", "-c", "exec 3>>/usr/bin/env && ln /usr/bin/env /usr/bin/other && exec 4</usr/bin/other && echo ready && read x && cmp /usr/bin/env /usr/bin/other && test -s /usr/bin/other")
	out.Expect("ready")
	number := func() uint64 {
		var st unix.Stat_t
		check(t, unix.Stat(a.Sandbox.Root()+"/.stet/usr/bin/other", &st))
		return st.Ino
	}
	was := number()
	if a.Move(); number() != was {
		t.Errorf("inode %d has become %d", was, number())
	}
	out.Send("\n")
	out.Succeed()
}

func TestMoreHalfClosedPipesThanHalfTheLimit(t *testing.T) { hoardUnderALowLimit(t, "pipes") }

func TestMoreDeletedFilesThanHalfTheLimit(t *testing.T) { hoardUnderALowLimit(t, "deleted") }

// A hard limit cannot be raised again, so the test runs in a process of its own.
func hoardUnderALowLimit(t *testing.T, scenario string) {
	t.Parallel()
	var limit unix.Rlimit
	if check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); limit.Max <= 4096 {
		enginetest.RunC(t, "testdata/hoard.c", scenario)
	} else if out, err := exec.Command("sh", "-c", `ulimit -n 4096 && exec "$0" -test.run "^$1$"`, os.Args[0], t.Name()).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestDescriptorsCountAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Memory = 64 << 20
	a.Move()
	a.StartC("testdata/hoard.c", "copies").Serve()
}

func TestSocketQueuesCountAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Memory = 32 << 20
	a.Move()
	a.StartC("testdata/hoard.c", "queues").Serve()
}

func TestTCPQueuesThatTheKernelCountsApartAreSaved(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	if !a.Sandbox.Cgroup().CountsTCPApart() {
		t.Skip("here they are within the memory limit")
	}
	a.Memory = 32 << 20
	a.Move()
	a.StartC("testdata/hoard.c", "connections").Serve()
}

func TestAFileIsItsInode(t *testing.T) { runScenarios(t, "testdata/inodes.c") }

func TestWhatACutAcceptsOfDescriptorsIsRestored(t *testing.T) { runScenarios(t, "testdata/odd.c") }

func exists(path string) bool { return unix.Access(path, unix.F_OK) == nil }

// The kernel's files for a volume go with it, as does much else that a walk of the whole tree passes.
func TestKernelFilesThatAreGone(t *testing.T) {
	for _, when := range []string{"before the cut", "after the cut"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			a, neighbour := enginetest.New(t), enginetest.New(t)
			loop := fmt.Sprint("loop", unix.Minor(neighbour.Sandbox.Devices().Root))
			// A volume closes its directory to actors. Opened again, it stands for any in /proc that can go.
			if err := os.Chmod("/proc/fs/ext4/"+loop, 0o555); err != nil {
				t.Fatal(err)
			}
			out := a.StartC("testdata/kernel_files.c", loop)
			if out.Expect("ready"); when == "after the cut" {
				a.Cut()
			}
			neighbour.Kill()
			// The copy of the mounts that another test's builder has made may outlast it.
			for began := time.Now(); exists("/sys/fs/ext4/"+loop) || exists("/proc/fs/ext4/"+loop); time.Sleep(time.Millisecond) {
				if time.Since(began) > enginetest.Timeout {
					t.Fatal("the neighbour's file system stays")
				}
			}
			if when == "before the cut" {
				out.Send("l")
				out.Expect("looked")
				a.Cut()
			}
			a.Failover()
			a.Move()
			out.Send("x")
			out.Succeed()
		})
	}
}

// The new host may lack a setting or a file of pressure that the old one had. Another name in the state stands for that.
func TestAKernelFileThatIsOpenForWritingIsGone(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("/bin/sh", "-c", "exec 3<>/proc/sys/kernel/ns_last_pid; echo ready; read x; test -d /proc/self/fd/3 && ! echo 1 >&3")
	out.Expect("ready")
	a.Cut()
	a.Last.State = bytes.ReplaceAll(a.Last.State, []byte("ns_last_pid"), []byte("ns_lost_pid"))
	a.Failover()
	a.Move()
	out.Send("\n")
	out.Succeed()
}
