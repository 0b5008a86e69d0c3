package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"

	"github.com/stet-run/stet/internal/control/wire"
)

// origins are the host names, one for each published port, by which browsers keep actors' pages apart.
type origins struct {
	scheme string
	// domain is empty if there are none. PortSuffix is the port of the gateway's URL, with its colon, or empty.
	domain, portSuffix string
}

func newOrigins(base *url.URL, domain string, unlisted bool) (origins, error) {
	o := origins{scheme: base.Scheme}
	if base.Port() != "" {
		o.portSuffix = ":" + base.Port()
	}
	if domain == "" {
		if host := base.Hostname(); host == "localhost" || net.ParseIP(host).IsLoopback() {
			o.domain = "localhost"
		}
		return o, nil
	}
	var err error
	o.domain, err = idna.Registration.ToASCII(strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(domain, "*."), ".")))
	if err != nil || net.ParseIP(o.domain) != nil {
		return o, fmt.Errorf("invalid domain %q: write it like apps.example.com", domain)
	}
	// No header keeps a script from setting a cookie for its parent domain. Only this list does.
	suffix, _ := publicsuffix.PublicSuffix("label." + o.domain)
	if !unlisted && !strings.HasSuffix(suffix, o.domain) {
		return o, fmt.Errorf("%s is no public suffix, so one actor's script could set cookies for all others: "+
			"have it added at publicsuffix.org, and set domain-unlisted once browsers know it or if your tenants trust each other", o.domain)
	}
	return o, nil
}

// pattern returns the origins with a star for a port's label, or "" if there are none.
func (o origins) pattern() string {
	if o.domain == "" {
		return ""
	}
	return o.scheme + "://*." + o.domain + o.portSuffix
}

// port returns the one that a Host header names, if it names any.
func (o origins) port(host string) (wire.Port, bool) { return wire.ParseLabel(o.label(host)) }

// label returns what a Host header has before the domain, or "" if it is not directly under that.
func (o origins) label(host string) string {
	name, _, _ := strings.Cut(strings.ToLower(host), ":")
	label, domain, _ := strings.Cut(strings.TrimSuffix(name, "."), ".")
	if o.domain == "" || domain != o.domain {
		return ""
	}
	return label
}

// schemeOf returns the scheme that a request's client used, which a balancer in front may have changed.
func (o origins) schemeOf(r *http.Request) string {
	first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Proto"), ",")
	switch told := strings.ToLower(strings.TrimSpace(first)); {
	case told == "http" || told == "https":
		return told
	case r.TLS != nil:
		return "https"
	}
	return o.scheme
}

// confineToHost edits a reply at a port's own origin, so that neither its cookies nor its secret name reach another host.
func confineToHost(h http.Header) {
	for i, cookie := range h["Set-Cookie"] {
		parts := strings.Split(cookie, ";")
		attributes := slices.DeleteFunc(parts[1:], func(attribute string) bool {
			name, _, _ := strings.Cut(attribute, "=")
			return strings.EqualFold(strings.TrimSpace(name), "Domain")
		})
		h["Set-Cookie"][i] = strings.Join(parts[:1+len(attributes)], ";")
	}
	if h["Referrer-Policy"] == nil {
		h.Set("Referrer-Policy", "same-origin")
	}
}

// originWide are the headers whose effect in a browser would reach every actor's URL.
var originWide = []string{
	"Set-Cookie", "Clear-Site-Data", "Service-Worker-Allowed", "Alt-Svc", "Strict-Transport-Security",
	"NEL", "Report-To", "Use-As-Dictionary", "Accept-CH",
}

// confineToSandbox edits a reply at the gateway's own origin, which all actors share. A page gets an origin that equals no other.
func confineToSandbox(h http.Header) {
	for _, name := range originWide {
		h.Del(name)
	}
	h.Add("Content-Security-Policy", "sandbox allow-scripts allow-forms allow-popups allow-modals allow-downloads")
}
