package wire

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
)

// Where E2B's protocol is served.
const (
	// E2BPath is what its paths begin with on a controller.
	E2BPath = "/e2b"
	// E2BPortPath, followed by the label of a host name, is where a gateway has a sandbox's port published. The answer is a [Port].
	E2BPortPath = "/ports/"
	// E2BAPILabel begins the host name of the calls about sandboxes.
	E2BAPILabel = "api"
	// E2BEnvdPort is the port in the host name of a sandbox's commands and files.
	E2BEnvdPort = 49983
	// E2BSandboxHeader names the sandbox in those calls.
	E2BSandboxHeader = "E2b-Sandbox-Id"
	// SandboxPrefix begins the name of each actor that is such a sandbox. 26 letters and digits follow, which are a secret.
	SandboxPrefix = "sbx"
)

// E2BDomain returns the domain in a gateway's pattern of origins. It is never empty, as the packages would then take E2B's own.
func E2BDomain(pattern string) string {
	_, domain, _ := strings.Cut(pattern, "*.")
	return cmp.Or(domain, "the-gateway-has-no-domain.invalid")
}

// A SandboxID is an actor's name within its tenant, and its ID, by which the tenant can be found.
type SandboxID struct{ Name, Actor string }

var sandboxID = regexp.MustCompile(`^(` + SandboxPrefix + `[0-9a-z]{26})-([0-9a-f]{20})$`)

// ParseSandboxID reports whether a text could be from [SandboxID.String].
func ParseSandboxID(text string) (SandboxID, bool) {
	if m := sandboxID.FindStringSubmatch(text); m != nil {
		return SandboxID{m[1], m[2]}, true
	}
	return SandboxID{}, false
}

func (id SandboxID) String() string { return id.Name + "-" + id.Actor }

// ParseSandboxLabel splits the PORT-ID with which a sandbox's host names begin.
func ParseSandboxLabel(label string) (port uint32, id SandboxID, ok bool) {
	number, rest, _ := strings.Cut(label, "-")
	n, err := strconv.ParseUint(number, 10, 16)
	id, ok = ParseSandboxID(rest)
	return uint32(n), id, ok && err == nil && number[0] != '0'
}
