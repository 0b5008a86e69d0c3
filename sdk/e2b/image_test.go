package e2b

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	pb "github.com/stet-run/stet/api/e2b"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
)

// addImage stores one with what a sandbox needs, and a profile that sets PATH as Debian's does.
func addImage(c *localtest.Cluster, u user, tenant string, config oci.Config) (id string) {
	archive := filepath.Join(u.t.TempDir(), "image.tar")
	check(u.t, tarball.WriteToFile(archive, name.MustParseReference("test"), imagetest.New(u.t, config, append(
		imagetest.Programs(u.t, "sh", "bash", "cat", "id", "grep", "mkdir", "chown", "sleep", "stat"),
		imagetest.File("etc/passwd", "root:x:0:0::/root:/bin/bash\n"), imagetest.File("root/.keep", ""),
		imagetest.File("etc/profile", `PATH=/usr/games:/bin; for f in /etc/profile.d/*.sh; do . "$f"; done`)))))
	return strings.TrimSpace(c.Tenant(tenant).Run("image", "add", archive))
}

// login starts a command as the packages do.
func (u user) login(line string, env map[string]string) process {
	u.t.Helper()
	return open(u, "Start", &pb.Start{Process: &pb.Program{Cmd: "/bin/bash", Args: []string{"-l", "-c", line}, Envs: env}})
}

func testAnImagesHomeAndPath(c *localtest.Cluster, u user) {
	id := addImage(c, u, "image", oci.Config{Env: []string{"PATH=/opt/tools:/bin", "HOME=/root"}})
	u = u.create(fmt.Sprintf(`{"templateID":%q}`, id))
	u.login("echo $HOME $PWD $PATH", nil).want("/home/user /home/user /opt/tools:/bin:/usr/games\nexit status 0")
	u.login("echo $HOME $PATH", map[string]string{"HOME": "/tmp", "PATH": "/own"}).want("/tmp /own:/usr/games:/bin\nexit status 0")
}

func testNoImagesUserOrDirectoryBarsCommands(c *localtest.Cluster, u user) {
	for _, config := range []oci.Config{{WorkingDir: "/root"}, {User: "1234"}} {
		config.Env = []string{"PATH=/bin"}
		box := u.create(fmt.Sprintf(`{"templateID":%q}`, addImage(c, u, "workdir", config)))
		box.login("echo written >note; cat note", nil).want("written\nexit status 0")
	}
}

func testUploadsForAUserWithoutAnAccount(_ *localtest.Cluster, u user) {
	u = u.create("")
	u.want("POST /files?path=/opt/new/a&username=54321", "x", 200, "")
	u.want("POST /files?path=/opt/other/b&username=54321:54322", "x", 200, "")
	u.start("cd /opt/new; echo $(stat -c %u:%g . a ../other/b)").want("54321:0 54321:0 54321:54322\nexit status 0")
}

func (u user) uploadForm(files map[string]string) (status int) {
	u.t.Helper()
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for path, contents := range files {
		part, err := form.CreateFormFile("file", path)
		check(u.t, err)
		fmt.Fprint(part, contents)
	}
	check(u.t, form.Close())
	req, err := http.NewRequestWithContext(u.t.Context(), http.MethodPost, u.env["E2B_SANDBOX_URL"]+"/files", &body)
	check(u.t, err)
	req.Header.Set("Content-Type", form.FormDataContentType())
	res, err := u.Do(req)
	check(u.t, err)
	res.Body.Close()
	return res.StatusCode
}

func testAProjectsUploadTakesFewCheckpointsAndOutlivesItsHost(c *localtest.Cluster, u user) {
	u = u.create("")
	u.start("echo a longer one >old; ln old link; mkdir dir").want("exit status 0")
	files := map[string]string{"old": "new", "/opt/project/empty": "", "/opt/project/large": strings.Repeat("x", 5<<20)}
	for i := range 2600 {
		files[fmt.Sprintf("/opt/project/part%d/file%d", i%40, i)] = fmt.Sprintln(i)
	}
	before := c.Inspect("project/" + u.actor())
	if status := u.uploadForm(files); status != 200 {
		u.t.Fatalf("status %d", status)
	}
	c.Run("fault", "kill", before.Node)
	u.start(`cat link; cd /opt/project; echo "" $(cat part*/* | sort -u | wc -l) $(stat -c %s empty large) $(find . -printf '%u:%g\n' | sort -u)`).
		want("new 2600 0 5242880 user:user\nexit status 0")
	if after := c.Inspect("project/" + u.actor()); after.RestoredFrom-before.Generation > 200 {
		u.t.Errorf("it took %d generations", after.RestoredFrom-before.Generation)
	}
	if status := u.uploadForm(map[string]string{"dir": "no file", "other": ""}); status != 400 {
		u.t.Errorf("writing to a directory gave the status %d", status)
	}
	c.Run("fault", "start", before.Node)
}

func testAHeaderNamesAPort(_ *localtest.Cluster, u user) {
	u = u.create("")
	u.want("POST /files?path=note", "served", 200, "")
	u.start(`python3 -u -c 'from http.server import *; s = HTTPServer(("", 8000), SimpleHTTPRequestHandler); print(end="up"); s.serve_forever()'`).want("up")
	u.header = map[string]string{"E2b-Sandbox-Port": "8000"}
	page := "GET " + u.env["E2B_SANDBOX_URL"] + "/note"
	u.want(page, "", 200, "served")
	u.box.SandboxID = u.box.SandboxID[:len(u.box.SandboxID)-20] // That is the ID without its secret.
	u.want(page, "", 502, "was not found")
}
