package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
)

// Client returns the settings of a user of the API.
func (f File) Client() (client.Config, error) {
	_, err := f.identity(pki.Admin, pki.Monitor)
	return client.Config{Controllers: f.Controllers, Identity: []byte(f.Identity)}, cmp.Or(err, addresses("controllers", f.Controllers...))
}

func (f File) identity(roles ...pki.Role) (*pki.Identity, error) {
	remedy := fmt.Sprintf("use a bundle from 'stet issue %s'", roles[0])
	if f.Identity == "" {
		return nil, errors.New("the configuration holds no credentials: " + remedy)
	}
	id, err := pki.Parse([]byte(f.Identity))
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, remedy)
	}
	id = cmp.Or(f.Renewable, id)
	if !slices.Contains(roles, id.Role) {
		return nil, fmt.Errorf("the credentials are those of %s %s: %s", id.Role, id.Node, remedy)
	}
	return id, nil
}

func (f File) dir(id *pki.Identity) string {
	dir := cmp.Or(f.Dir, filepath.Join(DefaultDir, "nodes", id.Node))
	if abs, err := filepath.Abs(dir); err == nil {
		return abs
	}
	return dir
}

func (f File) checkBucket() error {
	if f.S3Bucket == "" || f.S3AccessKey == "" || f.S3SecretKey == "" {
		return errors.New("the bucket or its keys are missing: set s3-bucket, s3-access-key and s3-secret-key")
	}
	return nil
}

func (f File) checkS3() error {
	var err error
	if f.S3Bucket == "" || f.S3AccessKey != "" || f.S3SecretKey != "" { // Without keys, the machine has credentials of its own.
		err = f.checkBucket()
	}
	return errors.Join(err, urls("s3-endpoints", f.S3Endpoints...))
}

// addresses checks that a key holds one host:port or more.
func addresses(key string, list ...string) error {
	return each(key, "host:port", list, func(text string) bool {
		host, port, _ := net.SplitHostPort(text)
		n, err := strconv.ParseUint(port, 10, 16)
		return host != "" && n > 0 && err == nil
	})
}

// urls checks that a key holds one URL or more.
func urls(key string, list ...string) error {
	return each(key, "https://host:port or http://host:port", list, func(text string) bool {
		u, err := url.Parse(text)
		return err == nil && u.Host != "" && (u.Scheme == "http" || u.Scheme == "https")
	})
}

func each(key, form string, list []string, valid func(string) bool) error {
	if len(list) == 0 || slices.Equal(list, []string{""}) {
		return fmt.Errorf("%s is not set: give %s", key, form)
	}
	for _, text := range list {
		if !valid(text) {
			return fmt.Errorf("%s: invalid value %.80q: write %s", key, text, form)
		}
	}
	return nil
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// CheckIssuers checks the settings of a node that gets its bundle from an issuer.
func (f File) CheckIssuers() error {
	if (f.IssuerToken == "") != (f.IssuerCA == "") || (f.IssuerToken == "") == (f.Identity == "") {
		return errors.New("an issuer needs one proof: give the token from 'stet issue group', or both issuer-token and issuer-ca")
	}
	return addresses("issuers", f.Issuers...)
}
