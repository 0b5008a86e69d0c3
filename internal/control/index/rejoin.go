package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
)

// Empty files beside etcd's data. The first says that the others have agreed to that log's beginning, the second that it has been part of a quorum,
// and the third that it has been given up, as an earlier copy or because most of the others' are.
const admittedMark, joinedMark, outdatedMark = "admitted", "joined", "outdated"

func (db *DB) hasMark(name string) bool {
	_, err := os.Stat(filepath.Join(db.config.Dir, "etcd", name))
	return err == nil
}

func (db *DB) leaveMark(name string) error {
	dir := filepath.Join(db.config.Dir, "etcd")
	if err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, name), nil, 0o600)); err != nil {
		return err
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (db *DB) walDir() string { return datadir.ToWALDir(filepath.Join(db.config.Dir, "etcd")) }

// hasLog reports whether this controller has a log with which it may vote.
func (db *DB) hasLog() bool {
	return !db.hasMark(outdatedMark) && wal.Exist(db.walDir()) && (db.hasMark(admittedMark) || db.hasMark(joinedMark))
}

func (db *DB) forgetTail() { db.tail.Store(&logTail{dir: db.walDir()}) }

// admit returns once this controller may start etcd. Raft allows no member to forget what it has promised, so one with
// an empty or outdated disk waits until the others have made it a new member, or until most of them say that they are new too.
func (db *DB) admit(ctx context.Context, config *embed.Config) error {
	if db.hasMark(joinedMark) && db.superseded(ctx) {
		if err := db.leaveMark(outdatedMark); err != nil {
			return err
		}
	}
	if db.hasLog() {
		return nil
	}
	var members string
	var warned time.Time
	err := retry.Do(ctx, 20*time.Millisecond, time.Second, func() (err error) {
		if members, err = db.askToRejoin(ctx, config.AdvertisePeerUrls[0].String()); err != nil && time.Since(warned) > 10*time.Second {
			slog.Warn("waiting to join the controllers", "error", err)
			warned = time.Now()
		}
		return err
	})
	if err != nil {
		return err
	}
	if members != "" {
		config.InitialCluster, config.ClusterState = members, embed.ClusterStateFlagExisting
	}
	if members != "" || db.hasMark(outdatedMark) {
		if err := os.RemoveAll(config.Dir); err != nil { // Any log there is that of the member which has been replaced.
			return err
		}
	}
	db.forgetTail()
	return db.leaveMark(admittedMark)
}

// askToRejoin asks each controller once. It returns the members if this one has become a new one, and "" if it is a founder.
func (db *DB) askToRejoin(ctx context.Context, peerURL string) (members string, _ error) {
	if len(db.config.Controllers) > 0 && db.answersAt(ctx, peerURL) {
		return "", fmt.Errorf("another controller runs at %s: give this machine its own bundle, and not that of %s", peerURL, db.config.Name)
	}
	founders := map[string]bool{db.config.Name: true}
	var unreached, unready error
	for _, address := range db.config.Controllers {
		call, cancel := context.WithTimeout(ctx, 10*time.Second)
		res, err := stetv1connect.NewControlServiceClient(db.config.Client, "https://"+address).Rejoin(call, connect.NewRequest(&v1.RejoinRequest{PeerUrl: peerURL}))
		cancel()
		switch {
		case err == nil:
			return res.Msg.Members, nil
		case !connect.IsWireError(err):
			unreached = err
		case connect.CodeOf(err) != connect.CodeFailedPrecondition:
			unready = err
		default:
			if name := strings.TrimSuffix(rpc.Message(err), isNew); db.config.Peers[name] != "" {
				founders[name] = true
			}
		}
	}
	if unready == nil && len(founders) <= len(db.config.Peers)/2 {
		return "", errors.Join(fmt.Errorf("%d of the %d controllers are known to be new, and no other answers", len(founders), len(db.config.Peers)), unreached)
	}
	return "", unready
}

// answersAt reports whether an etcd runs there. Before this one has started it is another, whose vote a rejoin would take.
func (db *DB) answersAt(ctx context.Context, peerURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return db.askPeer(ctx, peerURL+"/members", new([]any)) == nil
}

// isNew follows its name in the answer of a controller that has never been part of a quorum, or has given up its log.
const isNew = " is new itself"

// Rejoin replaces the caller's member of etcd with a new one.
func (db *DB) Rejoin(ctx context.Context, req *connect.Request[v1.RejoinRequest]) (*connect.Response[v1.RejoinResponse], error) {
	if err := db.Ready(); err != nil {
		if !db.hasMark(joinedMark) || db.hasMark(outdatedMark) {
			return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s%s", db.config.Name, isNew)
		}
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	list, err := db.etcd.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	// Etcd would not start under a name that it has, and the vote of a member that never starts can end the quorum.
	for _, m := range list.Members {
		if m.Name == caller.Of(ctx).Node && !slices.Contains(m.PeerURLs, req.Msg.PeerUrl) {
			return nil, rpc.Errorf(connect.CodeAlreadyExists, "the controller %s is at %s: run 'stet node rm %[1]s' if that one is gone", m.Name, m.PeerURLs[0])
		}
	}
	for _, m := range list.Members {
		if !slices.Contains(m.PeerURLs, req.Msg.PeerUrl) {
			continue
		}
		if m.Name != "" && len(m.ClientURLs) == 0 {
			return connect.NewResponse(&v1.RejoinResponse{}), nil
		}
		if _, err := db.etcd.MemberRemove(ctx, m.ID); err != nil {
			return nil, err
		}
	}
	added, err := db.etcd.MemberAdd(ctx, []string{req.Msg.PeerUrl})
	if err != nil {
		return nil, err
	}
	var members []string
	for _, m := range added.Members {
		name := cmp.Or(m.Name, fmt.Sprint(m.ID))
		if m.ID == added.Member.ID {
			name = caller.Of(ctx).Node
		}
		members = append(members, name+"="+m.PeerURLs[0])
	}
	return connect.NewResponse(&v1.RejoinResponse{Members: strings.Join(members, ",")}), nil
}
