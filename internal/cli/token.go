package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// A tokenView is the JSON form of a token.
type tokenView struct {
	ID      string    `json:"id"`
	Tenant  string    `json:"tenant"`
	Note    string    `json:"note"`
	Created time.Time `json:"created"`
	// Env holds the variables that a client needs, and is shown only at creation.
	Env map[string]string `json:"env,omitempty"`
}

func newToken(t *v1.Token) tokenView {
	return tokenView{ID: t.Id, Tenant: t.Tenant, Note: t.Note, Created: t.Created.AsTime()}
}

func (a *app) token() *cobra.Command {
	cmd := group("token", "Create, list and revoke tenants' tokens")
	cmd.AddCommand(a.createToken(), a.listTokens(), &cobra.Command{
		Use: "revoke ID", Aliases: []string{"rm"}, Short: "End a token; its tenant's actors stay", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RevokeToken(ctx, args[0]); err != nil {
				return err
			}
			return a.say(map[string]any{"revoked": args[0]}, "revoked %s", args[0])
		}),
	})
	return cmd
}

func (a *app) createToken() *cobra.Command {
	var tenant, note string
	var forE2B bool
	cmd := &cobra.Command{
		Use: "create", Short: "Make a token, and print the variables with which a client uses it", Args: arguments(0, 0),
		Example: `  stet token create --tenant acme --note ci > acme.env`,
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			env, err := clusterEnv()
			if forE2B && err == nil {
				err = addE2BEnv(ctx, c, env)
			}
			if err != nil {
				return err
			}
			token, secret, err := c.CreateToken(ctx, tenant, note)
			if err != nil {
				return err
			}
			v := newToken(token)
			if v.Env, env["STET_API_KEY"] = env, secret; forE2B {
				env["E2B_API_KEY"] = address.Key(secret)
			}
			return a.report(v, func(w io.Writer) {
				fmt.Fprintf(w, "# Token %s of tenant %s. Its key is not shown again.\n", v.ID, v.Tenant)
				for _, name := range slices.Sorted(maps.Keys(env)) {
					fmt.Fprintf(w, "export %s='%s'\n", name, strings.ReplaceAll(env[name], "'", `'\''`))
				}
			})
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "default", "the tenant whose actors it reaches, new or not")
	cmd.Flags().StringVar(&note, "note", "", "what it is for")
	// With this, programs written for E2B run on the cluster. It is off because its variables change which authorities
	// Node and Python trust. Turn it on for such a program. See journal/e2b.md.
	cmd.Flags().BoolVar(&forE2B, "e2b", false, "also print the variables that lead E2B's packages to this cluster")
	return cmd
}

// clusterEnv returns the variables that lead a client to the admin bundle's cluster.
// A bundle from elsewhere gets a file with its authority beside it.
func clusterEnv() (map[string]string, error) {
	path, ca := filepath.Join(clusterDir(), config.AdminFile), filepath.Join(clusterDir(), config.CAFile)
	own := os.Getenv("STET_CONFIG")
	f, err := config.Load(cmp.Or(own, path))
	if err != nil {
		return nil, fmt.Errorf("tokens are made with an admin bundle: %w", err)
	}
	if own != "" {
		id, err := pki.Parse([]byte(f.Identity))
		if ca = own + "." + config.CAFile; err == nil {
			err = writeAuthorities(ca, id.AuthorityPEM())
		}
		if err != nil {
			return nil, err
		}
	}
	ca, err = filepath.Abs(ca)
	return map[string]string{"STET_API_URL": "https://" + strings.Join(f.Controllers, ",https://"), "STET_CA": ca}, err
}

// writeAuthorities replaces a file at once, since the holders of earlier tokens may be reading it.
func writeAuthorities(path string, pem []byte) error {
	next := path + "." + rand.Text()
	defer os.Remove(next)
	if err := os.WriteFile(next, pem, 0o644); err != nil {
		return err
	}
	return os.Rename(next, path)
}

func (a *app) listTokens() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use: "ls", Aliases: []string{"list"}, Short: "List the tokens", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			tokens, err := c.Tokens(ctx, tenant)
			if err != nil {
				return err
			}
			views := []tokenView{}
			for _, t := range tokens {
				views = append(views, newToken(t))
			}
			return a.report(views, func(w io.Writer) {
				row(w, "ID", "TENANT", "CREATED", "NOTE")
				for _, v := range views {
					row(w, v.ID, v.Tenant, v.Created.Local().Format(time.DateTime), v.Note)
				}
			})
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "only this tenant's")
	return cmd
}
