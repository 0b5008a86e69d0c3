package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"time"
)

// Joiner is the role of a token's certificate, which is good only for asking a controller
// for the token's key. It is not among [Roles].
const Joiner Role = "joiner"

// JoinKeySize is the length of a token's key.
const JoinKeySize = sha256.Size

// Invite creates the identity of a token, which expires at until.
func (a *Authority) Invite(node string, until time.Time) (*Identity, error) {
	return a.IssueUntil(Joiner, node, until)
}

// JoinKey returns the key of the token that has this identity. Secret is one that the operator and every controller have.
func (id *Identity) JoinKey(secret string) [JoinKeySize]byte { return joinKey(id.pair.Leaf, secret) }

// PeerJoinKey is [Identity.JoinKey] for the other end of a connection. It returns false
// unless that is a [Joiner] whose time is not up.
func PeerJoinKey(state *tls.ConnectionState, secret string) (key [JoinKeySize]byte, ok bool) {
	if role, _ := Peer(state); role != Joiner || time.Now().After(state.VerifiedChains[0][0].NotAfter) {
		return key, false
	}
	return joinKey(state.VerifiedChains[0][0], secret), true
}

func joinKey(cert *x509.Certificate, secret string) [JoinKeySize]byte {
	mac := hmac.New(sha256.New, []byte("join "+joinSecret(secret)))
	mac.Write(cert.RawTBSCertificate)
	return [JoinKeySize]byte(mac.Sum(nil))
}

// JoinPath is where any controller gives the holder of an unexpired token the key to its bundle.
const JoinPath = "/join"
