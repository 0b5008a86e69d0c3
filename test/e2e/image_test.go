package e2e

import (
	"archive/tar"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func testImage(t *testing.T, config oci.Config, layers ...[]imagetest.Entry) oci.Image {
	base := append(imagetest.Programs(t, "sh", "cat", "id", "sleep", "tar", "test", "rm", "mv", "df"),
		imagetest.File("etc/passwd", "root:x:0:0::/root:/bin/sh\nann:x:1000:1000::/home/ann:/bin/sh\n"), imagetest.File("etc/group", "ann:x:1000:\nstaff:x:50:ann\n"))
	return imagetest.New(t, config, append([][]imagetest.Entry{base}, layers...)...)
}

func TestAnImageRunsAsWithDockerAndOutlivesItsSource(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	smallDisk(t, c)
	resizeDisk(t, c, 1<<40) // So the free disk of "a" owes nothing to the host's. Only what is written takes memory.
	c.Up("--workers", "2")
	file, large := imagetest.File, strings.Repeat(rand.Text(), 200_000)
	owned := imagetest.Entry{Header: tar.Header{Name: "data/owned", Mode: 0o4750, Uid: 1000, Gid: 50, PAXRecords: map[string]string{"SCHILY.xattr.user.note": "kept"}}}
	source := testImage(t, oci.Config{
		Entrypoint: []string{"sh", "-c", `echo "$0 $A $B $PWD $HOME $(id -u) $(id -G)" >/dev/stdout; exec sleep infinity`}, Cmd: []string{"default"},
		Env: []string{"A=image", "B=image", "PATH=/bin"}, WorkingDir: "/work/here", User: "ann",
	}, []imagetest.Entry{
		file("data/gone", "x"), file("data/opaque/old", "x"), file("data/first", "linked"), imagetest.Link(tar.TypeLink, "data/second", "data/first"),
		owned, imagetest.Link(tar.TypeSymlink, "alias", "/data"), file("large", large), file("unread", large),
	}, []imagetest.Entry{file("data/.wh.gone", ""), file("data/opaque/.wh..wh..opq", ""), file("data/opaque/new", "x"), file("alias/through", "x")})
	archive := filepath.Join(t.TempDir(), "image.tar")
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), source))
	c.Run("run", "--name", "a", "--node", "worker-1", "--image", archive, "-e", "B=user", "--disk", "40GiB")
	c.Run("run", "--name", "b", "--image", archive, "--copy", t.TempDir(), "--", "given")
	must(t, os.Remove(archive))
	for actor, want := range map[string]string{"a": "default image user /work/here /home/ann 1000 1000 50\n", "b": "given image image /app /home/ann 1000 1000 50\n"} {
		c.Eventually(func() error {
			if got := c.Run("logs", actor); got != want {
				return fmt.Errorf("%s said %q", actor, got)
			}
			return nil
		})
	}
	c.Run("exec", "b", "--", "sh", "-c", "echo mine > file")
	asRoot := func(actor, script string) string {
		return c.Run("exec", "-u", "root", actor, "--", "sh", "-ec", script)
	}
	asRoot("a", "test ! -e /usr/bin/env; rm /large; echo changed >> /data/first")
	if free := asRoot("a", "df --output=avail -BG /"); !strings.Contains(free, "39G") {
		t.Errorf("the free disk is %q", free)
	}
	c.Run("move", "a")
	c.Run("fork", "a", "child")
	c.Run("rm", "a", "b")
	id, err := source.ConfigName()
	must(t, err)
	fails(t, c, "child has the image", "image", "rm", id.String())
	failOver(c, "child")

	got := map[string]string{}
	for r := tar.NewReader(strings.NewReader(asRoot("child", "cd /data; tar --xattrs --sort=name -c *"))); ; {
		h, err := r.Next()
		if err != nil {
			break
		}
		content, _ := io.ReadAll(r)
		got[h.Name] = fmt.Sprintf("%o %d:%d %s%s%s", h.Mode, h.Uid, h.Gid, h.Linkname, h.PAXRecords["SCHILY.xattr.user.note"], content)
	}
	want := map[string]string{
		"first": "755 0:0 linkedchanged\n", "second": "755 0:0 first", "opaque/": "755 0:0 ", "opaque/new": "755 0:0 x", "owned": "4750 1000:50 kept", "through": "755 0:0 x",
	}
	if !maps.Equal(got, want) {
		t.Errorf("/data holds %q", got)
	}
	if asRoot("child", "test ! -e /large; cat /etc/hostname /unread") != "child\n"+large {
		t.Error("its host name, or a file that was never read, differs")
	}
	local := t.TempDir()
	c.Run("cp", "child:/data/first", local)
	c.Run("cp", local+"/first", "child:copy")
	c.Run("exec", "child", "--", "test", "-s", "/work/here/copy")
	must(t, os.Chmod(local, 0o700))
	c.Run("cp", local, "child:/data/private")
	c.Run("exec", "child", "--", "sh", "-c", "test -O /work/here/copy -a -G /work/here/copy -a ! -O /data && echo more >>/data/private/first && rm /data/private/first")
	asRoot("child", "mv /etc/passwd /etc/group /data/private") // Its user is now unknown, and a copy can mend that.
	c.Run("cp", local+"/first", "child:/etc/")
	c.Run("rm", "child")
	c.Run("image", "rm", id.String())
	fails(t, c, "no image has the id", "run", "--name", "a", "--image", id.String())
}

func TestImportsOfOneImageLeaveOneBuild(t *testing.T) {
	t.Parallel()
	mixes := map[string][]string{"confined": nil}
	if *oldBinary != "" {
		mixes["old leader"] = []string{"worker-1", "worker-2", "store-1", "store-2", "store-3"}
		mixes["old workers"] = []string{"controller-1", "controller-2", "controller-3", "store-1", "store-2", "store-3"}
	}
	archive := filepath.Join(t.TempDir(), "image.tar")
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), testImage(t, oci.Config{Cmd: []string{"sleep", "infinity"}})))
	data, err := os.ReadFile(archive)
	must(t, err)
	for mix, upgraded := range mixes {
		t.Run(mix, func(t *testing.T) {
			c := localtest.New(t)
			if upgraded == nil {
				c.Up("--workers", "2")
				awaitConfinement(t, c)
			} else {
				c.With(*oldBinary).Up("--workers", "2")
				replace(c, upgraded)
			}
			var imports errgroup.Group
			api, ids := c.Client(), make([]string, 4)
			for i := range ids {
				imports.Go(func() error {
					image, err := api.ImportImage(t.Context(), "test", func(w io.Writer) error { _, err := w.Write(data); return err })
					ids[i] = image.GetId()
					return err
				})
			}
			must(t, imports.Wait())
			builds := map[string]bool{}
			for o, err := range storeAs(t, c, "store-1").List(t.Context(), format.BuildsPrefix) {
				must(t, err)
				builds[filepath.Dir(o.Key)] = true
			}
			if len(builds) != 1 {
				t.Errorf("the builds are %v", builds)
			}
			c.Run("run", "--name", "a", "--image", ids[0])
			c.Checkpoint("a")
		})
	}
}

func TestPrivateImagesNeedCredentialsAndStayWithTheirTenant(t *testing.T) {
	c := localtest.Start(t, "--workers", "1")
	images := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	guarded := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "ann" || password != "secret" {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		images.ServeHTTP(w, r)
	})
	server := httptest.NewServer(guarded)
	defer server.Close()
	go http.Serve(networktest.Listen(t, c.World.Outside, ":5000"), guarded) //nolint:errcheck // It ends with its listener.
	host := server.Listener.Addr().String()
	ref, err := name.ParseReference(host + "/private:v1")
	must(t, err)
	must(t, remote.Write(ref, testImage(t, oci.Config{Cmd: []string{"sleep", "infinity"}}), remote.WithAuth(&authn.Basic{Username: "ann", Password: "secret"})))

	docker := t.TempDir()
	t.Setenv("DOCKER_CONFIG", docker)
	login := func(auths string) {
		must(t, os.WriteFile(docker+"/config.json", []byte(`{"auths": {`+auths+`}}`), 0o600))
	}
	login("")
	fails(t, c, "401", "run", "--name", "a", "--image", "http://"+ref.String())
	login(fmt.Sprintf(`%q: {"auth": %q}`, host, base64.StdEncoding.EncodeToString([]byte("ann:secret"))))
	c.Run("run", "--name", "a", "--image", "http://"+ref.String())
	server.Close()
	c.Run("suspend", "a")
	c.Run("fault", "wipe", "worker-1")
	c.Run("fault", "start", "worker-1")
	c.Run("resume", "a")
	c.Run("exec", "a", "--", "id")

	ctx, other := t.Context(), c.Tenant("other").Client()
	stored, err := c.Client().Images(ctx)
	must(t, err)
	refusal := func(want string, err error) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
	run := func(image string) error {
		_, err := other.Run(ctx, &v1.Spec{Name: "a", Image: image}, "", nil)
		return err
	}
	refusal("no image has the id", run(stored[0].Id))
	refusal("no image has the id", other.RemoveImage(ctx, stored[0].Id))
	refusal("401", run("http://registry.test:5000/private:v1"))
	// The same registry, at an address of the test's world that is closed to actors.
	_, err = other.PullImage(ctx, "http://"+networktest.Private.String()+":5000/private:v1", "ann", "secret")
	refusal("may not reach", err)
	pulled, err := other.PullImage(ctx, "http://registry.test:5000/private:v1", "ann", "secret")
	must(t, err)
	must(t, run(pulled.Id))
}
