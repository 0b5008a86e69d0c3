// Package address has the paths, host names, IDs and keys by which E2B's packages reach a cluster.
package address

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Where E2B's protocol is served.
const (
	// Path is what its paths begin with on a controller.
	Path = "/e2b"
	// PortPath, followed by the label of a host name, is where a gateway has a sandbox's port published. The answer is a wire.Port.
	PortPath = "/ports/"
	// PassPath, followed by the path of a port's URL, is where a gateway's peer address takes requests from controllers.
	PassPath = "/pass"
	// APILabel begins the host name of the calls about sandboxes.
	APILabel = "api"
	// EnvdPort is the port in the host name of a sandbox's commands and files.
	EnvdPort = 49983
	// SandboxHeader names the sandbox in those calls.
	SandboxHeader = "E2b-Sandbox-Id"
	// HostHeader has the host name under which a gateway has received a call.
	HostHeader = "Stet-Host"
	// SandboxPrefix begins the name of each actor that is such a sandbox. [NameDigits] letters and digits follow.
	SandboxPrefix = "sbx"
	// NameDigits leaves room for a secret in the 63 characters of a host name's label.
	// A name with OldNameDigits was made before all nodes knew secrets, and is itself the secret.
	NameDigits, OldNameDigits = 13, 26
	// SourceLabel is the label in which a snapshot names its sandbox.
	SourceLabel = "e2b.source"
)

// Domain returns the domain in a gateway's pattern of origins. It is never empty, as the packages would then take E2B's own.
func Domain(pattern string) string {
	_, domain, _ := strings.Cut(pattern, "*.")
	return cmp.Or(domain, "the-gateway-has-no-domain.invalid")
}

// A SandboxID is an actor's name within its tenant, its ID, by which the tenant can be found, and the secret that opens its ports.
type SandboxID struct{ Name, Actor, Secret string }

// NewSandboxID returns the ID of an actor. One with an old name keeps the ID that its owner knows, which has no secret.
func NewSandboxID(name, actor, secret string) SandboxID {
	if IsSecretName(name) {
		secret = ""
	}
	return SandboxID{name, actor, secret}
}

var secretName = regexp.MustCompile(fmt.Sprintf(`(?:^|/)%s[0-9a-z]{%d}$`, SandboxPrefix, OldNameDigits))

// IsSecretName reports whether an actor's name, with or without its tenant, is an old one.
func IsSecretName(name string) bool { return secretName.MatchString(name) }

// PublicName returns as much of an actor's name as opens no port. Of an old name it leaves out half the digits.
func PublicName(name string) string {
	if IsSecretName(name) {
		return name[:len(name)-OldNameDigits+NameDigits]
	}
	return name
}

var sandboxID = regexp.MustCompile(fmt.Sprintf(`^%s(?:[0-9a-z]{%d}-(?:[0-9a-f]{20}){1,2}|[0-9a-z]{%d}-[0-9a-f]{20})$`, SandboxPrefix, NameDigits, OldNameDigits))

// ParseSandboxID reports whether a text could be from [SandboxID.String] or [SandboxID.Public].
func ParseSandboxID(text string) (SandboxID, bool) {
	if !sandboxID.MatchString(text) {
		return SandboxID{}, false
	}
	name, rest, _ := strings.Cut(text, "-")
	return SandboxID{name, rest[:20], rest[20:]}, true
}

// Hash lets a gateway check an ID without knowing it.
func (id SandboxID) Hash() []byte {
	sum := sha256.Sum256([]byte(id.String()))
	return sum[:16]
}

// Public leaves out the secret. It names the sandbox to its tenant, and opens no port.
func (id SandboxID) Public() string { return id.Name + "-" + id.Actor }

func (id SandboxID) String() string { return id.Public() + id.Secret }

// ParseSandboxLabel splits the PORT-ID with which a sandbox's host names begin.
func ParseSandboxLabel(label string) (port uint32, id SandboxID, ok bool) {
	number, rest, _ := strings.Cut(label, "-")
	n, err := strconv.ParseUint(number, 10, 16)
	id, ok = ParseSandboxID(rest)
	return uint32(n), id, ok && err == nil && number[0] != '0'
}

// BarRepetition marks an answer in doubt, if a repetition of its call could make a second sandbox or snapshot. The packages would repeat it by themselves.
func BarRepetition(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost && slices.Contains([]string{"sandboxes", "fork", "snapshots"}, path.Base(r.URL.Path)) &&
		(r.Header.Get("Idempotency-Key") == "" || path.Base(r.URL.Path) != "sandboxes") {
		w.Header().Set("Should-Retry", "false")
	}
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

// FilesPath is that of uploads and downloads, with or without [Path] before it.
const FilesPath = "/files"
