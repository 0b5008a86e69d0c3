package sdk

import (
	"archive/tar"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/host/image/imagetest"
)

const onBusyBox = `
import sys, stet
with stet.Sandbox.create(sys.argv[1]) as s:
    s.files.write("d/-a b", "one")
    s.commands.run("chmod 600 'd/-a b' && ln -s 'd/-a b' link")
    s.files.write("link", "two")
    s.files.make_dir("d/e")
    s.files.rename("d", "moved")
    print([(f.name, f.type) for f in s.files.list("moved")], oct(s.files.get_info("moved/-a b").mode), s.files.read("/work/moved/-a b"))
    s.files.remove("moved")
    s.files.make_dir("e")
    print(s.files.exists("moved"), s.files.get_info("link").type, s.files.list("e"))
`

const withoutPermission = `
import sys, stet
with stet.Sandbox.create(sys.argv[1]) as s:
    s.commands.run("mkdir -m 700 /private && echo >/private/key && ln -s /private/key /link", user="0")
    for call, path in (s.files.remove, "/private/key"), (s.files.exists, "/private/a/b"), (s.files.read, "/link"), (s.files.read, "/none/a"):
        try:
            call(path)
        except stet.SandboxException as error:
            print(str(error).split(": ")[-1])
`

const withoutTools = `
import sys, stet
with stet.Sandbox.create(sys.argv[1]) as s:
    s.commands.run(["busybox", "rm", "/bin/sh", "/bin/mkdir", "/bin/chmod", "/bin/ln", "/bin/busybox"])
    s.files.write("d/f", "one", metadata={"k": "v"})
    s.files.make_dir("d/e")
    s.files.rename("d", "/dev/shm/d")
    print([(f.name, f.metadata) for f in s.files.list("/dev/shm/d")], s.files.read("/dev/shm/d/f"), s.files.get_info("/dev/shm/d").type)
    s.files.remove("/dev/shm/d")
    print(s.files.exists("/dev/shm/d"))
`

func testOnBusyBox(t *testing.T, u *user) {
	check(t, runOnBusyBox(t, u, "", withoutTools, "[('e', None), ('f', {'k': 'v'})] one dir\nFalse\n"))
	check(t, runOnBusyBox(t, u, "", onBusyBox, "[('-a b', 'file'), ('e', 'dir')] 0o600 two\nFalse link []\n"))
	check(t, runOnBusyBox(t, u, "1000", withoutPermission, strings.Repeat("permission denied\n", 3)+"no such file or directory\n"))
}

// runOnBusyBox gives a Python program the ID of an image with that user.
func runOnBusyBox(t *testing.T, u *user, as, program, want string) error {
	layer := imagetest.Programs(t, "busybox")
	for _, tool := range []string{"sh", "sleep", "mkdir", "chmod", "ln"} {
		layer = append(layer, imagetest.Link(tar.TypeSymlink, "bin/"+tool, "busybox"))
	}
	source := imagetest.New(t, oci.Config{Entrypoint: []string{"/missing"}, WorkingDir: "/work", User: as}, layer)
	image, err := u.tenant.Client().ImportImage(t.Context(), "busybox", func(w io.Writer) error {
		return tarball.Write(name.MustParseReference("busybox"), source, w)
	})
	check(t, err)
	out, err := u.run(t.Context(), "python3", "-c", program, image.Id)
	if err == nil && out != want {
		return fmt.Errorf("got %s", out)
	}
	return err
}
