package layer

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

type failer interface{ Fatal(...any) }

func must(t failer, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// describe gives all that a layer is to keep of each file.
func describe(root string, withTimes bool) map[string]string {
	all := map[string]string{}
	_ = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		name, st := strings.TrimPrefix(path, root), info.Sys().(*syscall.Stat_t)
		if name == "/dev" {
			return filepath.SkipDir
		}
		content, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			data, _ := os.ReadFile(path)
			note := make([]byte, 8)
			n, _ := unix.Getxattr(path, "user.note", note)
			content = fmt.Sprint(string(data), string(note[:max(n, 0)]), " x", st.Nlink)
		}
		if all[name] = strings.TrimSpace(fmt.Sprintf("%o %d:%d %s", st.Mode&0o7777, st.Uid, st.Gid, content)); withTimes {
			all[name] += fmt.Sprint(info.Mode().Type(), st.Mtim)
		}
		return err
	})
	return all
}

func TestTheLayersOfAnyStepsGiveTheSameFiles(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		built, _ := os.MkdirTemp(parent, "")
		again, _ := os.MkdirTemp(parent, "")
		must(t, errors.Join(os.MkdirAll(built+"/dev/shm", 0o755), Op{Kind: Mark}.run(tree(built), nil, nil)))
		name := rapid.SampledFrom([]string{"/a", "/b", "/a/a", "/a/b", "/b/a", "/a/a/.wh.\xff"})
		for step := 1; step <= 4; step++ {
			must(t, os.WriteFile(fmt.Sprint(built, "/step", step), nil, 0o600)) // The top changes in each.
			for i := range rapid.IntRange(0, 8).Draw(t, "changes") {
				path, other := built+name.Draw(t, "path"), built+name.Draw(t, "other")
				changes := []func() error{
					func() error { return os.WriteFile(path, fmt.Append(nil, step, i), 0o644) },
					func() error { return os.MkdirAll(path, 0o750) },
					func() error { return os.RemoveAll(path) },
					func() error { return os.Rename(path, other) },
					func() error { return os.Link(path, other) },
					func() error { return os.Symlink("nowhere/x", path) },
					func() error { return errors.Join(os.Lchown(path, 250_000, i), syscall.Chmod(path, 0o4711)) },
					func() error { return unix.Lsetxattr(path, "user.note", fmt.Append(nil, step), 0) },
				}
				_ = changes[rapid.IntRange(0, len(changes)-1).Draw(t, "change")]() // Many are impossible.
			}
			var layer bytes.Buffer
			must(t, Op{Kind: Diff, Step: step}.run(tree(built), nil, &layer))
			for range 2 { // A failover can have it applied twice.
				must(t, Op{Kind: Apply}.run(tree(again), bytes.NewReader(layer.Bytes()), nil))
			}
			if got, want := describe(again, true), describe(built, true); !maps.Equal(got, want) {
				t.Fatalf("after step %d:\ngot  %q\nwant %q", step, got, want)
			}
		}
	})
}

// streamOf returns a stream of directories, which end in a slash, and of files with that content.
func streamOf(content string, unpack bool, names ...string) *bytes.Buffer {
	var stream bytes.Buffer
	w := tar.NewWriter(&stream)
	for _, name := range names {
		h := &tar.Header{Name: name, Mode: 0o644, Size: int64(len(content)), PAXRecords: map[string]string{}}
		if strings.HasSuffix(name, "/") {
			h.Mode, h.Size = 0o700, 0
		} else if unpack {
			h.PAXRecords[UnpackRecord] = "yes"
		}
		_ = w.WriteHeader(h)
		_, _ = io.WriteString(w, content)
	}
	w.Close()
	return &stream
}

func TestCopiesGoWhereDockerPutsThem(t *testing.T) {
	root := t.TempDir()
	must(t, errors.Join(os.MkdirAll(root+"/usr/bin", 0o755), os.Symlink("usr/bin", root+"/bin"), os.Mkdir(root+"/etc", 0o755),
		os.WriteFile(root+"/etc/passwd", []byte("ann:x:7:8::/home/ann:/bin/sh\n"), 0o644)))
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	_, _ = streamOf("inner", false, "deep/f").WriteTo(z)
	z.Close()
	for op, input := range map[*Op]io.Reader{
		{Dest: "/new/name", Single: true, Owner: "ann"}:                    streamOf("1", false, "f"),
		{Dest: "/usr", Single: true, Owner: "5", Mode: new(uint32(0o600))}: streamOf("2", false, "f"),
		{Dest: "/"}:                   streamOf("3", false, "bin/", "bin/tool"),
		{Dest: "~/d", Home: "ann"}:    streamOf("", false),
		{Dest: "/x", Single: true}:    streamOf(packed.String(), true, "a.tgz"),
		{Dest: "/text", Single: true}: streamOf("no archive", true, "a.tgz"),
	} {
		op.Kind = Copy
		must(t, op.run(tree(root), input, nil))
	}
	got := describe(root, false)
	for name, want := range map[string]string{
		"/new": "755 7:8", "/new/name": "644 7:8 1 x1", "/usr/f": "600 5:5 2 x1", "/bin": "777 0:0 usr/bin", "/usr/bin": "755 0:0", "/usr/bin/tool": "644 0:0 3 x1",
		"/home/ann/d": "755 0:0", "/x/deep/f": "644 0:0 inner x1", "/text": "644 0:0 no archive x1",
	} {
		if got[name] != want {
			t.Errorf("%s is %q, want %q", name, got[name], want)
		}
	}
	if err := (Op{Kind: Copy, Dest: "/"}).run(tree(root), streamOf("", false, "usr"), nil); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("copying a file over a directory gave %v", err)
	}
}

func TestAHugeSparseFileIsRefusedByName(t *testing.T) {
	root := t.TempDir()
	must(t, errors.Join(os.WriteFile(root+"/lastlog", nil, 0o644), os.Truncate(root+"/lastlog", 300<<30)))
	if err := (Op{Kind: PackRoot}).run(tree(root), nil, io.Discard); err == nil || !strings.Contains(err.Error(), `"/lastlog" has over 1 GiB of holes`) {
		t.Errorf("got %v", err)
	}
}

func TestAnArchivesOwnTopLeavesItsDestinationAsItIs(t *testing.T) {
	root := t.TempDir()
	must(t, errors.Join(os.Mkdir(root+"/tmp", 0o755), syscall.Chmod(root+"/tmp", 0o1777)))
	archive := streamOf("inner", false, "./", "./f").String()
	for dest, want := range map[string]string{"/tmp": "1777 0:0", "/new": "755 5:5"} {
		must(t, Op{Kind: Copy, Dest: dest, Owner: "5"}.run(tree(root), streamOf(archive, true, "a.tar"), nil))
		if got := describe(root, false); got[dest] != want || got[dest+"/f"] != "644 5:5 inner x1" {
			t.Errorf("%s is %q, and its file %q", dest, got[dest], got[dest+"/f"])
		}
	}
}
