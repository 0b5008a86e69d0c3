package config

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"errors"
)

// tokenPrefix tells a token from YAML, and lets scanners of secrets know one.
const tokenPrefix = "stet-token-"

// Token returns the file as one word, which Parse also reads. It is as secret and as lasting as the file.
func (f File) Token() string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(f.Encode()) // a buffer takes everything
	_ = w.Close()
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(packed.Bytes())
}

var errToken = errors.New("the token is damaged or cut short: copy all that 'stet issue --token' printed")

// unpack returns the YAML in a token, and other text as it is.
func unpack(text []byte) ([]byte, error) {
	body, isToken := bytes.CutPrefix(bytes.TrimSpace(text), []byte(tokenPrefix))
	if !isToken {
		return text, nil
	}
	r, err := gzip.NewReader(base64.NewDecoder(base64.RawURLEncoding, bytes.NewReader(body)))
	if err == nil {
		text, err = readAll(r)
	}
	if err != nil {
		return nil, errToken
	}
	return text, nil
}
