package index

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/stet-run/stet/internal/base/timers"
)

// Members from backups have forgotten entries. If they are most, they can elect a leader that lacks what another has committed,
// and Raft then panics, or lets their states differ. So members compare logs before they let Raft talk, and the one that
// is left with such entries gives its log up. The index is only a cache, and a [Serial] finds out what the others' lacks.

const (
	// logPath, at a peer address, gives a [logAccount].
	logPath      = "/stet/log"
	askTimeout   = time.Second
	disputeEvery = 500 * time.Millisecond
)

// serveLog answers also before etcd has started.
func (db *DB) serveLog(w http.ResponseWriter, r *http.Request) {
	index, _ := strconv.ParseUint(r.FormValue("index"), 10, 64) // Any will do.
	a, err := db.ownAccount(index)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(a) // The caller has gone.
}

func (db *DB) ownAccount(index uint64) (logAccount, error) {
	if !db.hasLog() {
		return logAccount{}, nil
	}
	return db.tail.Load().account(index)
}

var errUnknownPath = errors.New("the peer does not know that path")

// askPeer decodes the answer at a URL.
func (db *DB) askPeer(ctx context.Context, url string, answer any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := db.config.Client.Do(req)
	if err != nil {
		if resp, err = db.config.Client.Do(req); err != nil { // The first may have met a connection to an earlier run.
			return err
		}
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(resp.Body).Decode(answer)
	case http.StatusNotFound:
		return errUnknownPath
	}
	return errors.New(resp.Status)
}

// askLogs returns the accounts by their peer URLs, and those who should have given one.
func (db *DB) askLogs(ctx context.Context, peers []string, index uint64) (accounts map[string]logAccount, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	accounts = map[string]logAccount{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			var a logAccount
			var err error
			if peer == db.peerURL() {
				a, err = db.ownAccount(index)
			} else {
				err = db.askPeer(ctx, fmt.Sprint(peer, logPath, "?index=", index), &a)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				accounts[peer] = a
			} else if !errors.Is(err, errUnknownPath) {
				silent = append(silent, peer)
			}
		})
	}
	calls.Wait()
	return accounts, silent
}

// A standing is how the members' logs bear on the last entry that one of them has committed.
type standing struct {
	// forgotten says that most have a log without it, which Raft rules out.
	forgotten bool
	// rivals have committed another in its place.
	rivals []string
	// stranded says that most are rivals or have no log.
	stranded bool
	// unknown says that the member has not told of its log.
	unknown bool
}

// compareLogs returns the standing of each member of this version, by its peer URL.
func (db *DB) compareLogs(ctx context.Context, etcd *etcdserver.EtcdServer) map[string]standing {
	var members []string
	for _, m := range etcd.Cluster().Members() {
		members = append(members, m.PeerURLs...)
	}
	if len(members) < 2 {
		return nil
	}
	standings := map[string]standing{}
	first, silent := db.askLogs(ctx, members, 0)
	for peer, own := range first {
		var s standing
		lacking, blank := 0, 0
		accounts, missed := db.askLogs(ctx, slices.Collect(maps.Keys(first)), own.Committed.Index)
		silent = append(silent, missed...)
		for other, a := range accounts {
			if a.Last == 0 {
				blank++
			}
			if a.lacks(own.Committed) {
				lacking++
			}
			if a.Near.Index > a.Committed.Index { // What is not committed may yet be replaced.
				a.Near = a.Committed
			}
			if a.contradicts(own.Committed) {
				s.rivals = append(s.rivals, other)
			}
		}
		s.forgotten, s.stranded = 2*lacking > len(members), 2*(blank+len(s.rivals)) > len(members)
		standings[peer] = s
	}
	for _, peer := range silent {
		standings[peer] = standing{unknown: true}
	}
	return standings
}

// unlessDisputed refuses Raft's streams and messages if their sender is or may be a rival, or while a member has a forgotten entry.
// Each member's handler takes what the others post, and writes the streams that they open, so both ways are closed.
func (db *DB) unlessDisputed(etcd *etcdserver.EtcdServer, raft http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sender := r.Header.Get("X-PeerURLs"); sender != "" {
			self := db.peerURL()
			for peer, s := range db.compareLogs(r.Context(), etcd) {
				if s.forgotten || peer == sender && (s.unknown || slices.Contains(s.rivals, self)) || peer == self && slices.Contains(s.rivals, sender) {
					http.Error(w, "the controllers' logs may be at odds, as if some are from backups", http.StatusServiceUnavailable)
					return
				}
			}
		}
		raft.ServeHTTP(w, r)
	})
}

// awaitStranded returns nil once this member has no leader, and its log can have none again.
func (db *DB) awaitStranded(ctx context.Context, etcd *etcdserver.EtcdServer) error {
	for {
		_, _ = db.tail.Load().account(0) // That keeps the answers quick. A failure shows in them.
		if etcd.Leader() == 0 {
			if s := db.compareLogs(ctx, etcd)[db.peerURL()]; db.hasMark(joinedMark) && (s.forgotten || s.stranded) && etcd.Leader() == 0 {
				return nil
			}
		}
		if err := timers.Sleep(ctx, disputeEvery); err != nil {
			return err
		}
	}
}

func (db *DB) peerURL() string { return "https://" + db.config.Peers[db.config.Name] }
