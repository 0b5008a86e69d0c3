package inject

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// maxRequestHead and maxReplyHead bound the headers of a message, and its trailers.
const maxRequestHead, maxReplyHead = 128 << 10, 256 << 10

// altSvc is the one header that a reply loses. Another way to the server would pass no egress node.
const altSvc = "alt-svc"

// A refusal is an answer in the server's place.
type refusal struct {
	status int
	text   string
}

func refuse(status int, format string, args ...any) *refusal {
	return &refusal{status, "stet: " + fmt.Sprintf(format, args...) + "\n"}
}

// malformed refuses a request that a server might read in another way, and so take the secret for a part of a body.
func malformed(what string) *refusal {
	return refuse(http.StatusBadRequest, "a request with %s is not passed on to a host that gets a secret", what)
}

// headers are those that the rules set.
type headers []*v1.GrantedHeader

// replace reports whether they take the place of the actor's own header of that name.
func (hs headers) replace(name string) bool {
	return slices.ContainsFunc(hs, func(h *v1.GrantedHeader) bool { return strings.EqualFold(h.Header, name) })
}

// asksFor reports whether an authority is the session's name, with at most a last dot and a port.
func (s *session) asksFor(authority string) bool {
	host, port, _ := strings.Cut(authority, ":")
	return strings.ToLower(strings.TrimSuffix(host, ".")) == s.name && strings.Trim(port, "0123456789") == ""
}

// decide returns the headers for a request that names some authorities, or its refusal.
func (s *session) decide(ctx context.Context, method string, authorities ...string) (headers, *refusal) {
	if method = strings.ToUpper(method); method == http.MethodConnect || method == http.MethodTrace || method == "TRACK" { // The last two ask for an echo.
		return nil, refuse(http.StatusMethodNotAllowed, "%s is not passed on to a host that gets a secret", method)
	}
	if len(authorities) == 0 || slices.ContainsFunc(authorities, func(a string) bool { return !s.asksFor(a) }) {
		return nil, refuse(http.StatusMisdirectedRequest, "this connection serves only %s", s.name)
	}
	g, err := s.grants.get(ctx, s.owner.Name, "")
	if err != nil {
		return nil, refuse(http.StatusServiceUnavailable, "%s", rpc.Message(err))
	}
	added := g.headersFor(s.name)
	for _, h := range added {
		if h.Refusal != "" {
			return nil, refuse(http.StatusForbidden, "%s", h.Refusal)
		}
	}
	return added, nil
}
