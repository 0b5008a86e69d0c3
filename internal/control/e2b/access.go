package e2b

import (
	"cmp"
	"context"
	"crypto/hmac"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/request"
)

// A tenant is a caller who holds the token with this ID. Its calls' contexts are from [rpc.ForToken].
type tenant struct {
	*Server
	token string
}

func unauthenticated(text string) error { return rpc.Errorf(connect.CodeUnauthenticated, "%s", text) }

// askLeader makes a call that only nodes may make, and repeats it through an election.
func askLeader[Req, Res any](ctx context.Context, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (answer *Res, err error) {
	ctx, cancel := context.WithTimeout(ctx, request.Patience)
	defer cancel()
	err = retry.Do(ctx, 10*time.Millisecond, 250*time.Millisecond, func() error {
		res, err := method(ctx, connect.NewRequest(req))
		if rpc.Passing(err) {
			return err
		} else if err == nil {
			answer = res.Msg
		}
		return retry.Stop(err)
	})
	return answer, err
}

// asTenant serves a call in the name of a valid token, and within its tenant's share of the controller.
func (s *Server) asTenant(w http.ResponseWriter, r *http.Request, token *v1.AuthenticateRequest, serve func(tenant, http.ResponseWriter, *http.Request) error) {
	holder, err := askLeader(r.Context(), s.control.Authenticate, token)
	if err != nil {
		refuse(w, r, err)
		return
	}
	s.share(w, r.WithContext(rpc.ForToken(r.Context(), holder.TokenId)), holder.Tenant, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := serve(tenant{s, holder.TokenId}, w, r); err != nil {
			refuse(w, r, err)
		}
	}))
}

// withKey serves a call that needs a tenant's token.
func (s *Server) withKey(serve func(tenant, *http.Request) (reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := address.Secret(r.Header.Get("X-Api-Key"))
		if key == "" || len(key) > 256 || !utf8.ValidString(key) {
			refuse(w, r, unauthenticated("no valid key in X-API-Key: set the variables that 'stet token create --e2b' prints"))
			return
		}
		s.asTenant(w, r, &v1.AuthenticateRequest{Secret: key}, func(t tenant, w http.ResponseWriter, r *http.Request) error {
			answer, err := serve(t, r)
			if err == nil {
				answer.ServeHTTP(w, r)
			} else if status, _ := problemOf(err); status >= http.StatusBadGateway {
				address.BarRepetition(w, r)
			}
			return err
		})
	})
}

// accessToken returns what opens one sandbox's commands and files, for as long as the tenant's token is valid.
// Both forms of the sandbox's ID give the same.
func (t tenant) accessToken(sandbox string) string {
	id, _ := address.ParseSandboxID(sandbox)
	return t.token + "." + pki.ControllersMAC(t.secret, "sandbox "+id.Public()+" for "+t.token)
}

func same(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

type sandboxKey struct{}

func sandboxOf(ctx context.Context) sandbox { return ctx.Value(sandboxKey{}).(sandbox) }

// withAccessToken serves a call on the commands or files of a running sandbox, which h finds with [sandboxOf].
func (s *Server) withAccessToken(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g, err := s.grantOf(r)
		if err != nil {
			refuse(w, r, err)
			return
		}
		s.asTenant(w, r, &v1.AuthenticateRequest{TokenId: g.token}, func(t tenant, w http.ResponseWriter, r *http.Request) error {
			ctx := r.Context()
			box, err := t.find(ctx, g.sandbox)
			if err == nil {
				err = box.wake(ctx, r.URL.Path != "/health")
			}
			if isNotFound(err) {
				return notRunning(g.sandbox)
			} else if err != nil {
				return err
			}
			user, _, _ := r.BasicAuth()
			box.foundHome = new("")
			if box.user = cmp.Or(r.URL.Query().Get("username"), user, box.label(userLabel), defaultUser); !utf8.ValidString(box.user) {
				return invalid("invalid user %.80q", box.user)
			}
			h.ServeHTTP(w, r.WithContext(context.WithValue(ctx, sandboxKey{}, box)))
			return nil
		})
	})
}

// A grant has the IDs of the token and the sandbox that an access token was made for.
type grant struct{ token, sandbox string }

// grantOf checks the access token that a request shows, or is signed with.
func (s *Server) grantOf(r *http.Request) (grant, error) {
	sandbox, shown := r.Header.Get(address.SandboxHeader), r.Header.Get("X-Access-Token")
	id, ok := address.ParseSandboxID(sandbox)
	switch signed := shown == "" && r.URL.Path == "/files" && r.URL.Query().Has("signature"); {
	case signed && sandbox == "":
		return s.search(r)
	case !ok:
		return grant{}, invalid("invalid sandbox %.80q in %s", sandbox, address.SandboxHeader)
	case signed:
		return s.signer(r, id)
	}
	if token, _, _ := strings.Cut(shown, "."); same(shown, tenant{s, token}.accessToken(sandbox)) {
		return grant{token, sandbox}, nil
	}
	return grant{}, unauthenticated("X-Access-Token is not this sandbox's: connect to it again")
}

// findAnywhere returns a sandbox of any tenant, as the controller sees it. The ID may lack its secret, and then proves nothing.
func (s *Server) findAnywhere(ctx context.Context, id address.SandboxID) (box sandbox, err error) {
	place, err := askLeader(ctx, s.control.Locate, &v1.LocateRequest{Id: id.Actor, Pending: true})
	if err == nil {
		box, err = tenant{Server: s}.inspect(ctx, spec.Qualify(place.Route.GetTenant(), id.Name), id)
	}
	if isNotFound(err) {
		err = notRunning(id.String())
	}
	return box, err
}
