//go:build known

package engine_test

import (
	"context"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownStreamsStayOpenIfAWorkerIsKilledInForgettingASession(t *testing.T) {
	a := enginetest.New(t)
	s, err := a.Tree.Spawn(t.Context(), "reader", engine.Command{Args: []string{"sh", "-c", "cat; touch /tmp/ended"}, Env: enginetest.Env, Stdin: true})
	must(t, err)
	must(t, s.BeginForget())
	a.Detach()
	a.Attach()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := a.Start("sh", "-c", "until [ -e /tmp/ended ]; do sleep 0.05; done").Session().Wait(ctx); err != nil {
		t.Error("the command's input never ends:", err)
	}
}
