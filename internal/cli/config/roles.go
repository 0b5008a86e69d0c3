//go:build linux

package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/gateway"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store"
)

// Store returns a store node's settings.
func (f File) Store() (store.Config, error) {
	id, err := f.identity(pki.Store)
	if err != nil {
		return store.Config{}, err
	}
	peers := slices.Sorted(maps.Values(f.StorePeers))
	return store.Config{
		Name: id.Node, Zone: f.Zone, Dir: f.dir(id), Listen: cmp.Or(f.Listen, hostPort("", StorePort)), Identity: id,
		PeerListen: cmp.Or(f.PeerListen, hostPort("", StorePeerPort)), PeerAdvertise: f.PeerAdvertise, Peers: peers,
		SharedDisk: f.SharedDisk, NoSnapshots: f.NoSnapshots, AsS3: f.AsS3, Bucket: f.S3Bucket, AccessKey: f.S3AccessKey, SecretKey: f.S3SecretKey,
		PreviousKey: pki.StoreKey{Access: f.S3PreviousAccessKey, Secret: f.S3PreviousSecretKey},
	}, errors.Join(addresses("peer-advertise", f.PeerAdvertise), addresses("store-peers", peers...), f.checkBucket())
}

// Gateway returns a gateway's settings.
func (f File) Gateway() (gateway.Config, error) {
	id, err := f.identity(pki.Gateway)
	if err != nil {
		return gateway.Config{}, err
	}
	if (f.TLSCert == "") != (f.TLSKey == "") {
		err = errors.New("only one of tls-cert and tls-key is set: give both")
	} else if !slices.Contains([]string{"", "http", "https"}, f.Scheme) {
		err = fmt.Errorf("scheme: invalid value %.40q: write https or http", f.Scheme)
	}
	return gateway.Config{
		Name: id.Node, Dir: f.dir(id), Identity: id, Controllers: f.Controllers,
		Listen: cmp.Or(f.Listen, hostPort("", GatewayPort)), URL: f.URL, Cert: f.TLSCert, Key: f.TLSKey, OwnCert: f.Scheme == "https",
		Domain: f.Domain, DomainUnlisted: f.DomainUnlisted, StopTimeout: f.StopTimeout,
		PeerListen: cmp.Or(f.PeerListen, hostPort("", GatewayPeerPort)), PeerAdvertise: f.PeerAdvertise,
	}, errors.Join(err, addresses("peer-advertise", f.PeerAdvertise), urls("url", f.URL), addresses("controllers", f.Controllers...))
}

// S3 returns how to reach the bucket.
func (f File) S3() blob.Config {
	return blob.Config{
		Endpoints: f.S3Endpoints, Region: f.S3Region, Bucket: f.S3Bucket,
		AccessKey: f.S3AccessKey, SecretKey: f.S3SecretKey, CA: f.S3CA,
	}
}
