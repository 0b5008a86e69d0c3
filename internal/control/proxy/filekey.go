package proxy

import (
	"crypto/sha256"
	"encoding"
	"encoding/base64"
	"fmt"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/host/fileop"
)

type change struct {
	kind       fileop.Kind
	attributes bool
}

// salts has the state of SHA-256 with which the key of each kind of change begins. Actors store these keys, and any
// controller may get a repetition, so they never change.
var salts = map[change]string{
	{kind: fileop.MakeDir}:                 "c2hhA2oJ5me7Z66FPG7zcqVP9TpRDlJ/mwVojB+D2atb4M0ZZXhlYyBta2RpciAtcCAiJDEiAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAS",
	{kind: fileop.Rename}:                  "c2hhA2oJ5me7Z66FPG7zcqVP9TpRDlJ/mwVojB+D2atb4M0ZWyAtZSAiJDEiIF0gfHwgWyAtTCAiJDEiIF0gfHwgZXhpdCA0NDsgZXhlYyBtdiAtZlQgIiQxIiAiJDIiAAAAAAAAAAAAAAA8",
	{kind: fileop.Remove}:                  "c2hhA2oJ5me7Z66FPG7zcqVP9TpRDlJ/mwVojB+D2atb4M0ZWyAtZSAiJDEiIF0gfHwgWyAtTCAiJDEiIF0gfHwgZXhpdCA0NDsgZXhlYyBybSAtcmYgIiQxIgAAAAAAAAAAAAAAAAAAAAA3",
	{kind: fileop.Write}:                   "c2hhA3ZWBaITzYHXR5bzxiiPUTZHBBGjGDN5j1RxMwOrzcv1JHQiICIkZiIgJiYgZXhpdAplPSQ/OyBybSAtZiAiJHQiOyBleGl0ICRlAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAHq",
	{kind: fileop.Write, attributes: true}: "c2hhA7jcbHUukbcXneDnFuvhWP2PfL/SyxQUtuRS8VCA+flFICRlAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAJD",
}

// FileKey returns the request id under which an actor keeps a change. It is the same for equal requests of one kind, and for no others.
// The request's name must be qualified, and its To be the operation's argument.
func FileKey(kind fileop.Kind, req *v1.FileRequest) (string, error) {
	h := sha256.New()
	if kind == fileop.WriteMany { // No release has had another key for it.
		h.Write([]byte(kind))
		return request.KeyAfter(h, req)
	}
	salt, err := base64.StdEncoding.DecodeString(salts[change{kind, kind == fileop.Write && req.To != ""}])
	if err == nil {
		err = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(salt)
	}
	if err != nil {
		return "", fmt.Errorf("no key for %s: %w", kind, err)
	}
	return request.KeyAfter(h, req)
}
