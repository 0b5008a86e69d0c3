// Package config reads and writes the settings of nodes and clients.
//
// One kind of file serves them all. A bundle is such a file that also holds its
// owner's credentials, so that it is all that a machine needs to join. Each key
// that is no secret is also a flag of the same name.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/stet-run/stet/internal/base/pki"
)

// The ports that roles use unless told otherwise.
const (
	GatewayPort        = 7300
	ControllerPort     = 7301
	ControllerPeerPort = 7302
	StorePort          = 7303
	StorePeerPort      = 7304
	WorkerPort         = 7305
	GatewayPeerPort    = 7306
	EgressPort         = 7307
	IssuerPort         = 7309
)

// DefaultDir is the cluster's directory when STET_DIR names none.
const DefaultDir = "/var/lib/stet"

// A File holds the settings of one node or client. The tag "for" lists the roles
// that have a flag for the key.
type File struct {
	Dir           string `yaml:"dir,omitempty" for:"controller store worker gateway egress" help:"directory for the node's data (default /var/lib/stet/nodes/NAME)"`
	Listen        string `yaml:"listen,omitempty" for:"controller egress gateway store worker" help:"host:port to bind (default: the role's port on every address)"`
	Advertise     string `yaml:"advertise,omitempty" for:"controller worker" help:"host:port by which other nodes reach this one"`
	PeerListen    string `yaml:"peer-listen,omitempty" for:"controller gateway store" help:"host:port to bind for other nodes"`
	PeerAdvertise string `yaml:"peer-advertise,omitempty" for:"gateway store" help:"host:port by which other nodes reach peer-listen"`
	// With SharedDisk, no actor's write fails while another node's copies or history fill the disk. It is off because a node usually has
	// a disk of its own. Set it where workers, or a worker and a store node, do not. See journal/worker-disk.md.
	SharedDisk string `yaml:"shared-disk,omitempty" for:"store worker" help:"directory, the same for all nodes on one disk, in which they account for it together"`
	// With NoSnapshots, a store serves again after one machine has rebooted while another is down. It is off because a machine that does
	// return from a snapshot could then lose acknowledged writes. Set it where none can. See journal/bugs/a-rebooted-store-waits-for-a-dead-fellow.md.
	NoSnapshots bool `yaml:"no-snapshots,omitempty" for:"store" help:"state that neither this machine nor its disk is ever put back to a snapshot, so that after a reboot one serving node is enough"`
	// HealthListen lets a probe that has no certificate ask. It is off because it opens a port to all who reach the host.
	// Set it behind a balancer, or under Kubernetes. See journal/spot-notice.md.
	HealthListen string `yaml:"health-listen,omitempty" for:"controller egress gateway store worker" help:"host:port on which to answer /healthz and /livez in plain HTTP (default: none)"`

	Controllers     []string          `yaml:"controllers,omitempty" for:"controller egress gateway worker" help:"host:port of each controller"`
	ControllerPeers map[string]string `yaml:"controller-peers,omitempty" for:"controller" help:"NAME=host:port of each controller's embedded etcd"`
	StorePeers      map[string]string `yaml:"store-peers,omitempty" for:"controller store" help:"NAME=host:port on which each founding store meets the others"`

	Issuers     []string `yaml:"issuers,omitempty" for:"controller egress gateway store worker" help:"host:port of each issuer, from which the node gets its own bundle"`
	IssuerCA    string   `yaml:"issuer-ca,omitempty" for:"controller egress gateway store worker" help:"file with the cluster's ca.pem, beside issuer-token"`
	IssuerToken string   `yaml:"issuer-token,omitempty" for:"controller egress gateway store worker" help:"file with the token of its Kubernetes service account"`

	Zone    string  `yaml:"zone,omitempty" for:"store worker" help:"name of the zone or rack whose nodes may fail together"`
	Reserve Percent `yaml:"reserve,omitempty" for:"controller" help:"share of each worker's memory that new actors leave for failovers and drains (default 5%)"`

	FollowerZone string `yaml:"follower-zone,omitempty" for:"controller" help:"whether an actor's follower is in its own zone: same or other (default: other on Stet's own store, and same on any other)"`

	EtcdEndpoints []string `yaml:"etcd-endpoints,omitempty" for:"controller" help:"URLs of your own etcd, in place of the embedded one"`
	EtcdCert      string   `yaml:"etcd-cert,omitempty" for:"controller" help:"file with the client certificate for that etcd"`
	EtcdKey       string   `yaml:"etcd-key,omitempty" for:"controller" help:"file with its key"`
	EtcdCA        string   `yaml:"etcd-ca,omitempty" for:"controller" help:"file with that etcd's authority"`

	URL     string `yaml:"url,omitempty" for:"gateway" help:"base of the URLs that users are given"`
	TLSCert string `yaml:"tls-cert,omitempty" for:"gateway" help:"file with the certificate for serving HTTPS"`
	TLSKey  string `yaml:"tls-key,omitempty" for:"gateway" help:"file with its key"`
	Scheme  string `yaml:"scheme,omitempty" for:"gateway" help:"what it speaks under an https url without tls-cert: https, with its bundle's certificate, or http, behind a proxy"`

	Domain string `yaml:"domain,omitempty" for:"gateway" help:"wildcard domain under which each published port gets a host name (default: localhost if url is on the loopback)"`
	// DomainUnlisted lets a gateway give ports host names under any domain. It is off because
	// browsers keep one tenant's cookies from another's scripts only under a public suffix. Turn it on if the domain was
	// listed after this release, or if the tenants trust each other. See journal/origins.md.
	DomainUnlisted bool `yaml:"domain-unlisted,omitempty" for:"gateway" help:"serve a domain that is not on this release's Public Suffix List"`

	StopTimeout time.Duration `yaml:"stop-timeout,omitempty" for:"egress gateway worker" help:"how long open connections get to finish when it is asked to stop (default 5m), or a worker has to drain itself (default 30s)"`
	// With OnStop set to drain, a worker loses no work when its container is stopped. It is off because the
	// actors then move at every restart, which they would otherwise outlive. Set it wherever they end with the worker. See journal/spot-notice.md.
	OnStop string `yaml:"on-stop,omitempty" for:"worker" help:"what SIGTERM means: restart, which leaves the actors to the next process, or drain (default restart)"`

	Allow []string `yaml:"allow,omitempty" for:"worker" help:"private ranges that actors may reach"`
	Deny  []string `yaml:"deny,omitempty" for:"worker" help:"further ranges that actors may not reach"`
	// With Egress, a drain takes only as long as its moves, and does not wait up to its timeout for actors' connections.
	// It is off because it needs nodes that the operator runs, whose death resets many hosts' connections. It also cost
	// 2.5 ms for each request and 8 ms for each connection. Set it wherever workers are drained while actors hold
	// connections. See journal/carrying-connections.md.
	Egress    []string `yaml:"egress,omitempty" for:"worker" help:"host:port of each egress node, through which actors connect to the outside (default: from the worker itself)"`
	Resolvers []string `yaml:"resolvers,omitempty" for:"worker" help:"name servers for actors (default: the host's)"`
	Hide      []string `yaml:"hide,omitempty" for:"worker" help:"host paths that actors must not see, beyond the node's own"`
	Show      []string `yaml:"show,omitempty" for:"worker" help:"further paths in the host's /etc and /opt that every tenant's actors see"`
	Sandboxes string   `yaml:"sandboxes,omitempty" for:"worker" help:"whether actors may make namespaces and mounts, and use Landlock: allow or deny (default allow)"`
	Memory    Size     `yaml:"memory,omitempty" for:"worker" help:"memory in use by actors up to which the node takes more"`
	// With Swap, a worker holds up to three times as many waiting actors. It is off because those go unsaved for longer after a failover or the worker's
	// restart. Set it where density matters more, and to any only if the disk is encrypted where the host cannot see that. See journal/reclaim.md.
	Swap        string        `yaml:"swap,omitempty" for:"worker" help:"which swap may hold waiting actors' cold pages: private, which is encrypted or in memory, any or none (default none)"`
	Bandwidth   Size          `yaml:"bandwidth,omitempty" for:"worker" help:"bytes a second for routine checkpoints"`
	StageMemory Size          `yaml:"stage-memory,omitempty" for:"worker" help:"memory for changed pages before they spill to disk"`
	Lease       time.Duration `yaml:"lease,omitempty" for:"worker" help:"silence after which the worker counts as dead, from 500ms to 5s (default 1.5s)"`

	// With AsS3, a cluster with store nodes behaves as one on a cloud's S3, which lets that be rehearsed. It is off because it is slower.
	// 'stet up --as-s3' sets it. See journal/followers-on-s3.md.
	AsS3 bool `yaml:"as-s3,omitempty" for:"controller store" help:"have the store's nodes pass for a cloud's S3, to rehearse that"`

	S3Endpoints []string `yaml:"s3-endpoints,omitempty" for:"controller worker" help:"URLs of the store"`
	S3Region    string   `yaml:"s3-region,omitempty" for:"controller worker" help:"the bucket's region"`
	S3Bucket    string   `yaml:"s3-bucket,omitempty" for:"controller store worker" help:"the bucket"`
	// S3Size keeps the last room of another maker's service for the actors that hold least. It is off because
	// S3 tells no size, and many services have none. Set it if the bucket has a quota, or its disks can fill. See journal/bugs/inventory-F3-one-tenant-fills-the-store.md.
	S3Size      Size   `yaml:"s3-size,omitempty" for:"controller" help:"bytes that the bucket can hold, on another maker's service"`
	S3AccessKey string `yaml:"s3-access-key,omitempty"`
	S3SecretKey string `yaml:"s3-secret-key,omitempty"`
	// Store nodes also accept the previous key, while it is being replaced.
	S3PreviousAccessKey string `yaml:"s3-previous-access-key,omitempty"`
	S3PreviousSecretKey string `yaml:"s3-previous-secret-key,omitempty"`
	// S3CA is the authority of the endpoints, in PEM. Empty means the system's.
	S3CA string `yaml:"s3-ca,omitempty"`

	// ClusterKeys are those in [KeyFile]. Only controllers have them.
	ClusterKeys []string `yaml:"cluster-keys,omitempty"`

	// Identity is what pki.Identity.PEM wrote. It gives the role and the name.
	Identity string `yaml:"identity,omitempty"`
	// Sealed is the encrypted bundle in a token. See [File.Redeem].
	Sealed string `yaml:"sealed,omitempty"`

	// Renewable, if not nil, is Identity as a running node holds it.
	Renewable *pki.Identity `yaml:"-"`
	// issued has the settings that a bundle had before any edit, if they are known. See [File.Inherit].
	issued *File
}

// Load is Parse for the file at path.
func Load(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return File{}, fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	return Parse(path, file)
}

// Parse reads YAML or a token from the named source. Unknown and repeated keys are errors.
func Parse(source string, r io.Reader) (File, error) {
	data, err := readAll(r)
	if err == nil {
		data, err = unpack(data)
	}
	if err != nil {
		return File{}, fmt.Errorf("read %s: %w", source, err)
	}
	var f File
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&f); errors.Is(err, io.EOF) {
		return File{}, fmt.Errorf("%s is empty: make a bundle with 'stet issue'", source)
	} else if err != nil && bytes.Contains(data, []byte("\n\t")) {
		return File{}, fmt.Errorf("%s: %w: indent it with spaces, as YAML allows no tabs", source, err)
	} else if err != nil {
		return File{}, fmt.Errorf("%s: %w", source, err)
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return File{}, fmt.Errorf("%s holds more than one YAML document: keep one", source)
	}
	f.issued = parseIssued(data)
	return f, nil
}

// Encode returns the text that Load reads.
func (f File) Encode() []byte {
	data, err := yaml.Marshal(f)
	if err != nil {
		panic(err) // a File holds only text
	}
	return f.appendIssued(data)
}

// WritePrivate replaces the file at path, at once and durably, with one that
// only its owner can read.
func WritePrivate(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	tmp, err := os.CreateTemp(dir, ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(tmp.Name())
	_, err = tmp.Write(data)
	if err := errors.Join(err, tmp.Sync(), tmp.Close()); err != nil {
		return err
	}
	if err := os.Rename(tmp.Name(), path); err != nil {
		return err
	}
	parent, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
