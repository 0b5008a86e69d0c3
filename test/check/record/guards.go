package record

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

// forgedHeaders has the actor deny that it got a request, and ask for its page's sandbox to be dropped.
func (e *errand) forgedHeaders() {
	e.awaitReady()
	e.try("ask", func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url+"/forge/headers", nil)
		if err != nil {
			return err
		}
		res, err := e.r.web.Do(req)
		if err != nil {
			return err
		}
		defer res.Body.Close()
		if res.StatusCode != http.StatusNonAuthoritativeInfo {
			return errors.New(res.Status)
		}
		if res.Header.Get("Stet-Delivered") != "" || !strings.HasPrefix(res.Header.Get("Content-Security-Policy"), "sandbox") {
			e.wrong("its reply came with the headers %v", res.Header)
		}
		return nil
	})
}

// templatesPast deletes a secret and shares the actor. A tenant's copy must lack it, whichever generation the tenant names.
func (e *errand) templatesPast() {
	var past uint64
	e.shell(e.name, "touch secret")
	e.must("save", func(ctx context.Context) (err error) { past, err = e.r.api.Checkpoint(ctx, e.name, "past"); return err })
	e.shell(e.name, "rm -f secret")
	e.must("share", func(ctx context.Context) error {
		return errOf(e.r.api.Update(ctx, &v1.UpdateRequest{Name: e.name, Shared: new(true)}))
	})
	e.as(e.name, func(api *client.Client, _ string) {
		for name, generation := range map[string]uint64{"newest": 0, "past": past} {
			copied := e.name + "/" + name
			var made *v1.Actor
			e.try("fork", func(ctx context.Context) (err error) {
				made, err = api.ForkWith(ctx, &v1.ForkRequest{Template: e.name, NewName: name, Generation: generation})
				if generation != 0 && connect.CodeOf(err) == connect.CodeInvalidArgument {
					return nil
				}
				return err
			})
			if made != nil {
				e.shell(copied, "test ! -e secret")
			}
			_ = e.r.Discard(e.ctx, copied) // The history says if it is stuck.
		}
	})
}
