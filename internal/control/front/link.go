package front

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/wire"
)

// A Link is a controller's way to whichever one leads. Goroutines may share it.
type Link struct {
	peers  *http.Client
	ready  func() error
	leader atomic.Pointer[knownLeader]
	// vouched is the last count of writes to the index that this process has heard of.
	vouched atomic.Uint64
}

// NewLink returns a link that knows of no leader. It calls others with peers, and fails calls for as long as ready does.
func NewLink(peers *http.Client, ready func() error) *Link {
	s := &Link{peers: peers, ready: ready}
	s.SetLeader("", "", nil)
	return s
}

// A Local is this controller as the leader.
type Local struct {
	// Handler serves the calls that are the leader's.
	http.Handler
	Metrics func(monitor.Report)
}

// A knownLeader is what this controller knows of who leads.
type knownLeader struct {
	// address is empty if nobody is known to.
	address  string
	term     string
	control  stetv1connect.ControlServiceClient
	renewals *gatherer
	// local is set if this controller does.
	local *Local
	// ctx ends when this knowledge is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

// SetLeader takes the address and the term of the leader, or "" if none is known, and local if that is this controller. It ends the calls to the last.
func (s *Link) SetLeader(address, term string, local *Local) {
	l := &knownLeader{address: address, term: term, local: local, control: stetv1connect.NewControlServiceClient(s.peers, "https://"+address)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.renewals = &gatherer{ctx: l.ctx, leader: stetv1connect.NewRelayServiceClient(s.peers, "https://"+address)}
	if old := s.leader.Swap(l); old != nil {
		old.cancel()
	}
}

// awaitLeader returns the leader, and waits a little for one to be elected.
func (s *Link) awaitLeader(ctx context.Context) (*knownLeader, error) {
	if err := s.ready(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for {
		l := s.leader.Load()
		if l.address != "" {
			return l, nil
		}
		select {
		case <-l.ctx.Done():
		case <-ctx.Done():
			return nil, rpc.Errorf(connect.CodeUnavailable, "the controllers have no leader: check that most of them are up and reach one another")
		}
	}
}

// IsLocal reports whether this controller leads.
func (s *Link) IsLocal() bool { return s.leader.Load().local != nil }

// Vouched returns the last count of writes to the index that a leader has told this process, or 0.
func (s *Link) Vouched() uint64 { return s.vouched.Load() }

// Announce keeps telling the leader that this controller is ready at an address, until ctx ends.
// It fails with [version.ErrTooOld] if a leader is.
func (s *Link) Announce(ctx context.Context, address string, keys []string) error {
	for ctx.Err() == nil {
		l := s.leader.Load()
		call, cancel := context.WithTimeout(ctx, time.Second)
		if l.address != "" {
			req := connect.NewRequest(&v1.AnnounceRequest{
				Address: address, ClusterKeys: keys, IndexSerial: s.vouched.Load(), Version: uint32(version.Current), ClockMs: time.Now().UnixMilli(),
			})
			req.Header().Set(wire.TermHeader, l.term)
			res, err := l.control.Announce(call, req)
			if err == nil && res.Msg.IndexSerial != 0 { // Otherwise silence is the report.
				s.vouched.Store(res.Msg.IndexSerial)
			}
			if err == nil {
				if err := version.Admit("the leader at "+l.address, res.Msg.LeaderVersion); err != nil {
					cancel()
					return err
				}
			}
		}
		select {
		case <-call.Done():
		case <-l.ctx.Done():
		}
		cancel()
	}
	return nil
}

// ask makes a call of the leader, and also returns who that was.
func ask[Req, Res any](ctx context.Context, s *Link, method func(stetv1connect.ControlServiceClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (*Res, *knownLeader, error) {
	return askLeader(ctx, s, func(ctx context.Context, l *knownLeader) (*connect.Response[Res], error) {
		return method(l.control, ctx, connect.NewRequest(req))
	})
}

func askLeader[Res any](ctx context.Context, s *Link, call func(context.Context, *knownLeader) (*connect.Response[Res], error)) (*Res, *knownLeader, error) {
	l, err := s.awaitLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	res, err := call(ctx, l)
	if rpc.Passing(err) {
		return nil, nil, rpc.Errorf(connect.CodeUnavailable, "ask the leading controller: %s", rpc.Message(err))
	}
	if err != nil {
		return nil, nil, err
	}
	return res.Msg, l, nil
}

// Locate returns once an actor runs or rests.
func (s *Link) Locate(ctx context.Context, req *v1.LocateRequest) (*v1.LocateResponse, error) {
	res, _, err := ask(ctx, s, stetv1connect.ControlServiceClient.Locate, req)
	return res, err
}

// Past says what has happened to an actor in a span of time that ends now.
func (s *Link) Past(ctx context.Context, id string, span time.Duration) (*v1.Past, error) {
	past, _, err := askLeader(ctx, s, func(ctx context.Context, l *knownLeader) (*connect.Response[v1.Past], error) {
		return l.renewals.leader.GetPast(ctx, connect.NewRequest(&v1.GetPastRequest{Id: id, Span: durationpb.New(span)}))
	})
	return past, err
}
