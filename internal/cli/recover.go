//go:build linux && amd64

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/control/rescue"
	"github.com/stet-run/stet/internal/control/token"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/store"
	"github.com/stet-run/stet/internal/store/rebuild"
)

const mayBeLost = `Every write that only the lost disks had is gone. There is none if the survivor
was 'ready' until the end. Otherwise, for what happened while it was away, or
after the copies were made:

  - Checkpoints are lost, though they were acknowledged, and those that build on
    them are damaged. Each actor that has such a one is named.
  - A run, fork, rollback, exit or rm is undone, and so is a change to images or
    quotas, or a new API token. A revoked token stays so. If the controllers
    cannot say which those are, all tokens are revoked.
  - An update or a suspension stands if the controllers have kept their data.
    But a template that has gone back to before an update is no longer shared.

A running actor carries on if its head agrees with it, or has nothing whole to go
back to, and saves again what the store has lost of it. Any other whose head is in
doubt is fenced, and goes on from its newest surviving generation, with its epoch
and generation at least a million higher.`

func (a *app) recoverStore() *cobra.Command {
	var accept, vouch bool
	cmd := &cobra.Command{
		Use: "recover", Short: "Rebuild a store that has lost most of an object's disks, or comes from a backup", Args: arguments(0, 0),
		Long: `Rebuild the parts of the store that have lost two of their three disks, from the
third. First start each lost node under its old name, on an empty directory.
It also opens a store whose nodes were put back from a backup.
It needs STET_DIR, and is safe to repeat.

` + mayBeLost,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			s3, admin, err := reachStore(clusterDir())
			if err != nil {
				return err
			}
			defer admin.Close()
			if vouch {
				return a.vouchForDisks(ctx, admin, s3.Endpoints)
			}
			addr, damage, err := assess(ctx, admin, s3.Endpoints)
			if err != nil {
				return err
			}
			if len(damage.Survivors) == 0 {
				return a.say(recovery{Actors: []rescue.Outcome{}, Dropped: []string{}, Revoked: []string{}}, "every group of the store has a quorum, and no object is known to be lost: there is nothing to recover")
			}
			if !accept {
				a.askControllers(ctx, damage.Covers(s3.Bucket, token.Key))
				survivors := slices.Compact(slices.Sorted(maps.Values(damage.Survivors)))
				state := "are left with one copy, on " + printable(strings.Join(survivors, ", "))
				if damage.Copies {
					state = "have mostly copied or lost disks, as after a backup was put back"
				} else if damage.Closed {
					state = "are closed, as other nodes have seen them further on or a recovery has begun"
				} else if damage.Stripes > 0 {
					state = "are left with one copy, or have objects whose bytes are lost"
				}
				if a.Done(); len(damage.Gone) > 0 {
					state += fmt.Sprintf(". Of %d of them no disk is left: all that they held would be given up", len(damage.Gone))
				}
				fmt.Fprintf(a.stderr, "%d of the store's %d groups %s.\n\n%s\n\n", len(damage.Survivors), damage.Groups, state, mayBeLost)
				return errors.New("nothing was changed: if the lost disks cannot come back, run it again with --accept-loss")
			}
			return a.rebuildStore(ctx, admin, addr, s3)
		},
	}
	// This reopens groups that are left with one copy. It is off because it gives up for good
	// what only the lost disks held. Turn it on once neither disk can come back. See journal/store-recovery.md.
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "do it; without this, only say what is at stake")
	// This ends the wait of rebooted nodes for an absent one. It is off because a snapshot of a machine would then lose writes unnoticed.
	// Turn it on when that one cannot come back soon. See journal/bugs/an-empty-start-vouched-for-old-disks.md.
	cmd.Flags().BoolVar(&vouch, "vouch", false, "only state that no store disk is a snapshot that was put back, so that rebooted nodes wait for no absent one")
	cmd.MarkFlagsMutuallyExclusive("accept-loss", "vouch")
	return cmd
}

// askControllers returns the actors that they list and, if wanted, the tokens that they take. It warns of what they do not say.
func (a *app) askControllers(ctx context.Context, forTokens bool) (known map[string]rescue.Instance, tokens []string) {
	a.Step("asking the controllers")
	known, err := knownActors(ctx)
	if err != nil {
		a.Warn("the controllers do not say which actors run, so all that are in doubt will be fenced: %v", err)
	}
	if forTokens {
		if tokens, err = validTokens(ctx); err != nil {
			a.Warn("the controllers do not say which tokens are valid, so all will be revoked: %v", err)
		}
	}
	return known, tokens
}

// vouchForDisks tells every node that answers. Those that do not are what the others wait for.
func (a *app) vouchForDisks(ctx context.Context, admin *store.Admin, endpoints []string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	names, failures := make([]string, len(endpoints)), make([]error, len(endpoints))
	var calls sync.WaitGroup
	for i, url := range endpoints {
		calls.Go(func() { names[i], failures[i] = admin.Vouch(ctx, strings.TrimPrefix(url, "https://")) })
	}
	calls.Wait()
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) == 0 {
		return errors.Join(errors.New("no store node that answers waits for that: 'stet node ls' says what each needs"), errors.Join(failures...))
	}
	return a.say(map[string][]string{"vouched": names}, "vouched for the disks of %s", printable(strings.Join(names, ", ")))
}

// A recovery is what was done to the store.
type recovery struct {
	Groups  int              `json:"groups"`
	Actors  []rescue.Outcome `json:"actors"`
	Dropped []string         `json:"dropped"`
	// Images lists the IDs of the images that were removed.
	Images []string `json:"removed_images,omitempty"`
	// Revoked lists the IDs of the tokens that were not known to be valid.
	Revoked []string `json:"revoked_tokens"`
}

func (a *app) rebuildStore(ctx context.Context, admin *store.Admin, addr string, s3 blob.Config) error {
	bucket, err := blob.NewS3(s3)
	if err != nil {
		return err
	}
	keys, err := config.LoadKeys(clusterDir())
	if err != nil {
		return err
	}
	a.Step("rebuilding from the survivors")
	damage, err := admin.Rebuild(ctx, addr)
	r := recovery{Groups: len(damage.Survivors), Dropped: append([]string{}, damage.Dropped...), Revoked: []string{}}
	if len(damage.Gone) > 0 {
		a.Warn("%d groups had no disk left, and begin again empty", len(damage.Gone))
	}
	for _, key := range r.Dropped {
		a.Warn("deleted %s, whose bytes are lost", key)
	}
	if err == nil {
		r.Images, err = snapshot.NewRepo(bucket).Images.DropBroken(ctx)
	}
	for _, id := range r.Images {
		a.Warn("removed image %s, of which a part is lost: import it again for new actors", id)
	}
	var tokens []string
	if err == nil {
		var known map[string]rescue.Instance // Only now, as a group that had only lost an object has served until it was closed.
		known, tokens = a.askControllers(ctx, damage.Covers(s3.Bucket, token.Key))
		a.Step("sealing leases, and checking every actor")
		err = a.withRecoveredNumbers(func(highest *heads.Numbers) (err error) {
			r.Actors, err = rescue.Fence(ctx, bucket, keyring.NewCluster(keys...), highest, func(key string) bool { return damage.Covers(s3.Bucket, key) }, known)
			return err
		})
	}
	if err == nil && damage.Covers(s3.Bucket, token.Key) {
		var ended []token.Token
		ring := token.NewRing(bucket)
		ended, err = ring.RevokeOthers(ctx, tokens)
		kept, _ := ring.Known()
		for _, id := range tokens {
			if err == nil && !slices.ContainsFunc(kept, func(t token.Token) bool { return t.ID == id }) {
				a.Warn("token %s is lost, and ends within seconds: create another", id)
			}
		}
		for _, t := range ended {
			a.Warn("revoked token %s of %s, which is not known to be valid", t.ID, t.Tenant)
			r.Revoked = append(r.Revoked, t.ID)
		}
	}
	if err == nil {
		err = admin.Reopen(ctx, addr, damage)
	}
	if err != nil {
		return fmt.Errorf("%w: the damaged groups stay closed until this command is run to its end", err)
	}
	return a.report(r, func(w io.Writer) {
		row(w, "NAME", "SURVIVING GENERATION", "RESULT")
		for _, o := range r.Actors {
			result := map[bool]string{true: "fenced", false: "carries on"}[o.Fenced]
			if o.Lost != "" {
				result += "; lost " + o.Lost
			}
			row(w, o.Name, o.Generation, result)
		}
		fmt.Fprintf(w, "\nRebuilt %d groups. Now run 'stet fsck', and roll back any actor whose newest generation stays damaged.\n", r.Groups)
	})
}

// reachStore returns the ways to a cluster's own store, both with an admin's certificate.
func reachStore(dir string) (s3 blob.Config, _ *store.Admin, err error) {
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return s3, nil, err
	}
	e, isLocal := local.Find(dir)
	if len(cluster.Shared.StorePeers) == 0 && !isLocal {
		return s3, nil, errors.New("this cluster has no store nodes of its own")
	}
	bundle, err := cluster.Issue(pki.Admin, "recovery")
	if err != nil {
		return s3, nil, err
	}
	id, err := pki.Parse([]byte(bundle.Identity))
	if err != nil {
		return s3, nil, err
	}
	s3, conf := cluster.Shared.S3(), id.ClientTLS(pki.Store)
	if isLocal {
		s3.Endpoints = e.S3
	}
	s3.Certificates = conf.Certificates
	return s3, store.NewAdmin(conf), nil
}

// assess asks the endpoints in turn, and returns the address of the one that told the damage.
func assess(ctx context.Context, admin *store.Admin, endpoints []string) (addr string, d rebuild.Damage, err error) {
	failures := []error{errors.New("the store cannot be assessed")}
	for _, url := range endpoints {
		addr = strings.TrimPrefix(url, "https://")
		if d, err = admin.Assess(ctx, addr); err == nil {
			return addr, d, nil
		}
		failures = append(failures, err)
	}
	return "", d, errors.Join(failures...)
}

// adminBundle returns the path of an admin's bundle for the cluster in dir. To a tenant, or for another
// cluster, the controllers would list none of the actors that should carry on.
func adminBundle(dir string) string {
	authority := func(f config.File, err error) string {
		if id, bad := pki.Parse([]byte(f.Identity)); err == nil && bad == nil && id.Role == pki.Admin {
			return string(id.AuthorityPEM())
		}
		return ""
	}
	if path := os.Getenv("STET_CONFIG"); path != "" {
		if cluster, err := config.OpenCluster(dir); err == nil && authority(config.Load(path)) == authority(cluster.Issue(pki.Admin, "recovery")) {
			return path
		}
	}
	return filepath.Join(dir, config.AdminFile)
}

// knownActors returns the actors that the controllers list, by their IDs.
func knownActors(ctx context.Context) (map[string]rescue.Instance, error) {
	c, err := connectWith(adminBundle(clusterDir()))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return instancesOf(ctx, c.List)
}

// listPatience is how long a recovery waits for the next actor. The client would wait without end for controllers
// that have all restarted, and those wait for the store.
const listPatience = 30 * time.Second

func instancesOf(ctx context.Context, list func(context.Context) iter.Seq2[*v1.Actor, error]) (map[string]rescue.Instance, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(listPatience, func() { cancel(fmt.Errorf("they have listed none for %v", listPatience)) })
	defer silence.Stop()
	known := map[string]rescue.Instance{}
	for m, err := range list(ctx) {
		if err != nil {
			return known, err
		}
		silence.Reset(listPatience)
		in := rescue.Instance{Name: m.Name, Epoch: m.Epoch, Generation: m.Generation, Headless: m.GenerationUnknown}
		// Usage comes from the instance itself. Without its head it gives the generation that its worker has noted,
		// as that does at the start and before each acknowledgment. So 0 means that it has none.
		if (m.State == "running" || m.State == "moving") && m.Usage != nil {
			in.Node = m.Node
		}
		known[m.Id] = in
	}
	return known, nil
}

// validTokens returns the IDs of the tokens that the leader takes.
func validTokens(ctx context.Context) (ids []string, _ error) {
	c, err := connectWith(adminBundle(clusterDir()))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	tokens, err := c.Tokens(ctx, "")
	for _, t := range tokens {
		ids = append(ids, t.Id)
	}
	return ids, err
}
