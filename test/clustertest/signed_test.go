package clustertest

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

func TestASignedURLIsSoughtAmongAThousandActors(t *testing.T) {
	c := newCluster(t, 1, 1) // It runs alone, as its forks would starve the others' leases.
	user, token, _ := c.tenant("last")
	box := must(user.Run(c.ctx, specOf(address.SandboxPrefix+strings.Repeat("a", 26), "agent"), "", nil))(t)
	must(user.Suspend(c.ctx, box.Name))(t)
	fork := func(i int) error {
		return errOf(user.ForkWith(c.ctx, &v1.ForkRequest{Name: box.Name, NewName: fmt.Sprint("a", i), Suspended: true}))
	}
	var forks errgroup.Group
	forks.SetLimit(16)
	for i := range 999 {
		forks.Go(func() error { return fork(i) })
	}
	check(t, forks.Wait())

	id := address.SandboxID{Name: box.Name, Actor: box.Id}.String()
	sum := sha256.Sum256([]byte("note:write::" + token + "." + pki.ControllersMAC(c.keys[0].Text(), "sandbox "+id+" for "+token)))
	upload := func(path string) string {
		query := url.Values{"path": {path}, "signature": {"v1_" + base64.RawStdEncoding.EncodeToString(sum[:])}}
		return c.post(c.controllers[0], "", "/files?"+query.Encode(), false, nil)
	}
	contains(t, upload("note"), id) // The refusal of a paused sandbox names it.
	contains(t, upload("other"), "invalid signature")
	check(t, fork(999))
	contains(t, upload("note"), "a cluster of this size")
	check(t, user.Remove(c.ctx, "a999"))
	contains(t, upload("note"), id)
}
