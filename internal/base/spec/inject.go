package spec

import (
	"fmt"
	"net/textproto"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
)

// MaxInjections bounds an actor's rules, and MaxInjectionBytes their text together.
const MaxInjections, MaxInjectionBytes = 64, 16 << 10

// MaxSecret bounds the bytes of a secret. Common servers take no longer header.
const MaxSecret = 8 << 10

// An Injection is a rule by which an egress node sets a header of an actor's HTTPS requests to a host.
type Injection struct {
	// Host is written as those of [Outbound] are.
	Host, Header string
	// Text is the header's value, with ${NAME} in place of each secret.
	Text string
}

// SecretName is the form of a secret's name. SecretReference finds one in a rule's text.
var (
	SecretName      = regexp.MustCompile(`^[\w-]{1,128}$`)
	SecretReference = regexp.MustCompile(`\$\{([\w-]{1,128})\}`)
)

// ownHeaders say where a request goes or where it ends, or are not passed on.
var ownHeaders = []string{"Host", "Content-Length", "Transfer-Encoding", "Connection", "Keep-Alive", "Proxy-Connection", "Upgrade", "Te", "Trailer", "Expect"}

// ParseHost returns a host name or a wildcard, as [Outbound] writes it.
func ParseHost(given string) (string, error) {
	if o, err := ParseOutbound([]string{given}); err == nil && o.ByName() {
		return o.Hosts[0], nil
	}
	return "", fmt.Errorf("invalid host %.80q: write a name such as api.example.com or *.example.org, without a scheme or a port", given)
}

// Covers reports whether one of the hosts stands for every name that another does.
func Covers(hosts []string, host string) bool { return (&Outbound{Hosts: hosts}).Names(host) }

// ParseInjections reads rules of the form HOST=HEADER: TEXT. Its errors repeat no text, which may be a key.
func ParseInjections(rules []string) ([]Injection, error) {
	if size := len(strings.Join(rules, "")); len(rules) > MaxInjections || size > MaxInjectionBytes {
		return nil, fmt.Errorf("%d rules of %d bytes are too many to inject: use at most %d, of %d bytes in all", len(rules), size, MaxInjections, MaxInjectionBytes)
	}
	var all []Injection
	for i, rule := range rules {
		target, text, hasText := strings.Cut(rule, ":")
		host, header, hasHeader := strings.Cut(target, "=")
		if !hasText || !hasHeader || !httpguts.ValidHeaderFieldName(header) {
			return nil, fmt.Errorf("invalid rule %d to inject: write 'HOST=HEADER: TEXT', such as 'api.example.com=Authorization: Bearer ${NAME}', without a scheme or a port", i+1)
		}
		host, err := ParseHost(host)
		if err != nil {
			return nil, err
		}
		in := Injection{host, textproto.CanonicalMIMEHeaderKey(header), strings.Trim(text, " \t")}
		switch {
		case slices.Contains(ownHeaders, in.Header):
			return nil, fmt.Errorf("the header %s cannot be injected: it belongs to the connection", in.Header)
		case in.Text == "" || !IsHeaderText(in.Text):
			return nil, fmt.Errorf("invalid text for %.80s at %s: give one line of UTF-8, in single quotes so that the shell leaves ${NAME} alone", in.Header, host)
		case strings.Contains(SecretReference.ReplaceAllString(in.Text, " "), "${"):
			return nil, fmt.Errorf("invalid reference in the text for %.80s at %s: write ${NAME}, with letters, digits, '_' or '-'", in.Header, host)
		case slices.ContainsFunc(all, func(other Injection) bool { return other.Host == host && other.Header == in.Header }):
			return nil, fmt.Errorf("two rules set %.80s for %s: leave one out", in.Header, host)
		}
		all = append(all, in)
	}
	return all, nil
}

// IsHeaderText reports whether s can be part of a header's value.
func IsHeaderText(s string) bool { return httpguts.ValidHeaderFieldValue(s) && utf8.ValidString(s) }

// Secrets returns the names in the rule's text.
func (in Injection) Secrets() (names []string) {
	for _, match := range SecretReference.FindAllStringSubmatch(in.Text, -1) {
		names = append(names, match[1])
	}
	return names
}

// Injections returns the actor's rules, which have been checked before it got them.
func (a Actor) Injections() []Injection {
	rules, _ := ParseInjections(a.Inject)
	return rules
}
