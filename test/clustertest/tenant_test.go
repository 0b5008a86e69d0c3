package clustertest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
)

// tenant returns a client with a new token, and the token.
func (c *cluster) tenant(name string) (_ *client.Client, id, secret string) {
	token, secret, err := c.CreateToken(c.ctx, name, "")
	check(c.t, err)
	user := must(client.New(client.Config{Controllers: c.controllers, Token: secret, CA: c.issue(pki.Admin, "admin").AuthorityPEM()}))(c.t)
	c.t.Cleanup(user.Close)
	return user, token.Id, secret
}

func names(c *cluster, user *client.Client) (all string) {
	for _, a := range collect(c.t, user.List(c.ctx)) {
		all += a.Name + " "
	}
	return all
}

func TestTenantsHaveTheirOwnNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	acme, id, secret := c.tenant("acme")
	other, _, _ := c.tenant("acme-2")
	plain, _, _ := c.tenant("")
	c.run("a", "")
	must(plain.Run(c.ctx, specOf("z", "agent"), "", nil))(t)
	must(other.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	a := must(acme.Run(c.ctx, specOf("a", "agent"), "", func(io.Writer) error { return nil }))(t)
	equal(t, a.Name+a.Spec.Name+a.Node+c.get(a.Urls[httpPort]+"/add"), "aa1")
	must(acme.Fork(c.ctx, "a", "b", 0))(t)
	refused(t, errOf(acme.Run(c.ctx, specOf("c", "agent"), "w1", nil)), connect.CodePermissionDenied, "node")
	refused(t, errOf(c.Fork(c.ctx, "acme/a", "acme/c", 0)), connect.CodeInvalidArgument, "invalid name")

	for range 2 {
		equal(t, names(c, acme)+"| "+names(c, other)+"| "+names(c, plain), "a b | a | a z ")
		equal(t, names(c, c.Client), "a acme-2/a acme/a acme/b z ")
		var logs string
		for _, user := range []*client.Client{acme, other} {
			check(t, user.Logs(c.ctx, "a", false, func(r *v1.Record) error { logs += r.Name + string(r.Data); return nil }))
		}
		equal(t, logs+c.logs("acme/a"), "a1 1 ")
		c.wipe("c1")
		c.start("c1")
		c.awaitReady()
	}

	for _, o := range collect(t, c.store.List(c.ctx, "")) {
		if data, _, _ := c.store.Get(c.ctx, o.Key); bytes.Contains(data, []byte(secret)) {
			t.Fatalf("%s holds a token's secret", o.Key)
		}
	}
	following := make(chan struct{})
	follow := background(func() error {
		return acme.Logs(c.ctx, "a", true, func(*v1.Record) error { close(following); return nil })
	})
	<-following
	check(t, c.RevokeToken(c.ctx, id))
	check(t, c.RevokeToken(c.ctx, id))
	refused(t, errOf(acme.Inspect(c.ctx, "a")), connect.CodeUnauthenticated, "revoked")
	if err := follow(); err == nil || c.ctx.Err() != nil {
		t.Fatalf("a stream outlived its token: %v", err)
	}
	equal(t, len(must(c.Tokens(c.ctx, ""))(t)), 2)
}

// post makes any call with one JSON message, and returns the whole reply. It repeats one that meets an election.
func (c *cluster) post(controller, secret, path string, streaming bool, body []byte) (reply string) {
	c.t.Helper()
	c.eventually(path+" is served", func() bool {
		reply = c.postOnce(controller, secret, path, streaming, body)
		return !strings.Contains(reply, `"unavailable"`) || !strings.Contains(reply, " lead")
	})
	return reply
}

func (c *cluster) postOnce(controller, secret, path string, streaming bool, body []byte) string {
	kind := "application/json"
	if streaming {
		kind, body = "application/connect+json", slices.Concat(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+controller+path, bytes.NewReader(body)))(c.t)
	req.Header.Set("Content-Type", kind)
	req.Header.Set("Stet-Caller", "admin admin")
	if secret != "" {
		req.Header.Set("Authorization", "Bearer "+secret)
	}
	config := c.issue(pki.Admin, "admin").ClientTLS(pki.Controller)
	config.Certificates = nil
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: streaming}
	defer transport.CloseIdleConnections()
	res, err := transport.RoundTrip(req)
	check(c.t, err)
	defer res.Body.Close()
	return string(must(io.ReadAll(res.Body))(c.t))
}

// procedures returns every RPC of every service.
func procedures() (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("stet.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j, methods := 0, file.Services().Get(i).Methods(); j < methods.Len(); j++ {
				all = append(all, methods.Get(j))
			}
		}
		return true
	})
	return all
}

// aim sets every actor's name in m, and reports whether there is one.
func aim(m protoreflect.Message, name string) (aimed bool) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.Name() == "name" || field.Name() == "new_name":
			m.Set(field, protoreflect.ValueOfString(name))
			aimed = true
		case field.Message() != nil && field.Cardinality() != protoreflect.Repeated && (field.ContainingOneof() == nil || !aimed):
			aimed = aim(m.Mutable(field).Message(), name) || aimed
		}
	}
	return aimed
}

// aimAtSecret has a request act on a secret that exists, and reports whether it names one.
func aimAtSecret(m protoreflect.Message, name string) (aimed bool) {
	for key, value := range map[protoreflect.Name]any{"secret": name, "value": "other", "exists": true} {
		if field := m.Descriptor().Fields().ByName(key); field != nil {
			m.Set(field, protoreflect.ValueOf(value))
			aimed = true
		}
	}
	return aimed
}

// Every procedure, those added later too, is closed to strangers. To a tenant it is closed as well,
// or it finds no actor of another's, or it is listed here as one that names no actor.
func TestEveryCallKeepsToItsTenant(t *testing.T) {
	t.Parallel()
	nameless := []string{"List", "ListQuotas", "ReadFeed", "PullImage", "ImportImage", "GetImage", "ListImages", "RemoveImage", "ListSecrets"}
	c := newCluster(t, 3, 1)
	owner, _, _ := c.tenant("owner")
	_, _, secret := c.tenant("other")
	c.run("hidden", "")
	id := must(owner.Run(c.ctx, specOf("hidden", "agent"), "", nil))(t).Id
	verifyTemplates := c.plantTemplates(owner)
	verifyTemplates()
	defer verifyTemplates()
	for _, user := range []*client.Client{owner, c.Client} {
		must(user.SetSecret(c.ctx, "hidden", "v", "api.example"))(t)
		defer func() { equal(t, must(user.Secrets(c.ctx))(t)[0].Version, 1) }()
	}
	before, open, calls := c.summary(), 0, 0
	for _, method := range procedures() {
		path := fmt.Sprint("/", method.Parent().FullName(), "/", method.Name())
		secret, ofTemplates := secret, method.Parent().Name() == "TemplateService"
		if ofTemplates { // Some of these give their tenant what the next would find.
			_, _, secret = c.tenant(strings.ToLower(string(method.Name())))
		}
		for _, name := range []string{"hidden", "owner/hidden", "default/hidden", "../hidden", id} {
			req := dynamicpb.NewMessage(method.Input())
			aimed := aim(req, name)
			if ofTemplates {
				aimAtTemplate(req, name)
			}
			if field := method.Input().Fields().ByName("path"); field != nil {
				req.Set(field, protoreflect.ValueOfString("f"))
			}
			ofSecrets := method.Parent().Name() == "SecretService" && aimAtSecret(req, name)
			call := func(secret string) string {
				calls++
				return c.post(c.controllers[calls%3], secret, path, method.IsStreamingClient() || method.IsStreamingServer(), must(protojson.Marshal(req))(t))
			}
			if name == "hidden" {
				contains(t, path+call(""), `"unauthenticated"`)
				contains(t, path+call("stet_WRONG"), `"unauthenticated"`)
			}
			reply := call(secret)
			switch {
			case strings.Contains(reply, "token may not call"):
				continue
			case ofTemplates && findsNoTemplate(method.Name(), name, reply):
			case ofSecrets && (strings.Contains(reply, "no secret is named") || strings.Contains(name, "/") && strings.Contains(reply, "invalid name")):
			case !aimed && slices.Contains(nameless, string(method.Name())) && !strings.Contains(reply, "hidden"):
			case aimed && strings.Contains(name, "/") && strings.Contains(reply, "invalid name"):
			case aimed && (strings.Contains(reply, "no actor is named other/") || strings.Contains(reply, "no command: give")):
			case aimed && !strings.Contains(name, "/") && strings.Contains(reply, "not from stet export"):
			default:
				t.Errorf("%s of %s: %s", path, name, reply)
			}
			open++
		}
	}
	for _, path := range []string{"/nodes", "/nodes/w1/metrics", "/metrics", "/debug/pprof/", "/stet.v1.StetService/List/../Halt"} {
		contains(t, c.post(c.controllers[0], secret, path, false, nil), "token may not call")
	}
	for name, refusal := range map[string]string{"hidden": "no actor is named other/", "owner/hidden": "invalid name"} {
		thief := must(client.New(client.Config{Controllers: c.controllers, Token: secret, CA: c.issue(pki.Admin, "admin").AuthorityPEM()}))(t)
		contains(t, fmt.Sprint(errOf(thief.Files(name).Read(c.ctx, "f"))), refusal)
		contains(t, fmt.Sprint(thief.Files(name).Write(c.ctx, "f", strings.NewReader("x"), 1)), refusal)
		thief.Close()
	}
	if equal(t, c.summary(), before); open < 50 {
		t.Fatalf("only %d calls were open to the tenant", open)
	}
}
