package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/s3"
)

// Config describes one store node. It holds secrets.
type Config struct {
	// Name is unique in the store. A node that starts under a member's name with an
	// empty disk replaces that member.
	Name string
	// Zone names the nodes that may fail together, and so should share no object. It may be empty.
	Zone string
	// Dir holds everything that the node keeps.
	Dir string
	// SharedDisk, unless it is empty, is where the workers that share its disk keep their accounts of that.
	SharedDisk string
	// NoSnapshots says that the machine is never put back to a snapshot. After a reboot the node then waits for one serving peer, and not for all.
	NoSnapshots bool
	// AsS3 has the node pass for a cloud's S3: it tells clients nothing of itself, takes only plain calls, and delays each.
	AsS3 bool

	// Identity has the store role. S3 clients verify it against the hosts that it was issued for.
	Identity *pki.Identity

	// Listen is the address of the S3 service.
	Listen string

	// PeerListen is the address that other store nodes and an [Admin] call.
	PeerListen string
	// PeerAdvertise is PeerListen as other nodes reach it. Empty means PeerListen.
	PeerAdvertise string
	// Peers are the peer addresses of the founding nodes, three or more, the same on each.
	// A new store forms once all of them are up and empty. Any other node joins through them.
	Peers []string

	// Bucket exists from the start.
	Bucket string
	// AccessKey and SecretKey sign every S3 request.
	AccessKey, SecretKey string
	// PreviousKey, if set, is accepted too, so that the key can be changed one node at a time.
	PreviousKey pki.StoreKey

	// Groups is the number of Raft groups in a new store. Zero means 24, doubled as often as the founders call for.
	Groups int
	// Log is where the node logs. Nil means [slog.Default].
	Log *slog.Logger
}

const defaultGroups = 24

func (c Config) withDefaults() Config {
	c.PeerAdvertise = cmp.Or(c.PeerAdvertise, c.PeerListen)
	c.Log = cmp.Or(c.Log, slog.Default())
	c.Peers = slices.Compact(slices.Sorted(slices.Values(c.Peers)))
	c.Groups = cmp.Or(c.Groups, roster.GroupsFor(defaultGroups, len(c.Peers), roster.SeatsPerNode))
	return c
}

func (c Config) validate() error {
	host, _, err := net.SplitHostPort(c.PeerAdvertise)
	switch {
	case c.Name == "" || c.Dir == "" || c.Listen == "":
		return errors.New("a store node needs a name, a directory and an address to listen on")
	case err != nil || host == "" || net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("other nodes cannot reach the peer address %q: advertise a host and a port", c.PeerAdvertise)
	case len(c.Peers) == 0 || len(c.Peers) < roster.Copies && slices.Contains(c.Peers, c.PeerAdvertise):
		return errors.New("a store needs the peer addresses of three founding nodes or more")
	case c.Identity == nil || c.Identity.Role != pki.Store:
		return errors.New("a store node needs a certificate with the store role")
	case c.PreviousKey != pki.StoreKey{} && (c.PreviousKey.Access == "" || c.PreviousKey.Secret == "" || c.PreviousKey.Access == c.AccessKey):
		return errors.New("the previous key needs a secret key, and another access key than the present one")
	case c.AccessKey == "" || c.SecretKey == "":
		return errors.New("a store needs an access key and a secret key")
	case c.Zone != "" && pki.CheckNode(c.Zone) != nil:
		return fmt.Errorf("invalid zone %.80q: use 1 to 63 letters, digits, '_', '.' or '-'", c.Zone)
	case c.Groups < 1 || c.Groups > roster.MaxGroups:
		return fmt.Errorf("a store has 1 to %d groups", roster.MaxGroups)
	}
	return s3.CheckBucket(c.Bucket)
}
