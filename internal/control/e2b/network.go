package e2b

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
)

const everywhere = "0.0.0.0/0"

// A network says what a sandbox may reach. What is allowed wins over what is denied.
type network struct {
	AllowOut []string              `json:"allowOut,omitempty"`
	DenyOut  []string              `json:"denyOut,omitempty"`
	Public   *bool                 `json:"allowPublicTraffic,omitempty"`
	Internet *bool                 `json:"allow_internet_access,omitempty"`
	Rules    map[string][]hostRule `json:"rules,omitempty"`
}

// A hostRule sets headers of the requests to a host.
type hostRule struct {
	Transform struct {
		Headers map[string]string `json:"headers"`
	} `json:"transform"`
}

// inject returns nil if nothing is asked for, so that a copy inherits.
func (n network) inject() (*v1.Inject, error) {
	if len(n.Rules) == 0 {
		return nil, nil
	}
	inject := &v1.Inject{}
	for _, given := range slices.Sorted(maps.Keys(n.Rules)) {
		host, err := spec.ParseHost(given)
		if err != nil {
			return nil, invalid("%v", err)
		}
		headers := map[string]string{}
		for _, rule := range n.Rules[given] {
			maps.Copy(headers, rule.Transform.Headers)
		}
		for _, name := range slices.Sorted(maps.Keys(headers)) {
			if text := headers[name]; strings.Count(text, "${") != strings.Count(text, secretReference) {
				return nil, unsupported("a placeholder other than " + secretReference + "NAME}")
			} else if strings.Contains(name, ":") {
				return nil, invalid("invalid name of a header for %s: leave out the colon", host)
			}
			inject.Rules = append(inject.Rules, host+"="+name+": "+strings.ReplaceAll(headers[name], secretReference, "${"))
		}
	}
	return inject, nil
}

// describeRules undoes [network.inject].
func describeRules(inject *v1.Inject) map[string][]hostRule {
	described := map[string][]hostRule{}
	for i, rule := range (spec.Actor{Inject: inject.GetRules()}).Injections() {
		if described[rule.Host] == nil {
			described[rule.Host] = make([]hostRule, 1)
			described[rule.Host][0].Transform.Headers = map[string]string{}
		}
		_, rest, _ := strings.Cut(inject.Rules[i], "=")
		asGiven := rest[:len(rule.Header)]
		described[rule.Host][0].Transform.Headers[asGiven] = strings.ReplaceAll(rule.Text, "${", secretReference)
	}
	return described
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
	inject, err := n.inject()
	if err != nil {
		return reply{}, err
	} else if inject == nil && b.actor.Spec.Inject != nil { // What is left out is cleared.
		inject = &v1.Inject{}
	}
	return done, b.update(r.Context(), &v1.UpdateRequest{Outbound: rules, Inject: inject})
}
