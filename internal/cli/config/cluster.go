package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// The files of a cluster's directory.
const (
	authorityFile = "authority.pem"
	// SharedFile holds the settings that go into every bundle.
	SharedFile = "cluster.yaml"
	// AdminFile is the bundle that clients use.
	AdminFile = "admin.yaml"
	// CAFile is the authority's certificate, for other tools.
	CAFile = "ca.pem"
)

// NodeName returns the usual name of a role's nth node, counting from 1.
func NodeName(role pki.Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

// BundlePath returns where a node's bundle is kept in a cluster's directory.
func BundlePath(dir, node string) string { return filepath.Join(dir, "bundles", node+".yaml") }

// A Cluster issues bundles.
type Cluster struct {
	// Shared goes into every bundle, as far as the role needs it.
	Shared File
	// Keys are those under which snapshots are encrypted.
	Keys      []keyring.Key
	authority *pki.Authority
}

// NewCluster makes the credentials of a cluster whose founding nodes run on the
// given hosts, and are named by NodeName in that order. With no stores, Shared
// must be given a bucket elsewhere.
func NewCluster(controllers, stores []string) (*Cluster, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	c := &Cluster{authority: authority, Keys: []keyring.Key{keyring.NewKey(0)}}
	s := &c.Shared
	s.ControllerPeers, s.StorePeers, s.S3Region, s.S3Bucket = map[string]string{}, map[string]string{}, "us-east-1", "stet"
	for i, host := range controllers {
		s.Controllers = append(s.Controllers, hostPort(host, ControllerPort))
		s.ControllerPeers[NodeName(pki.Controller, i+1)] = hostPort(host, ControllerPeerPort)
	}
	for i, host := range stores {
		s.StorePeers[NodeName(pki.Store, i+1)] = hostPort(host, StorePeerPort)
		s.S3Endpoints = append(s.S3Endpoints, "https://"+hostPort(host, StorePort))
	}
	if len(stores) > 0 {
		key := pki.NewStoreKey()
		s.S3AccessKey, s.S3SecretKey, s.S3CA = key.Access, key.Secret, string(authority.CertPEM())
	}
	return c, nil
}

// Shield keeps actors from those hosts that are IPv4 addresses, whatever else they may reach.
func (c *Cluster) Shield(hosts ...string) {
	for _, host := range hosts {
		if addr, _ := netip.ParseAddr(host); addr.Is4() && !slices.Contains(c.Shared.Deny, host) {
			c.Shared.Deny = append(c.Shared.Deny, host)
		}
	}
}

// Exists reports whether dir holds a cluster's credentials.
func Exists(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, SharedFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Save writes the cluster's credentials to dir.
func (c *Cluster) Save(dir string) error {
	if err := saveKeys(filepath.Join(dir, KeyFile), c.Keys); err != nil {
		return err
	}
	if err := WritePrivate(filepath.Join(dir, authorityFile), c.authority.PEM()); err != nil {
		return err
	}
	if err := WritePrivate(filepath.Join(dir, CAFile), c.authority.CertPEM()); err != nil {
		return err
	}
	return WritePrivate(filepath.Join(dir, SharedFile), c.Shared.Encode())
}

// Authority returns the key that signs the cluster's certificates.
func (c *Cluster) Authority() *pki.Authority { return c.authority }

// OpenCluster reads what Save wrote.
func OpenCluster(dir string) (*Cluster, error) {
	if !Exists(dir) {
		return nil, fmt.Errorf("%s holds no cluster: run 'stet init' or 'stet up', or set STET_DIR", dir)
	}
	shared, err := Load(filepath.Join(dir, SharedFile))
	if err != nil {
		return nil, err
	}
	data, err := readText(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, err
	}
	authority, err := pki.ParseAuthority(data)
	if err != nil {
		return nil, err
	}
	keys, err := LoadKeys(dir)
	if err != nil {
		return nil, err
	}
	return &Cluster{Shared: shared, Keys: keys, authority: authority}, nil
}

// sharedWith returns those of a cluster's settings that a role has. It refuses any that is one node's own.
func (f File) sharedWith(role pki.Role) (File, error) {
	for i, key := range settingsOf(role) {
		if !reflect.ValueOf(f).Field(i).IsZero() && slices.Contains([]string{"dir", "listen", "advertise", "peer-listen", "peer-advertise"}, key) {
			return File{}, fmt.Errorf("%s has %s, which nodes cannot share: put it in one node's bundle, or give it as --%[2]s", SharedFile, key)
		}
	}
	return f.settings(role), nil
}

// Issue returns the bundle of a node or user. Other nodes reach a node at the
// first of its hosts; its certificate is valid for all of them.
func (c *Cluster) Issue(role pki.Role, name string, hosts ...string) (File, error) {
	id, err := c.authority.Issue(role, name, hosts...)
	if err != nil {
		return File{}, err
	}
	return c.Bundle(id, hosts...)
}

// Bundle is [Cluster.Issue] for an identity that the authority has made for those hosts.
func (c *Cluster) Bundle(id *pki.Identity, hosts ...string) (File, error) {
	role, name := id.Role, id.Node
	if role.IsNode() && len(hosts) == 0 {
		return File{}, fmt.Errorf("a %s needs a host: give the address by which other nodes reach it", role)
	}
	s := c.Shared
	f, err := s.sharedWith(role)
	if err != nil {
		return File{}, err
	}
	f.Identity = string(id.PEM())
	if role.IsNode() && role != pki.Gateway && role != pki.Egress {
		f.S3AccessKey, f.S3SecretKey = s.S3AccessKey, s.S3SecretKey
	}
	if key := (pki.StoreKey{Access: f.S3AccessKey, Secret: f.S3SecretKey}); len(s.StorePeers) > 0 {
		switch role {
		case pki.Worker:
			key = key.ForWorkerAsOf(name, id.Issued())
		case pki.Controller:
			key = key.ForController(name)
		case pki.Store:
			f.S3PreviousAccessKey, f.S3PreviousSecretKey = s.S3PreviousAccessKey, s.S3PreviousSecretKey
		}
		f.S3AccessKey, f.S3SecretKey = key.Access, key.Secret
	}
	if role == pki.Controller || role == pki.Worker {
		f.S3CA = s.S3CA
	}
	switch role {
	case pki.Admin, pki.Monitor:
		f.Controllers = s.Controllers
	case pki.Controller:
		f.Advertise, f.ClusterKeys = hostPort(hosts[0], ControllerPort), keyTexts(c.Keys)
		f.ControllerPeers = map[string]string{}
		maps.Copy(f.ControllerPeers, s.ControllerPeers)
		f.ControllerPeers[name] = hostPort(hosts[0], ControllerPeerPort)
	case pki.Store:
		f.PeerAdvertise = hostPort(hosts[0], StorePeerPort)
	case pki.Worker:
		f.Advertise = hostPort(hosts[0], WorkerPort)
	case pki.Gateway:
		f.PeerAdvertise = hostPort(hosts[0], GatewayPeerPort)
		// A cluster from before version 6 has no scheme, and has handed out URLs with http.
		f.URL = cmp.Or(f.URL, cmp.Or(f.Scheme, "http")+"://"+hostPort(hosts[0], GatewayPort))
	}
	if role.IsNode() {
		f.issued = new(f.settings(role))
	}
	return f, nil
}
