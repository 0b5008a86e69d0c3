// Package secret keeps tenants' secrets, and tells egress nodes what to add to each actor's requests.
//
// A tenant's secrets and its authority are one encrypted record in the store, its vault. An actor's spec has only rules that name
// secrets. A value leaves the leader only in a grant, for an egress node. See journal/secrets.md.
package secret

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
)

const (
	// maxSecrets and maxVault bound a tenant's secrets and their bytes, and maxHosts and maxLabelBytes parts of each.
	maxSecrets, maxVault, maxHosts, maxLabelBytes = 4096, 2 << 20, 64, 8 << 10
	// maxGranted bounds the values of one actor's headers together.
	maxGranted = 64 << 10
	// keptRequests is how many changes a vault knows again if they are repeated.
	keptRequests = 256
	idPrefix     = "sec_"
)

// A vault is what a tenant has stored. Its methods do no I/O.
type vault struct {
	// Secrets are in the order of their names.
	Secrets []secret `json:"secrets,omitempty"`
	// Certificate and Key are the authority's, in DER. It is made for the tenant's first rule, and never replaced.
	Certificate []byte `json:"certificate,omitempty"`
	Key         []byte `json:"key,omitempty"`
	// Requests has the IDs of the last changes.
	Requests []string `json:"requests,omitempty"`
	// Gone has what the last changes removed or replaced, until the index knows of that.
	Gone []edition `json:"gone,omitempty"`
}

type secret struct {
	ID      string            `json:"id"`
	Name    string            `json:"name"`
	Value   string            `json:"value"`
	Hosts   []string          `json:"hosts,omitempty"`
	Version uint32            `json:"version"`
	Labels  map[string]string `json:"labels,omitempty"`
	Created time.Time         `json:"created"`
	Updated time.Time         `json:"updated"`
}

func (s *secret) describe() *v1.Secret {
	return &v1.Secret{
		Id: s.ID, Name: s.Name, Hosts: s.Hosts, Version: s.Version, Labels: s.Labels,
		Created: timestamppb.New(s.Created), Updated: timestamppb.New(s.Updated),
	}
}

func invalid(format string, args ...any) error {
	return rpc.Errorf(connect.CodeInvalidArgument, format, args...)
}

// find returns the secret with a name or an ID.
func (v *vault) find(which string) (*secret, error) {
	for i := range v.Secrets {
		if s := &v.Secrets[i]; s.ID == which || strings.EqualFold(s.Name, which) {
			return s, nil
		}
	}
	return nil, rpc.Errorf(connect.CodeNotFound, "no secret is named %.128q: stet secret ls shows those there are", which)
}

// repeats reports whether the vault has had a request, and remembers it otherwise.
func (v *vault) repeats(request string) bool {
	if slices.Contains(v.Requests, request) {
		return true
	}
	v.Requests = append(v.Requests[max(0, len(v.Requests)+1-keptRequests):], request)
	return false
}

// checkSet returns the hosts of a request that is within the limits. Its errors repeat nothing of the value.
func checkSet(req *v1.SetSecretRequest) (hosts []string, _ error) {
	labelBytes := 0
	for key, value := range req.Labels.GetValues() {
		labelBytes += len(key) + len(value) + 1
	}
	switch {
	case !spec.SecretName.MatchString(req.Secret):
		return nil, invalid("invalid name of a secret: use 1 to 128 letters, digits, '_' or '-'")
	case req.Value == "" || len(req.Value) > spec.MaxSecret:
		return nil, invalid("the value is empty or too long: give 1 to %d bytes", spec.MaxSecret)
	case !spec.IsHeaderText(req.Value):
		return nil, invalid("the value cannot be part of a header: give one line of UTF-8 without control characters")
	case len(req.Hosts) > maxHosts:
		return nil, invalid("%d hosts are too many: give at most %d", len(req.Hosts), maxHosts)
	case labelBytes > maxLabelBytes:
		return nil, invalid("the labels are too long: use at most %d bytes in all", maxLabelBytes)
	}
	for _, given := range req.Hosts {
		host, err := spec.ParseHost(given)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		hosts = append(hosts, host)
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts))), nil
}

// set is the only way to other hosts, and always replaces the value. So no value ever gains a host.
func (v *vault) set(req *v1.SetSecretRequest, now time.Time) error {
	hosts, err := checkSet(req)
	if err != nil {
		return err
	}
	s, missing := v.find(req.Secret)
	switch {
	case s != nil && req.Exists != nil && !*req.Exists:
		return rpc.Errorf(connect.CodeAlreadyExists, "a secret named %s exists: update it, or choose another name", s.Name)
	case s != nil:
	case req.GetExists():
		return missing
	case strings.HasPrefix(strings.ToLower(req.Secret), idPrefix):
		return invalid("names that begin with %s are kept for ids: choose another", idPrefix)
	case len(hosts) == 0 && !req.FirstRuleBinds:
		return invalid("a new secret needs the hosts to which it may be sent: name them with --host")
	case len(v.Secrets) >= maxSecrets:
		return rpc.Errorf(connect.CodeResourceExhausted, "a tenant can have %d secrets: remove some", maxSecrets)
	default:
		at, _ := slices.BinarySearchFunc(v.Secrets, req.Secret, func(s secret, name string) int { return strings.Compare(s.Name, name) })
		v.Secrets = slices.Insert(v.Secrets, at, secret{ID: idPrefix + strings.ToLower(rand.Text()), Name: req.Secret, Created: now})
		s = &v.Secrets[at]
	}
	s.Value, s.Version, s.Updated = req.Value, s.Version+1, now
	if len(hosts) > 0 {
		s.Hosts = hosts
	}
	if req.Labels != nil {
		s.Labels = req.Labels.Values
	}
	return nil
}

func (v *vault) remove(which string) error {
	s, err := v.find(which)
	if err == nil {
		id := s.ID
		v.Secrets = slices.DeleteFunc(v.Secrets, func(s secret) bool { return s.ID == id })
	}
	return err
}

// admit refuses rules that could not be served. It binds the secrets that wait for their first rules, and makes the authority if need be.
func (v *vault) admit(tenant string, rules []spec.Injection) (changed bool, err error) {
	binding := map[*secret]bool{}
	for _, rule := range rules {
		for _, name := range rule.Secrets() {
			if s, _ := v.find(name); s != nil && (len(s.Hosts) == 0 || binding[s]) && !slices.Contains(s.Hosts, rule.Host) {
				s.Hosts, binding[s] = append(s.Hosts, rule.Host), true
			}
		}
	}
	if err := v.check(rules); err != nil {
		return false, err
	}
	if v.Key != nil {
		return len(binding) > 0, nil
	}
	v.Certificate, v.Key, err = newAuthority(tenant)
	return true, err
}

func (v *vault) check(rules []spec.Injection) error {
	for _, h := range v.headers(rules) {
		if h.Refusal != "" {
			return rpc.Errorf(connect.CodeFailedPrecondition, "%s", h.Refusal)
		}
	}
	return nil
}

// headers fills in the rules. Each secret is held to its hosts here, as those may have changed since a rule was admitted.
func (v *vault) headers(rules []spec.Injection) (all []*v1.GrantedHeader) {
	room := maxGranted
	for _, rule := range rules {
		h := &v1.GrantedHeader{Host: rule.Host, Header: rule.Header}
		h.Value = spec.SecretReference.ReplaceAllStringFunc(rule.Text, func(reference string) string {
			name := strings.Trim(reference, "${}")
			switch s, _ := v.find(name); {
			case s == nil:
				h.Refusal = fmt.Sprintf("the rule for %s names the secret %s, which is not set: set it, or change the rule", rule.Host, name)
			case !spec.Covers(s.Hosts, rule.Host):
				h.Refusal = fmt.Sprintf("the secret %s is not bound to %s: set it again, with that host among its own", name, rule.Host)
			case len(s.Value) > room:
				h.Refusal = fmt.Sprintf("the secrets in an actor's rules are too long: use at most %d bytes in all", maxGranted)
			default:
				room -= len(s.Value)
				return s.Value
			}
			return ""
		})
		if h.Refusal != "" {
			h.Value = ""
		}
		all = append(all, h)
	}
	return all
}

// newAuthority returns one that does not expire, since programs keep the trust that they start with, and may be resumed at any time.
func newAuthority(tenant string) (certificate, key []byte, _ error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		// Libraries find an issuer by its name, and a copy of another tenant's or cluster's actor also trusts that one's.
		Subject:   pkix.Name{Organization: []string{"Stet"}, CommonName: "Egress for " + tenant + " " + rand.Text()[:10]},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if certificate, err = x509.CreateCertificate(rand.Reader, template, template, private.Public(), private); err == nil {
		key, err = x509.MarshalPKCS8PrivateKey(private)
	}
	return certificate, key, err
}
