package nest_test

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fileref"
)

func TestTheNextHostHasAnotherDirectory(t *testing.T) {
	t.Parallel()
	program := enginetest.CompileC(t, "testdata/hosts.c")
	for _, next := range []struct {
		name string
		// change follows the directory's renaming to dir+"-2".
		change      func(dir string) error
		takesMounts bool
	}{
		{"none", func(string) error { return nil }, true},
		{"link", func(dir string) error { return os.Symlink("tool-2", dir) }, true},
		{"closed", func(dir string) error { return errors.Join(os.Rename(dir+"-2", dir), os.Chmod(dir, 0o750)) }, true},
		{"dangling", func(dir string) error { return os.Symlink("missing", dir) }, false},
		{"loop", func(dir string) error { return os.Symlink("tool", dir) }, false},
		{"file", func(dir string) error { return os.WriteFile(dir, nil, 0o644) }, false},
	} {
		for _, use := range []string{"held", "written", "bound", "covered", "ruled"} {
			t.Run(next.name+"/"+use, func(t *testing.T) {
				t.Parallel()
				if err := engine.CanLandlock(); err != nil && use == "ruled" {
					t.Skip(err)
				}
				dir := newHostDir(t)
				a := newActor(t)
				cache, err := fileref.OpenCache(t.TempDir(), func(_ context.Context, _ fileref.HostFile, w io.Writer) error {
					_, err := io.WriteString(w, "host")
					return err
				})
				if a.HostFiles = cache; err != nil {
					t.Fatal(err)
				}
				a.Install("/app/hosts", program)
				out := a.Start("/app/hosts", use, dir)
				out.Expect("ready")
				a.Cut()
				if err := errors.Join(os.Rename(dir, dir+"-2"), next.change(dir)); err != nil {
					t.Fatal(err)
				}
				a.Failover()
				a.Move()
				if out.Send("x"); use == "covered" && next.takesMounts {
					out.Expect("still mounted")
				}
				out.Succeed()
			})
		}
	}
}

// newHostDir returns a system directory of the host's that has sub/file in it.
func newHostDir(t *testing.T) string {
	top, err := os.MkdirTemp("/usr/lib", "stet-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(top) })
	if err := errors.Join(os.Chmod(top, 0o755), os.MkdirAll(top+"/tool/sub", 0o755), os.WriteFile(top+"/tool/sub/file", []byte("host"), 0o644)); err != nil {
		t.Fatal(err)
	}
	return top + "/tool"
}
