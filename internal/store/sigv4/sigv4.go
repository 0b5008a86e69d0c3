// Package sigv4 checks AWS Signature Version 4 on S3 requests, in a header or a presigned URL,
// and decodes aws-chunked bodies.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The reasons for which a request is refused.
var (
	ErrAnonymous = errors.New("the request is not signed")
	ErrMalformed = errors.New("the signature is not a well-formed version 4 signature")
	ErrKey       = errors.New("unknown access key")
	ErrSkew      = errors.New("the request's time is over 15 minutes from the server's")
	ErrExpired   = errors.New("the URL has expired")
	ErrUnsigned  = errors.New("the signature must cover the host and every x-amz header")
	ErrSignature = errors.New("the signature does not match")
)

// TimeFormat is that of a request's date.
const TimeFormat = "20060102T150405Z"

// Unsigned is the payload of a request whose signature does not cover its body.
const Unsigned = "UNSIGNED-PAYLOAD"

const (
	algorithm  = "AWS4-HMAC-SHA256"
	maxSkew    = 15 * time.Minute
	maxExpires = 7 * 24 * 60 * 60
)

// A Key is the credential that requests are signed with.
type Key struct {
	Access, Secret string
	// Others, if not nil, knows further keys.
	Others interface {
		Secret(access string) (string, bool)
	}
}

// A Signature is that of a verified request.
type Signature struct {
	// Access names the key.
	Access string
	// Payload is the body's SHA-256 in hex, [Unsigned], or the name of a chunked encoding.
	Payload string

	key         []byte
	time, scope string
	last        string // the request's signature, then that of each chunk in turn
}

// Verify checks a request, whose parsed query is given, as of now. Any region will do.
func (k Key) Verify(r *http.Request, query url.Values, now time.Time) (*Signature, error) {
	s := &Signature{Payload: r.Header.Get("X-Amz-Content-Sha256"), time: r.Header.Get("X-Amz-Date")}
	var credential, headers string
	life, late := maxSkew, ErrSkew
	if auth := r.Header.Get("Authorization"); auth != "" {
		list, ok := strings.CutPrefix(auth, algorithm+" ")
		if !ok || s.Payload == "" {
			return nil, ErrMalformed
		}
		fields := map[string]string{}
		for field := range strings.SplitSeq(list, ",") {
			name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
			fields[name] = value
		}
		credential, headers, s.last = fields["Credential"], fields["SignedHeaders"], fields["Signature"]
	} else if query.Has("X-Amz-Algorithm") {
		seconds, err := strconv.Atoi(query.Get("X-Amz-Expires"))
		if query.Get("X-Amz-Algorithm") != algorithm || err != nil || seconds < 0 || seconds > maxExpires {
			return nil, ErrMalformed
		}
		life, late = time.Duration(seconds)*time.Second, ErrExpired
		credential, headers, s.last = query.Get("X-Amz-Credential"), query.Get("X-Amz-SignedHeaders"), query.Get("X-Amz-Signature")
		s.time, s.Payload = query.Get("X-Amz-Date"), cmp.Or(s.Payload, Unsigned)
	} else if query.Has("Signature") { // version 2
		return nil, ErrMalformed
	} else {
		return nil, ErrAnonymous
	}

	access, scope, _ := strings.Cut(credential, "/")
	secret, known := k.secret(access)
	parts, signed := strings.Split(scope, "/"), strings.Split(headers, ";")
	at, err := time.Parse(TimeFormat, s.time)
	switch {
	case err != nil || len(parts) != 4 || parts[0] != s.time[:8] || parts[2] != "s3" || parts[3] != "aws4_request":
		return nil, ErrMalformed
	case !known:
		return nil, ErrKey
	case at.Sub(now) > maxSkew:
		return nil, ErrSkew
	case now.Sub(at) > life:
		return nil, late
	case !slices.Contains(signed, "host"):
		return nil, ErrUnsigned
	}
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") && !slices.Contains(signed, strings.ToLower(name)) {
			return nil, ErrUnsigned
		}
	}
	s.Access, s.scope, s.key = access, scope, []byte("AWS4"+secret)
	for _, part := range parts {
		s.key = mac(s.key, part)
	}
	if !s.matches(s.last, algorithm, digest(canonical(r, query, signed, s.Payload))) {
		return nil, ErrSignature
	}
	return s, nil
}

func (k Key) secret(access string) (secret string, known bool) {
	if access == k.Access || k.Others == nil {
		return k.Secret, access == k.Access
	}
	return k.Others.Secret(access)
}

// matches reports whether claimed signs these lines, and if so makes it the last signature.
func (s *Signature) matches(claimed, kind string, lines ...string) bool {
	text := strings.Join(append([]string{kind, s.time, s.scope}, lines...), "\n")
	if !hmac.Equal([]byte(claimed), hex.AppendEncode(nil, mac(s.key, text))) {
		return false
	}
	s.last = claimed
	return true
}

func canonical(r *http.Request, query url.Values, signed []string, payload string) string {
	var pairs [][2]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, [2]string{escape(name), escape(value)})
			}
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	var b strings.Builder
	b.WriteString(r.Method + "\n" + EscapePath(r.URL.Path) + "\n")
	for i, pair := range pairs {
		if i > 0 {
			b.WriteByte('&')
		}
		b.WriteString(pair[0] + "=" + pair[1])
	}
	b.WriteByte('\n')
	for _, name := range signed {
		values := r.Header.Values(name)
		switch name { // net/http moves these out of the header
		case "host":
			values = []string{r.Host}
		case "transfer-encoding":
			values = r.TransferEncoding
		}
		words := strings.FieldsFunc(strings.Join(values, ","), func(c rune) bool { return c == ' ' || c == '\t' })
		b.WriteString(name + ":" + strings.Join(words, " ") + "\n")
	}
	b.WriteString("\n" + strings.Join(signed, ";") + "\n" + payload)
	return b.String()
}

func escape(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }

// EscapePath percent-encodes all but slashes and the unreserved characters, as S3 does.
func EscapePath(s string) string { return strings.ReplaceAll(escape(s), "%2F", "/") }

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
