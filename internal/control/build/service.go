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
	"github.com/stet-run/stet/internal/base/panics"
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
	// requests is for the calls that add to a build's record, and plans for the reading of recipes. Turns are taken in the order: requests, records, plans.
	requests, plans *turns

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
	return &Service{
		config: config, builds: newTurns(buildsEach, buildsAll), uploads: newTurns(4, 16), records: newTurns(8, 32), requests: newTurns(2, 16), plans: newTurns(1, 4),
		running: map[[2]string]*run{},
	}
}

// Maintain takes up the builds of earlier leaders, and collects what builds have left, until the term ends.
func (s *Service) Maintain() {
	ctx := s.config.Term.Context()
	for rest := time.Second; timers.Sleep(ctx, rest) == nil; rest = collectEvery {
		if err := panics.Catch(func() error { return s.maintain(ctx) }); err != nil && ctx.Err() == nil {
			slog.Warn("the collection of builds is put off", "error", err)
		}
	}
}

func (s *Service) maintain(ctx context.Context) error {
	err := s.config.Store.EachOfAll(ctx, templates.Builds, func(r templates.Record) error {
		if stored, err := buildIn(r); err == nil && stored.Build.GetState() == building {
			s.takeUp(r.Tenant, stored, true)
		}
		return nil
	})
	s.sweepAll(ctx)
	return cmp.Or(err, s.config.Store.Collect(ctx, time.Now()))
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

// addToBuild is [Service.editBuild] for a change that makes a record larger, for which the tenant's quota must have room.
func (s *Service) addToBuild(ctx context.Context, id string, change func(*v1.StoredBuild) error) (*v1.StoredBuild, error) {
	leave, err := s.requests.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	room, noRoom := s.config.Host.Room(ctx)
	return s.editBuild(ctx, id, func(stored *v1.StoredBuild) error {
		if err := cmp.Or(change(stored), noRoom); err != nil { // A repeated call needs no room.
			return err
		} else if int64(proto.Size(stored)) > room {
			return rpc.Errorf(connect.CodeResourceExhausted, "the build's request is over the tenant's quota of stored bytes: free some, as with stet template prune")
		}
		return nil
	})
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
	stored, err := s.addToBuild(ctx, req.Msg.RequestId, func(stored *v1.StoredBuild) error {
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
	started := timestamppb.Now()
	checkRecipe := func(r *v1.BuildRequest) error {
		if _, err := recipeOf(r); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		return nil
	}
	stored, err := s.addToBuild(ctx, req.Msg.RequestId, func(stored *v1.StoredBuild) error {
		if stored.Build.State != "" && stored.Build.State != waiting {
			return templates.ErrUnchanged
		}
		proto.Merge(stored.Request, req.Msg)
		if err := checkRequest(stored.Request); err != nil {
			return err
		} else if err := s.plans.do(ctx, tenant, func() error { return checkRecipe(stored.Request) }); err != nil {
			return err
		} else if s.unfinished(tenant) >= maxUnfinished {
			return rpc.Errorf(connect.CodeResourceExhausted, "the tenant has %d builds under way: wait for one", maxUnfinished)
		}
		stored.Build.State, stored.TokenId, stored.Started = building, caller.Of(ctx).Token, started
		return nil
	})
	if err != nil {
		return nil, err
	} else if stored.Build.State == building {
		if req.Msg.Steps != nil {
			stored.Request.Steps = req.Msg.Steps // The record lacks their password.
		}
		s.takeUp(tenant, stored, !proto.Equal(stored.Started, started))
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

// takeUp returns the run of a build that was read as unfinished, and starts one if there is none. Resumed says that another call has started the build.
func (s *Service) takeUp(tenant string, stored *v1.StoredBuild, resumed bool) *run {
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
		b := &builder{Service: s, stet: s.config.Client, request: stored.Request, resumed: resumed, log: r.log, sources: map[*recipe.Copy]source{}, made: map[string]bool{}}
		b.carryOut(ctx, lasting)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.running, key)
		close(r.done)
	}()
	return r
}

// carryOut returns once a build's end is stored, or the term is over. Only lasting outlives a cancellation.
func (b *builder) carryOut(ctx, lasting context.Context) {
	var err error
	if b.earlier, err = b.readBuild(lasting, b.request.RequestId); err != nil || b.earlier.Build.GetState() != building {
		return // It has ended since it was read, or else the next question about it takes it up.
	}
	b.earlier.Request, b.earlier.Build = nil, nil
	if lines, _ := b.log.read(); len(lines) > 0 {
		b.log.note("another controller carries on")
	}
	b.launched = b.resumed
	logging, stopLogging := context.WithCancel(lasting)
	defer stopLogging()
	go b.log.keepStored(logging, func(lines []*v1.Build_Line) error {
		return b.record(lasting, func(stored *v1.StoredBuild) {
			stored.Build.Log = lines
			b.progress(stored)
		})
	})
	var t *v1.Template
	failure := panics.Catch(func() (err error) {
		t, err = b.buildAndTag(ctx, lasting)
		return err
	})
	err = panics.Catch(func() error {
		b.release(lasting)
		return b.dismiss(lasting)
	})
	if err != nil {
		b.log.note("the actor %s is left, until its lifetime ends: %v", actorName(b.request.RequestId), err)
	}
	_ = retry.Do(lasting, 100*time.Millisecond, 5*time.Second, func() error { // It fails only with the term.
		return b.record(lasting, func(stored *v1.StoredBuild) {
			stored.Request, stored.Bases, stored.Build.State, stored.Build.Template = &v1.BuildRequest{}, nil, ready, t
			stored.Build.Log, _ = b.log.all()
			if failure != nil {
				stored.Build.State, stored.Build.Error = failed, fmt.Sprintf("%.2000s", strings.ToValidUTF8(failure.Error(), "?"))
			}
			if e, ok := errors.AsType[*recipe.Error](failure); ok {
				stored.Build.ErrorStep = uint32(e.Number)
			}
		})
	})
}

// buildAndTag makes the build, unless an earlier leader has. The swap of the tags decides its outcome, and so no cancellation interrupts that.
func (b *builder) buildAndTag(ctx, lasting context.Context) (t *v1.Template, err error) {
	if b.resumed {
		err = b.repeat(lasting, func() (err error) {
			t, err = b.ownTag(lasting)
			return err
		})
		if t != nil || err != nil {
			return t, err
		}
	}
	made, err := b.buildInTurn(ctx)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	name, tags, err := tagsFor(b.request)
	if err != nil {
		return nil, err
	}
	made.Created, made.BuildStarted = timestamppb.Now(), b.earlier.Started
	err = b.repeat(lasting, func() (err error) {
		t, err = b.tag(lasting, made, name, tags, b.checkNotOvertaken)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return refusal{err}
		}
		return err
	})
	return t, err
}

func (b *builder) buildInTurn(ctx context.Context) (*v1.Template, error) {
	leave, err := b.builds.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	ctx, cancel := context.WithTimeoutCause(ctx, timeLimit, fmt.Errorf("the build has taken %v, which is the limit: build again, to go on from its last step", timeLimit))
	defer cancel()
	if err = b.admit(ctx); err == nil && b.resumed {
		err = b.countStall(ctx)
	}
	if err != nil {
		return nil, err
	}
	t, err := b.build(ctx)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return t, nil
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
		return s.takeUp(caller.Tenant(ctx), stored, true), nil, nil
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
	if err != nil {
		return nil, err
	}
	err = s.config.Store.Each(ctx, templates.Builds, caller.Tenant(ctx), func(r templates.Record) error {
		bytes, err := s.pruneBuild(ctx, r)
		freed += bytes
		return err
	})
	return &v1.PruneBuildCacheResponse{FreedBytes: freed}, err
}

// pruneBuild leaves of a build's record only its outcome, unless the build is under way. It returns the bytes that this frees.
// The record stays, as a deletion cannot be conditional.
func (s *Service) pruneBuild(ctx context.Context, listed templates.Record) (freed int64, _ error) {
	err := s.config.Store.Update(ctx, templates.Builds, listed.Tenant, listed.Name, func(r *templates.Record) error {
		stored, err := buildIn(*r)
		if err != nil || stored.Build.GetState() == building || stored.Build.GetState() != waiting && len(stored.Build.GetLog()) == 0 {
			return templates.ErrUnchanged
		}
		if stored.Build.State == waiting {
			stored.Build.State, stored.Build.Error = failed, "the build was pruned before its start: build again"
		}
		stored.Request, stored.Build.Log = &v1.BuildRequest{}, nil
		freed = int64(max(0, len(r.Value)-proto.Size(stored)))
		r.Value, err = proto.Marshal(stored)
		return err
	})
	return freed, err
}
