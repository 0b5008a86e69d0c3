package record

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

// revocation is how long a revoked token's streams may go on.
const revocation = 2 * time.Second

// repeatedNap repeats a suspension after its resumption, and that resumption after another suspension.
func (e *errand) repeatedNap() {
	suspend := func() attempt {
		return attemptOf(e.r.raw.Suspend, &v1.SuspendRequest{Name: e.name, RequestId: rand.Text()})
	}
	calls := []attempt{suspend(), attemptOf(e.r.raw.Resume, &v1.ResumeRequest{Name: e.name, RequestId: rand.Text()}), suspend()}
	answers := map[int]string{}
	for _, step := range []struct {
		call  int
		state string
	}{{0, "suspended"}, {1, "running"}, {0, "running"}, {2, "suspended"}, {1, "suspended"}} {
		if !e.try("suspend or resume", func(ctx context.Context) error {
			a, err := e.r.raw.persist(ctx, calls[step.call])
			if err != nil {
				return err
			}
			if first, again := answers[step.call]; again && first != summary(a) {
				e.wrong("a suspension or resumption got %q, and its repetition %q", first, summary(a))
			}
			answers[step.call] = summary(a)
			if a, err = e.r.api.Inspect(ctx, e.name); err == nil && a.State != step.state {
				err = fmt.Errorf("it is %s, and not %s", a.State, step.state)
			}
			return err
		}) {
			return
		}
	}
}

// as calls use with the client of a new token, which is then revoked.
func (e *errand) as(tenant string, use func(api *client.Client, token string)) {
	e.asAt(e.r.admin.Controllers, tenant, use)
}

// asAt is as, with a client that knows only some controllers.
func (e *errand) asAt(controllers []string, tenant string, use func(api *client.Client, token string)) {
	var api *client.Client
	var token string
	if e.try("make a token", func(ctx context.Context) (err error) {
		api, token, err = e.r.admit(ctx, tenant, controllers)
		return err
	}) {
		defer api.Close()
		use(api, token)
		e.revoke(token)
	}
}

func (e *errand) revoke(token string) {
	e.must("revoke a token", func(ctx context.Context) error {
		if err := e.r.api.RevokeToken(ctx, token); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
}

// revokedStreams revokes a token while it follows a log and a command. Both must end by themselves.
func (e *errand) revokedStreams() {
	e.as("default", func(api *client.Client, token string) {
		streams := map[string]func(ctx context.Context, heard func()) error{
			"a log": func(ctx context.Context, heard func()) error {
				return api.Logs(ctx, e.name, true, func(*v1.Record) error { heard(); return nil })
			},
			"a command": func(ctx context.Context, heard func()) error {
				return errOf(api.RunCommand(ctx, &v1.StartCommandRequest{Name: e.name, Args: []string{"sh", "-c", chatters}}, func(*v1.CommandEvent) { heard() }))
			},
		}
		e.try("follow", func(ctx context.Context) error {
			type ending struct {
				what string
				at   time.Duration
				err  error
			}
			ended := make(chan ending, len(streams))
			var opened sync.WaitGroup
			for what, follow := range streams {
				opened.Add(1)
				go func() {
					heard := sync.OnceFunc(opened.Done)
					defer heard()
					err := follow(ctx, heard)
					ended <- ending{what, e.r.Now(), err}
				}()
			}
			opened.Wait()
			e.revoke(token)
			revoked, failed := e.r.Now(), error(nil)
			for range streams {
				end := <-ended
				if e.within(revocation, end.at-revoked, "the end of a revoked token's stream of "+end.what); connect.CodeOf(end.err) != connect.CodeUnauthenticated {
					failed = errors.Join(failed, fmt.Errorf("%s ended with %w", end.what, end.err))
				}
			}
			return failed
		})
	})
}

// quotas races runs and forks against a limit on memory, and then moves and saves an actor that is beyond every limit.
func (e *errand) quotas() {
	const size, fit, racers = 32 << 20, 3, 4
	tenant := e.name
	limit := func(to *v1.Amounts) {
		e.must("set a quota", func(ctx context.Context) error { return errOf(e.r.api.SetQuota(ctx, tenant, to)) })
	}
	e.as(tenant, func(api *client.Client, _ string) {
		create := func(ctx context.Context, n int) error {
			if name := fmt.Sprint("racer-", n); n%2 == 0 {
				return errOf(api.Run(ctx, &v1.Spec{Name: name, Args: []string{"sh", "-c", chatters}, MemoryBytes: size, DiskBytes: 64 << 20}, "", nil))
			} else {
				return errOf(api.Fork(ctx, "racer-0", name, 0))
			}
		}
		defer func() {
			for n := range racers + 2 {
				_ = e.r.Discard(e.ctx, fmt.Sprint(tenant, "/racer-", n)) // The history says if it is stuck.
			}
			limit(&v1.Amounts{})
		}()
		limit(&v1.Amounts{MemoryBytes: fit * size})
		if !e.try("run", func(ctx context.Context) error { return create(ctx, 0) }) {
			return
		}
		e.try("race", func(ctx context.Context) error {
			errs, made := make([]error, racers), 1
			var racing sync.WaitGroup
			for i := range errs {
				racing.Go(func() { errs[i] = create(ctx, i+1) })
			}
			racing.Wait()
			for i, err := range errs {
				if err == nil {
					made++
				} else if connect.CodeOf(err) == connect.CodeResourceExhausted {
					errs[i] = nil
				}
			}
			if made > fit {
				e.wrong("it made %d actors, and its quota of memory holds %d", made, fit)
			}
			return errors.Join(errs...)
		})
		limit(&v1.Amounts{Actors: 1, MemoryBytes: 1, StoredBytes: 1})
		e.try("run beyond the quota", func(ctx context.Context) error {
			err := create(ctx, racers+1)
			if err == nil {
				e.wrong("it made an actor beyond every limit")
			} else if connect.CodeOf(err) == connect.CodeResourceExhausted {
				return nil
			}
			return err
		})
		e.must("move beyond the quota", func(ctx context.Context) error { return errOf(e.r.api.Move(ctx, tenant+"/racer-0", "")) })
		e.must("save beyond the quota", func(ctx context.Context) error { return errOf(api.Checkpoint(ctx, "racer-0", "")) })
	})
}
