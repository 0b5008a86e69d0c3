package chaos

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/record"
)

// leavesAndJoins removes a store node, dead or alive, and has it join again on an empty disk. A worker dies in between. It needs four store nodes.
func leavesAndJoins(s *scene) {
	if s.c.stores == replicas {
		s.do(func() error { return errors.New("no store node can leave: add --stores 4") })
		return
	}
	node := fmt.Sprint("store-", replicas+1+s.IntN(s.c.stores-replicas))
	if s.IntN(2) == 0 {
		s.inflict(history.Fault{Kind: "kill", Node: node}, s.command("kill", node), func() error { return nil })
	}
	s.inflict(history.Fault{Kind: "removal", Node: node}, func() error { return s.c.stet(s.ctx, "node", "rm", node) }, func() error { return nil })
	s.fail("wipe", node)
	deathAfterAck(s)
}

// hastyRecovery asks for a recovery while most store nodes are only away. That must be refused, so it excuses nothing.
func hastyRecovery(s *scene) {
	s.wait(2, 2.5) // Actors that have just been restored finish their fetches.
	s.fail(s.pick("kill", "pause", "isolate"), s.nodes(onStores)[1:]...)
	s.r.Expect(s.ctx, history.RefusesRecovery, record.Patience, func() error {
		if s.c.stet(s.ctx, "node", "recover", "--accept-loss") == nil {
			return errors.New("a recovery has written off nodes that were only away")
		}
		return nil
	})
}

// revocation revokes an admin's bundle, and kills or empties the controllers at once. It must be refused when they are back.
func revocation(s *scene) {
	name := fmt.Sprint("passing-", s.Uint32())
	path := filepath.Join(s.c.dir, name+".yaml")
	var api *client.Client
	s.do(func() error { return s.c.stet(s.ctx, "issue", "admin", name, "--file", path) })
	s.do(func() error {
		bundle, err := config.Load(path)
		if err == nil {
			api, err = client.New(client.Config{Controllers: bundle.Controllers, Identity: []byte(bundle.Identity)})
		}
		return err
	})
	if s.err != nil {
		return
	}
	defer api.Close()
	call := func() error { _, err := api.Nodes(s.ctx); return err }
	s.do(call)
	s.do(func() error { return s.c.stet(s.ctx, "revoke", "admin", name) })
	s.fail(s.pick("kill", "wipe"), s.nodes(onControllers)...)
	if s.settle(); s.err != nil {
		return
	}
	s.r.Expect(s.ctx, history.RefusesBundle, 15*time.Second, func() error {
		if err := call(); err == nil || !strings.Contains(err.Error(), "revoked") {
			return errors.Join(errors.New("a revoked bundle is not refused as such"), err)
		}
		return nil
	})
}
