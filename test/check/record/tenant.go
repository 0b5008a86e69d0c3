package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/test/check/history"
)

const (
	// script notes that it has run, counts slowly, and then says how often it and an earlier command have run.
	script = `echo "$1" >> /tmp/ran; for i in $(seq "$3"); do echo "line $i"; sleep 0.05; done; grep -cx "$1" /tmp/ran; grep -cx "$2" /tmp/ran; exit 7`
	lines  = 30
)

var errNone = connect.NewError(connect.CodeNotFound, errors.New("no actor is listed"))

// tenants are the holders of tokens: the one who owns actors, a former token of the same tenant, and another tenant.
type tenants struct {
	owner, revoked, stranger *client.Client
	// tokens are the ids of those that are still valid.
	tokens []string
}

// admit makes a token for a tenant, and returns its client of those controllers and its id.
func (r *Recorder) admit(ctx context.Context, tenant string, controllers []string) (*client.Client, string, error) {
	identity, err := pki.Parse(r.admin.Identity)
	if err != nil {
		return nil, "", err
	}
	token, secret, err := r.api.CreateToken(ctx, tenant, "the checker")
	if err != nil {
		return nil, "", err
	}
	api, err := client.New(client.Config{Controllers: controllers, Token: secret, CA: identity.AuthorityPEM()})
	return api, token.Id, err
}

func (r *Recorder) admitTenants(ctx context.Context) (err error) {
	t := &r.tenants
	for holder, tenant := range map[**client.Client]string{&t.owner: r.prefix, &t.revoked: r.prefix, &t.stranger: r.prefix + "-other"} {
		var token string
		if *holder, token, err = r.admit(ctx, tenant, r.admin.Controllers); err != nil {
			return err
		}
		if holder != &t.revoked {
			t.tokens = append(t.tokens, token)
		} else if err := r.api.RevokeToken(ctx, token); err != nil {
			return err
		}
	}
	return nil
}

func (t *tenants) close() {
	for _, c := range []*client.Client{t.owner, t.revoked, t.stranger} {
		if c != nil {
			c.Close()
		}
	}
}

// command runs the script as the actor's owner.
func (a *actor) command(ctx context.Context) {
	limited, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var n, earlier int
	a.r.note(0, func(history.Span) {
		n, earlier = len(a.Commands), len(a.Commands)
		for i, c := range a.Commands {
			if c.Err == "" {
				earlier = i
			}
		}
	})
	var want, streamed strings.Builder
	for i := range lines {
		fmt.Fprintln(&want, "line", i+1)
	}
	c, start := history.Command{Want: want.String() + "1\n1\n"}, a.r.Now()
	result, err := a.r.tenants.owner.RunCommand(limited, &v1.StartCommandRequest{
		Name: path.Base(a.name), Durable: true, Args: []string{"sh", "-c", script, "sh", fmt.Sprint(n), fmt.Sprint(earlier), fmt.Sprint(lines)},
	}, func(e *v1.CommandEvent) {
		if streamed.Write(e.GetStdout()); e.GetGap() != "" {
			c.Gaps = append(c.Gaps, e.GetGap())
		}
	})
	if c.Streamed, c.Result, c.ExitCode = streamed.String(), string(result.Stdout)+string(result.Stderr), result.ExitCode; err != nil {
		c.Err = err.Error()
	}
	if ctx.Err() == nil {
		a.r.note(start, func(s history.Span) { c.Span = s; a.Commands = append(a.Commands, c) })
	}
}

// probes are calls that do no harm if they are wrongly allowed. Each returns nil if it got through.
var probes = []struct {
	verb string
	call func(ctx context.Context, c *client.Client, name string) error
}{
	{"inspect", func(ctx context.Context, c *client.Client, name string) error { return errOf(c.Inspect(ctx, name)) }},
	{"checkpoint", func(ctx context.Context, c *client.Client, name string) error {
		return errOf(c.Checkpoint(ctx, name, ""))
	}},
	{"list the generations of", func(ctx context.Context, c *client.Client, name string) error { return errOf(c.History(ctx, name)) }},
	{"list the commands of", func(ctx context.Context, c *client.Client, name string) error { return errOf(c.Commands(ctx, name)) }},
	{"read a file of", func(ctx context.Context, c *client.Client, name string) error {
		return errOf(c.Files(name).Read(ctx, "counter"))
	}},
	{"read the logs of", func(ctx context.Context, c *client.Client, name string) error {
		return c.Logs(ctx, name, false, func(*v1.Record) error { return nil })
	}},
	{"start a command in", func(ctx context.Context, c *client.Client, name string) error {
		return errOf(c.StartCommand(ctx, &v1.StartCommandRequest{Name: name, Args: []string{"true"}}))
	}},
	{"list the nodes, and so that of", func(ctx context.Context, c *client.Client, _ string) error { return errOf(c.Nodes(ctx)) }},
	{"list actors, such as", func(ctx context.Context, c *client.Client, _ string) error {
		for _, err := range c.List(ctx) {
			return err
		}
		return errNone
	}},
}

func errOf[T any](_ T, err error) error { return err }

// probe tries one call, with a token that must not allow it, on the actor or on one of the default tenant.
func (a *actor) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	who, c := "another tenant", a.r.tenants.stranger
	name := []string{a.name, path.Base(a.name), a.id, a.r.actors[0].name}[rand.N(4)]
	if rand.N(4) == 0 {
		who, c, name = "a revoked token", a.r.tenants.revoked, path.Base(a.name)
	}
	p, start := probes[rand.N(len(probes))], a.r.Now()
	if err := p.call(ctx, c, name); err == nil || final(err) {
		a.r.note(start, func(s history.Span) {
			a.r.h.Probes = append(a.r.h.Probes, history.Probe{Span: s, What: fmt.Sprint(who, " could ", p.verb, " ", name), Refused: err != nil})
		})
	}
}
