package e2b

import (
	"net/http"
	"slices"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

const everywhere = "0.0.0.0/0"

// A network says what a sandbox may reach. What is allowed wins over what is denied.
type network struct {
	AllowOut []string `json:"allowOut,omitempty"`
	DenyOut  []string `json:"denyOut,omitempty"`
	Public   *bool    `json:"allowPublicTraffic,omitempty"`
	Internet *bool    `json:"allow_internet_access,omitempty"`
}

// outbound returns nil if nothing is asked for, so that a copy inherits.
func (n network) outbound() (*v1.Outbound, error) {
	switch {
	case isFalse(n.Public):
		return nil, unsupported("allowPublicTraffic: false")
	case isFalse(n.Internet) || slices.Contains(n.DenyOut, everywhere):
		return &v1.Outbound{Allow: n.AllowOut}, nil
	case len(n.DenyOut) > 0:
		return nil, unsupported("a denyOut without " + everywhere)
	case n.Internet != nil:
		return &v1.Outbound{Allow: []string{everywhere}}, nil
	}
	return nil, nil
}

func (b sandbox) setNetwork(r *http.Request) (reply, error) {
	var n network
	if err := decode(r, &n); err != nil {
		return reply{}, err
	}
	rules, err := n.outbound()
	if err != nil {
		return reply{}, err
	} else if rules == nil {
		rules = &v1.Outbound{Allow: []string{everywhere}}
	}
	return done, b.update(r.Context(), &v1.UpdateRequest{Outbound: rules})
}
