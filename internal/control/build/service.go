// Package build serves the TemplateService on the leader: it builds recipes into images, and keeps the tags that name those.
//
// A build's steps run in an actor of its tenant, which it reaches as any client would, in the name of the token that has started it.
// Each step's changes are stored as a layer, which is the cache. A build's record holds its request, so the next leader carries on.
package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/recipe"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// A build's states.
const waiting, building, ready, failed = "waiting", "building", "ready", "error"

const (
	// timeLimit bounds a build under one leader, once it has its turn.
	timeLimit = 2 * time.Hour
	// A tenant may have maxUnfinished builds. Of those, buildsEach run at a time, and buildsAll of all tenants'.
	maxUnfinished, buildsEach, buildsAll = 32, 4, 16
	// maxLines bounds an answer, and longestWait the wait for one.
	maxLines, longestWait = 1000, 10 * time.Second
	// collectEvery is how often all records are looked over.
	collectEvery = 10 * time.Minute
)

// A Host is the leader's services that builds need beyond the API. Each acts for the caller's tenant.
type Host interface {
	// Room returns how many more bytes it may store, or why it may store none.
	Room(context.Context) (int64, error)
	// Config returns that of one of its images.
	Config(ctx context.Context, id string) (spec.ImageConfig, error)
	// Import stores an encrypted image of the files in the tar archive that root writes.
	Import(ctx context.Context, source string, config spec.ImageConfig, root func(io.Writer) error) (*v1.Image, error)
	// Fork is the API's call, with qualified names.
	Fork(context.Context, *v1.ForkRequest) error
}

// Config is what a [Service] needs of its controller.
type Config struct {
	Term  *leader.Term
	Store *templates.Store
	Host  Host
	// Client calls this controller, with its own rights unless the context names a token.
	Client *client.Client
}

// A Service is that of one term. Goroutines may share it.
type Service struct {
	config Config
	// records is for the calls that hold a whole build, or all of a tenant's templates.
	builds, uploads, records *turns

	// untagged has, by builder, the warm actor that it has yet to tag. A tenant's turn in sweeps is held to add one, or to remove warm actors.
	untagged sync.Map
	sweeps   keylock.Map

	mu sync.Mutex
	// running has the builds that this leader has taken up, by tenant and id, until their end is stored.
	running map[[2]string]*run
}

// A run is a build under way.
type run struct {
	log    *log
	cancel context.CancelCauseFunc
	// done is closed once it has left [Service.running].
	done chan struct{}
}

// New returns a service. It does nothing by itself before [Service.Maintain].
func New(config Config) *Service {
	return &Service{config: config, builds: newTurns(buildsEach, buildsAll), uploads: newTurns(4, 16), records: newTurns(8, 32), running: map[[2]string]*run{}}
}

// Maintain takes up the builds of earlier leaders, and collects what builds have left, until the term ends.
func (s *Service) Maintain() {
	ctx := s.config.Term.Context()
	for rest := time.Second; timers.Sleep(ctx, rest) == nil; rest = collectEvery {
		records, err := s.config.Store.All(ctx, templates.Builds)
		for _, r := range records {
			if stored, err := buildIn(r); err == nil && stored.Build.State == building {
				s.takeUp(r.Tenant, stored)
			}
		}
		s.sweepAll(ctx)
		if err = cmp.Or(err, s.config.Store.Collect(ctx, time.Now())); err != nil && ctx.Err() == nil {
			slog.Warn("the collection of builds is put off", "error", err)
		}
	}
}

func invalid(format string, args ...any) error {
	return rpc.Errorf(connect.CodeInvalidArgument, format, args...)
}

// asCaller returns the context for calls that [Config.Client] is to make with the caller's rights.
func asCaller(ctx context.Context) context.Context {
	if token := caller.Of(ctx).Token; token != "" {
		return rpc.ForToken(ctx, token)
	}
	return ctx
}

// admit fails unless the cluster can build templates.
func (s *Service) admit(ctx context.Context) error {
	if err := cmp.Or(s.config.Term.Informed(ctx), s.config.Term.Keys.Await(ctx)); err != nil {
		return err
	}
	var v version.Version
	if s.config.Term.Read(func(state leader.State) { v = state.Version() }); v < version.Templates {
		return rpc.Errorf(connect.CodeFailedPrecondition, "templates need version %d on every node: finish the upgrade", version.Templates)
	}
	return nil
}

func buildIn(r templates.Record) (*v1.StoredBuild, error) {
	stored := &v1.StoredBuild{}
	if r.Value == nil {
		return nil, rpc.Errorf(connect.CodeNotFound, "no build has the id %s", r.Name)
	}
	return stored, proto.Unmarshal(r.Value, stored)
}

var idPattern = regexp.MustCompile(`^[0-9A-Za-z-]{1,40}$`)

func checkID(id string) error {
	if !idPattern.MatchString(id) {
		return invalid("invalid build id %.80q: use up to 40 letters, digits and dashes", id)
	}
	return nil
}

func (s *Service) readBuild(ctx context.Context, id string) (*v1.StoredBuild, error) {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	leave, err := s.records.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	r, err := s.config.Store.Get(ctx, templates.Builds, caller.Tenant(ctx), id)
	if err != nil {
		return nil, err
	}
	return buildIn(r)
}

// editBuild has change edit a build's record, which is empty if there is none, and returns the result. No password is stored.
func (s *Service) editBuild(ctx context.Context, id string, change func(*v1.StoredBuild) error) (stored *v1.StoredBuild, _ error) {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	leave, err := s.records.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	err = s.config.Store.Update(ctx, templates.Builds, caller.Tenant(ctx), id, func(r *templates.Record) error {
		stored = &v1.StoredBuild{Request: &v1.BuildRequest{}, Build: &v1.Build{Id: id}}
		err := proto.UnmarshalOptions{Merge: true}.Unmarshal(r.Value, stored)
		if err == nil {
			err = change(stored)
		}
		if err != nil {
			return err
		}
		public := proto.CloneOf(stored)
		if steps := public.Request.GetSteps(); steps != nil {
			steps.Username, steps.Password = "", ""
		}
		r.Value, err = proto.Marshal(public)
		return err
	})
	return stored, err
}

// checkRequest checks all but the recipe.
func checkRequest(r *v1.BuildRequest) error {
	_, _, err := parse(r.Template, r.Tags)
	if err != nil {
		return err
	}
	actor := spec.Actor{Name: actorName(r.RequestId), Args: []string{"sh", r.Start, r.Ready}, Memory: r.MemoryBytes, CPUs: r.Cpus, Disk: r.DiskBytes}.WithDefaults()
	if _, err = spec.ParseOutbound(r.Outbound.GetAllow()); err == nil {
		err = actor.Validate()
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

func recipeOf(r *v1.BuildRequest) (recipe.Recipe, error) {
	if r.Steps != nil && len(r.Dockerfile) > 0 {
		return nil, errors.New("there are both a Dockerfile and steps: leave one out")
	} else if r.Steps != nil {
		return recipe.Steps(r.Steps)
	} else if _, err := recipe.ParseIgnore(r.Dockerignore); err != nil {
		return nil, err
	}
	return recipe.Dockerfile(r.Dockerfile, r.Args, r.Target)
}

// ReserveBuild implements the API.
func (s *Service) ReserveBuild(ctx context.Context, req *connect.Request[v1.BuildRequest]) (*connect.Response[v1.Build], error) {
	if err := cmp.Or(checkID(req.Msg.RequestId), checkRequest(req.Msg), s.admit(ctx)); err != nil {
		return nil, err
	} else if len(req.Msg.Dockerfile) > 0 || req.Msg.Steps != nil {
		return nil, invalid("the request has a recipe: give that to StartBuild")
	}
	stored, err := s.editBuild(ctx, req.Msg.RequestId, func(stored *v1.StoredBuild) error {
		if stored.Build.State != "" {
			return templates.ErrUnchanged
		}
		stored.Request, stored.Build.State = req.Msg, waiting
		return nil
	})
	return connect.NewResponse(&v1.Build{Id: req.Msg.RequestId, State: stored.GetBuild().GetState()}), err
}

// StartBuild implements the API.
func (s *Service) StartBuild(ctx context.Context, req *connect.Request[v1.BuildRequest]) (*connect.Response[v1.Build], error) {
	tenant := caller.Tenant(ctx)
	if err := cmp.Or(checkID(req.Msg.RequestId), s.admit(ctx)); err != nil {
		return nil, err
	}
	stored, err := s.editBuild(ctx, req.Msg.RequestId, func(stored *v1.StoredBuild) error {
		if stored.Build.State != "" && stored.Build.State != waiting {
			return templates.ErrUnchanged
		}
		proto.Merge(stored.Request, req.Msg)
		if err := checkRequest(stored.Request); err != nil {
			return err
		} else if _, err := recipeOf(stored.Request); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		} else if s.unfinished(tenant) >= maxUnfinished {
			return rpc.Errorf(connect.CodeResourceExhausted, "the tenant has %d builds under way: wait for one", maxUnfinished)
		}
		stored.Build.State, stored.TokenId = building, caller.Of(ctx).Token
		return nil
	})
	if err != nil {
		return nil, err
	} else if stored.Build.State == building {
		if req.Msg.Steps != nil {
			stored.Request.Steps = req.Msg.Steps // The record lacks their password.
		}
		s.takeUp(tenant, stored)
	}
	return connect.NewResponse(&v1.Build{Id: req.Msg.RequestId, State: stored.Build.State}), nil
}

func (s *Service) unfinished(tenant string) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.running {
		if key[0] == tenant {
			count++
		}
	}
	return count
}

// takeUp returns the run of a build that was read as unfinished, and starts one if there is none.
func (s *Service) takeUp(tenant string, stored *v1.StoredBuild) *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := [2]string{tenant, stored.Build.Id}
	if r := s.running[key]; r != nil {
		return r
	}
	who := caller.ID{Role: pki.Controller}
	if stored.TokenId != "" {
		who = caller.ID{Role: caller.TenantRole, Node: tenant, Token: stored.TokenId}
	}
	lasting := asCaller(caller.With(s.config.Term.Context(), who))
	ctx, cancel := context.WithCancelCause(lasting)
	r := &run{log: &log{lines: stored.Build.Log, stored: len(stored.Build.Log), size: proto.Size(stored.Build)}, cancel: cancel, done: make(chan struct{})}
	s.running[key] = r
	go func() {
		defer cancel(nil)
		s.carryOut(ctx, lasting, stored.Request, r.log)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.running, key)
		close(r.done)
	}()
	return r
}

// carryOut returns once a build's end is stored, or the term is over. Only lasting outlives a cancellation.
func (s *Service) carryOut(ctx, lasting context.Context, req *v1.BuildRequest, l *log) {
	record := func(change func(*v1.StoredBuild)) error {
		_, err := s.editBuild(lasting, req.RequestId, func(stored *v1.StoredBuild) error {
			if stored.Build.State != building {
				return templates.ErrUnchanged
			}
			change(stored)
			return nil
		})
		return err
	}
	if now, err := s.readBuild(lasting, req.RequestId); err != nil || now.Build.State != building {
		return // It has ended since it was read, or else the next question about it takes it up.
	}
	earlier, _ := l.read()
	b := &builder{Service: s, stet: s.config.Client, request: req, log: l, launched: len(earlier) > 0, sources: map[*recipe.Copy]source{}, made: map[string]bool{}}
	if b.launched {
		l.note("another controller carries on")
	}
	logging, stopLogging := context.WithCancel(lasting)
	defer stopLogging()
	go l.keepStored(logging, func(lines []*v1.Build_Line) error {
		return record(func(stored *v1.StoredBuild) { stored.Build.Log = lines })
	})
	t, failure := b.buildAndTag(ctx)
	if failure != nil && ctx.Err() != nil {
		failure = context.Cause(ctx)
	}
	b.release(lasting)
	if err := b.dismiss(lasting); err != nil {
		l.note("the actor %s is left, until its lifetime ends: %v", actorName(req.RequestId), err)
	}
	_ = retry.Do(lasting, 100*time.Millisecond, 5*time.Second, func() error { // It fails only with the term.
		return record(func(stored *v1.StoredBuild) {
			stored.Request, stored.Build.State, stored.Build.Template = &v1.BuildRequest{}, ready, t
			stored.Build.Log, _ = l.all()
			if failure != nil {
				stored.Build.State, stored.Build.Error = failed, fmt.Sprintf("%.2000s", strings.ToValidUTF8(failure.Error(), "?"))
			}
			if e, ok := errors.AsType[*recipe.Error](failure); ok {
				stored.Build.ErrorStep = uint32(e.Number)
			}
		})
	})
}

func (b *builder) buildAndTag(ctx context.Context) (*v1.Template, error) {
	leave, err := b.builds.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	ctx, cancel := context.WithTimeoutCause(ctx, timeLimit, fmt.Errorf("the build has taken %v, which is the limit: build again, to go on from its last step", timeLimit))
	defer cancel()
	r, err := recipeOf(b.request)
	if err = cmp.Or(err, b.admit(ctx)); err != nil {
		return nil, err
	}
	t, err := b.build(ctx, r)
	if err != nil {
		return nil, err
	}
	name, tags, err := parse(b.request.Template, b.request.Tags)
	if len(tags) == 0 {
		tags = []string{spec.DefaultTag}
	}
	if t.Created = timestamppb.Now(); err != nil {
		return nil, err
	}
	return b.tag(ctx, t, name, tags)
}

// find returns a build's run or, if it is not under way, its record.
func (s *Service) find(ctx context.Context, id string) (*run, *v1.StoredBuild, error) {
	if err := checkID(id); err != nil {
		return nil, nil, err
	}
	s.mu.Lock()
	r := s.running[[2]string{caller.Tenant(ctx), id}]
	s.mu.Unlock()
	if r != nil {
		return r, nil, nil
	}
	stored, err := s.readBuild(ctx, id)
	if err == nil && stored.Build.State == building {
		return s.takeUp(caller.Tenant(ctx), stored), nil, nil
	}
	return nil, stored, err
}

// GetBuild implements the API.
func (s *Service) GetBuild(ctx context.Context, req *connect.Request[v1.GetBuildRequest]) (*connect.Response[v1.Build], error) {
	answer := func(b *v1.Build) (*connect.Response[v1.Build], error) {
		first := min(int(req.Msg.LogOffset), len(b.Log))
		b.Log = b.Log[first:min(first+maxLines, len(b.Log))]
		return connect.NewResponse(b), nil
	}
	for wait, over := req.Msg.Wait, time.After(longestWait); ; {
		r, stored, err := s.find(ctx, req.Msg.Id)
		if err != nil {
			return nil, err
		} else if r == nil {
			return answer(stored.Build)
		}
		lines, grown := r.log.read()
		if !wait || len(lines) > int(req.Msg.LogOffset) {
			return answer(&v1.Build{Id: req.Msg.Id, State: building, Log: lines})
		}
		select {
		case <-grown:
		case <-r.done:
		case <-over:
			wait = false
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// CancelBuild implements the API.
func (s *Service) CancelBuild(ctx context.Context, req *connect.Request[v1.GetBuildRequest]) (*connect.Response[v1.Build], error) {
	r, _, err := s.find(ctx, req.Msg.Id)
	if r != nil {
		r.cancel(errors.New("the build was cancelled"))
		err = chans.Await(ctx, r.done)
	}
	if err != nil {
		return nil, err
	}
	return s.GetBuild(ctx, req)
}

// PruneBuildCache implements the API.
func (s *Service) PruneBuildCache(ctx context.Context, req *connect.Request[v1.PruneBuildCacheRequest]) (*connect.Response[v1.PruneBuildCacheResponse], error) {
	return request.Once(ctx, s.config.Term.Requests, caller.Tenant(ctx), req.Msg, func(*request.Attempt) (*v1.PruneBuildCacheResponse, error) { return s.prune(ctx) })
}

func (s *Service) prune(ctx context.Context) (*v1.PruneBuildCacheResponse, error) {
	if count := s.unfinished(caller.Tenant(ctx)); count > 0 {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%d builds are under way, and need the cache: wait for them", count)
	}
	leave, err := s.records.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	freed, err := s.config.Store.Prune(ctx, caller.Tenant(ctx))
	return &v1.PruneBuildCacheResponse{FreedBytes: freed}, err
}
