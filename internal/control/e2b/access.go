package e2b

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strconv"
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
	"github.com/stet-run/stet/internal/control/wire"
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

// withKey serves a call that needs a tenant's token.
func (s *Server) withKey(serve func(tenant, *http.Request) (reply, error)) http.Handler {
	return answering(func(r *http.Request) (reply, error) {
		key := address.Secret(r.Header.Get("X-Api-Key"))
		if key == "" || len(key) > 256 || !utf8.ValidString(key) {
			return reply{}, unauthenticated("no valid key in X-API-Key: set the variables that 'stet token create --e2b' prints")
		}
		holder, err := askLeader(r.Context(), s.control.Authenticate, &v1.AuthenticateRequest{Secret: key})
		if err != nil {
			return reply{}, err
		} else if holder.TokenId == "" {
			return reply{}, unsupported("E2B's protocol until its controllers are all upgraded")
		}
		return serve(tenant{s, holder.TokenId}, r.WithContext(rpc.ForToken(r.Context(), holder.TokenId)))
	})
}

// accessToken returns what opens one sandbox's commands and files, for as long as the tenant's token is valid.
func (t tenant) accessToken(id string) string {
	return t.token + "." + pki.ControllersMAC(t.secret, "sandbox "+id+" for "+t.token)
}

func same(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

type sandboxKey struct{}

func sandboxOf(ctx context.Context) sandbox { return ctx.Value(sandboxKey{}).(sandbox) }

// withAccessToken serves a call on the commands or files of a running sandbox, which h finds with [sandboxOf].
func (s *Server) withAccessToken(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := r.Header.Get(address.SandboxHeader)
		t, err := s.holder(r, id)
		if err != nil {
			refuse(w, r, err)
			return
		}
		ctx := rpc.ForToken(r.Context(), t.token)
		box, err := t.find(ctx, id)
		if err == nil {
			err = box.wake(ctx, r.URL.Path != "/health")
		}
		if isNotFound(err) {
			err = notRunning(id)
		}
		user, _, _ := r.BasicAuth()
		if box.user = cmp.Or(r.URL.Query().Get("username"), user, defaultUser); !utf8.ValidString(box.user) {
			err = invalid("invalid user %.80q", box.user)
		}
		if err != nil {
			refuse(w, r, err)
			return
		}
		h.ServeHTTP(w, r.WithContext(context.WithValue(ctx, sandboxKey{}, box)))
	})
}

// holder returns who was given the access token that a request shows, or is signed with.
func (s *Server) holder(r *http.Request, sandbox string) (tenant, error) {
	id, ok := address.ParseSandboxID(sandbox)
	if !ok {
		return tenant{}, invalid("invalid sandbox %.80q in %s", sandbox, address.SandboxHeader)
	}
	shown := r.Header.Get("X-Access-Token")
	if shown == "" && r.URL.Path == "/files" && r.URL.Query().Has("signature") {
		return s.signer(r, id)
	}
	token, _, _ := strings.Cut(shown, ".")
	if t := (tenant{s, token}); same(shown, t.accessToken(sandbox)) {
		return t, nil
	}
	return tenant{}, unauthenticated("X-Access-Token is not this sandbox's: connect to it again")
}

// signer checks a signed URL. That does not say which of the tenant's tokens it derives from, so each is tried.
func (s *Server) signer(r *http.Request, id address.SandboxID) (tenant, error) {
	box, err := s.findAnywhere(r.Context(), id)
	if err != nil {
		return tenant{}, err
	}
	tokens, err := s.stet.Tokens(r.Context(), cmp.Or(spec.Tenant(box.actor.Name), spec.DefaultTenant))
	if err != nil {
		return tenant{}, err
	}
	r.Header.Del("Authorization") // Only the user in the query is signed.
	query, operation, until := r.URL.Query(), "read", ""
	if r.Method == http.MethodPost {
		operation = "write"
	}
	if strings.Contains(query.Get("username"), ":") { // It could stand for a part of the path.
		return tenant{}, unauthenticated("invalid signature")
	}
	if query.Has("signature_expiration") {
		until = ":" + query.Get("signature_expiration")
		if seconds, err := strconv.ParseInt(until[1:], 10, 64); err != nil || seconds < time.Now().Unix() {
			return tenant{}, unauthenticated("signature is already expired")
		}
	}
	for _, token := range tokens {
		t := tenant{s, token.Id}
		sum := sha256.Sum256([]byte(strings.Join([]string{query.Get("path"), operation, query.Get("username"), t.accessToken(id.String())}, ":") + until))
		if same(query.Get("signature"), "v1_"+base64.RawStdEncoding.EncodeToString(sum[:])) {
			return t, nil
		}
	}
	return tenant{}, unauthenticated("invalid signature")
}

// findAnywhere returns a sandbox of any tenant, as the controller sees it. Only who knows its secret name finds it.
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

// openPort publishes the port that a host name stands for, and tells a gateway how to reach it.
func (s *Server) openPort(r *http.Request) (reply, error) {
	ctx := r.Context()
	port, id, ok := address.ParseSandboxLabel(r.PathValue("label"))
	if !ok {
		return reply{}, invalid("the label names no port of a sandbox")
	}
	box, err := s.findAnywhere(ctx, id)
	if err == nil {
		err = box.wake(ctx, true)
	}
	if err == nil && box.actor.Urls[port] == "" {
		_, err = s.stet.Update(ctx, &v1.UpdateRequest{Name: box.actor.Name, Publish: []uint32{port}})
	}
	if err != nil {
		return reply{}, err
	}
	place, err := askLeader(ctx, s.control.Locate, &v1.LocateRequest{Id: id.Actor, Pending: true})
	return reply{status: http.StatusOK, body: wire.Port{Actor: id.Actor, Number: port, Secret: place.GetRoute().GetTokens()[port]}}, err
}
