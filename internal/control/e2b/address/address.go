// Package address has the paths, host names, IDs and keys by which E2B's packages reach a cluster.
package address

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
)

// Where E2B's protocol is served.
const (
	// Path is what its paths begin with on a controller.
	Path = "/e2b"
	// PortPath, followed by the label of a host name, is where a gateway has a sandbox's port published. The answer is a wire.Port.
	PortPath = "/ports/"
	// APILabel begins the host name of the calls about sandboxes.
	APILabel = "api"
	// EnvdPort is the port in the host name of a sandbox's commands and files.
	EnvdPort = 49983
	// SandboxHeader names the sandbox in those calls.
	SandboxHeader = "E2b-Sandbox-Id"
	// SandboxPrefix begins the name of each actor that is such a sandbox. 26 letters and digits follow, which are a secret.
	SandboxPrefix = "sbx"
)

// Domain returns the domain in a gateway's pattern of origins. It is never empty, as the packages would then take E2B's own.
func Domain(pattern string) string {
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

const keyPrefix = "e2b_"

// Key returns a token's secret in the only form that some releases of the packages will send.
func Key(secret string) string { return keyPrefix + hex.EncodeToString([]byte(secret)) }

// Secret undoes [Key], and leaves any other text as it is.
func Secret(key string) string {
	digits, encoded := strings.CutPrefix(key, keyPrefix)
	if secret, err := hex.DecodeString(digits); encoded && err == nil {
		return string(secret)
	}
	return key
}
