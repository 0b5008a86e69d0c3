package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/spec"
)

// A secretView is what the command line shows of a secret.
type secretView struct {
	Name    string    `json:"name"`
	Hosts   []string  `json:"hosts"`
	Version uint32    `json:"version"`
	Updated time.Time `json:"updated"`
}

func viewSecret(s *v1.Secret) secretView {
	return secretView{s.Name, append([]string{}, s.Hosts...), s.Version, s.Updated.AsTime()}
}

func (a *app) secret() *cobra.Command {
	var hosts []string
	set := &cobra.Command{
		Use: "set NAME --host HOST...", Short: "Store or replace a secret, whose value is read from standard input", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			value, err := a.readSecret()
			if err != nil {
				return err
			}
			s, err := c.SetSecret(ctx, args[0], value, hosts...)
			if err != nil {
				return err
			}
			return a.say(viewSecret(s), "%s is at version %d, for %s", s.Name, s.Version, hostsText(s.Hosts))
		}),
	}
	set.Flags().StringSliceVar(&hosts, "host", nil, "all the `hosts` to which a rule may send it (default: those that it has)")
	cmd := group("secret", "Keep keys out of actors: egress nodes add them to HTTPS requests")
	cmd.AddCommand(set, &cobra.Command{
		Use: "ls", Aliases: []string{"list"}, Short: "List the secrets, without their values", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			secrets, err := c.Secrets(ctx)
			if err != nil {
				return err
			}
			views := []secretView{}
			for _, s := range secrets {
				views = append(views, viewSecret(s))
			}
			return a.report(views, func(w io.Writer) {
				row(w, "NAME", "HOSTS", "VERSION", "UPDATED")
				for _, v := range views {
					row(w, v.Name, hostsText(v.Hosts), v.Version, v.Updated.Local().Format(time.DateTime))
				}
			})
		}),
	}, &cobra.Command{
		Use: "rm NAME", Aliases: []string{"remove"}, Short: "Remove a secret; the requests that need it are then refused", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RemoveSecret(ctx, args[0]); err != nil {
				return err
			}
			return a.say(map[string]any{"removed": args}, "%s", args[0])
		}),
	})
	return cmd
}

func hostsText(hosts []string) string {
	return cmp.Or(strings.Join(hosts, ","), "the hosts of its first rule")
}

// readSecret leaves out a last line break, and shows nothing that is typed. It reads enough for the cluster to refuse what is too long.
func (a *app) readSecret() (string, error) {
	if f, ok := a.stdin.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		fmt.Fprint(a.stderr, "Value: ")
		defer fmt.Fprintln(a.stderr)
		value, err := term.ReadPassword(int(f.Fd()))
		return string(value), err
	}
	value, err := io.ReadAll(io.LimitReader(a.stdin, 2*spec.MaxSecret))
	return strings.ToValidUTF8(strings.TrimRight(string(value), "\r\n"), "\x00"), err
}

// An injectFlag gathers the rules of --inject in a message, which stays nil without any.
type injectFlag struct{ into **v1.Inject }

// addTo takes what more there is to say of the flag.
func (f injectFlag) addTo(cmd *cobra.Command, more string) {
	cmd.Flags().Var(f, "inject", "set a header of its HTTPS requests to a host, outside the actor; ${NAME} in the text is a secret"+more)
}

func (f injectFlag) Set(rule string) error {
	if *f.into = cmp.Or(*f.into, &v1.Inject{}); rule != "none" && !slices.Contains((*f.into).Rules, rule) {
		(*f.into).Rules = append((*f.into).Rules, rule)
	}
	return nil
}

func (injectFlag) String() string { return "" }
func (injectFlag) Type() string   { return "'HOST=HEADER: TEXT'" }
