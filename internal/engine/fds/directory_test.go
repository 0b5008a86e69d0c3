package fds_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
)

// The state is made that of a host with another order. One directory has two readers, and lies below a third's.
func TestAHalfReadSystemDirectoryGivesExactlyTheRestInAnotherOrder(t *testing.T) {
	checkRestsInAnotherOrder(t, "true", "/usr/include/linux/netfilter", "/usr/sbin")
}

func TestARenamedSystemDirectoryGivesExactlyTheRestInAnotherOrder(t *testing.T) {
	checkRestsInAnotherOrder(t, "mv /usr/include/linux /usr/include/moved && mv /usr/sbin /usr/share/tools", "/usr/include/moved/netfilter", "/usr/share/tools")
}

// checkRestsInAnotherOrder has one reader in /usr and in single, and two in shared.
func checkRestsInAnotherOrder(t *testing.T, setUp, shared, single string) {
	t.Parallel()
	a := enginetest.New(t)
	a.Run("sh", "-c", setUp)
	out := a.Start("python3", "-uc", `import ctypes, os, sys
libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(96)
def read(fd):
    names = []
    size = libc.syscall(217, fd, buffer, len(buffer))
    data = buffer.raw[:size]
    while data:
        names.append(data[19:].split(b"\0")[0].decode())
        data = data[data[16]:]
    return names
def look():
    return [(p, os.stat(p).st_ino, os.stat(p).st_mode, sorted((e.name, e.inode(), e.is_file()) for e in os.scandir(p))) for p in paths]
paths = sys.argv[1:]
fds, before = [os.open(p, os.O_RDONLY) for p in paths], look()
[read(fd) for fd in fds], print("ready"), input()
assert look() == before
for fd in fds:
    print("rest:", *sorted(n for names in iter(lambda: read(fd), []) for n in names if n not in (".", "..")))
print("all is read")`, "/usr", shared, shared, single)
	out.Expect("ready\n")
	a.Cut()
	var want []string
	enginetest.Rewrite(a, "Descriptors", func(s *fds.State) {
		for _, d := range s.Descs {
			if d.Cursor == nil {
				continue
			}
			rest := slices.DeleteFunc(d.Cursor.Rest, func(name fileref.Path) bool { return name == "." || name == ".." })
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			d.Cursor.Rest = rest[len(rest)/(2+len(want)):]
			line := "rest:"
			for _, name := range slices.Sorted(slices.Values(d.Cursor.Rest)) {
				line += " " + string(name)
			}
			want, d.Cursor.Rest = append(want, line+"\n"), append(d.Cursor.Rest, "..") // ext4 may have that anywhere.
		}
	})
	if len(want) != 4 {
		t.Fatalf("%d directories are half read", len(want))
	}
	a.Failover()
	a.Move() // That cut reads the list in its new order.
	out.Send("\n")
	out.Succeed()
	out.Expect("all is read\n") // The output can come after the exit code.
	for _, line := range want {
		if !strings.Contains(out.String(), line) {
			t.Errorf("got\n%swithout\n%s", out.String(), line)
		}
	}
}
