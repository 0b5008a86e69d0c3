//go:build known

package e2b

import (
	"fmt"
	"testing"

	oci "github.com/google/go-containerregistry/pkg/v1"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestKnownASandboxIgnoresItsImagesUserAndDirectory(t *testing.T) {
	c := localtest.Start(t, "--workers=1")
	u := newUser(t, c, "workdir")
	id := addImage(c, u, "workdir", oci.Config{Env: []string{"PATH=/bin"}, User: "1234:56", WorkingDir: "/project"})
	u = u.create(fmt.Sprintf(`{"templateID":%q}`, id))
	u.want("POST /files?path=note", "x", 200, "")
	u.login("echo $(id -u):$(id -g) $PWD $(stat -c %u:%g /project/note)", nil).want("1234:56 /project 1234:56\nexit status 0")
}
