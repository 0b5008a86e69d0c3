package sysv_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestMain(m *testing.M) { enginetest.Main(m) }

func TestScenes(t *testing.T) {
	for _, scene := range []string{"messages", "semaphores", "posix_queue", "notification", "unlinked_queues", "lowered_limits", "unlinked_over_limits", "settings", "messages_over_the_limit"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, "testdata/ipc.c", scene)
		})
	}
}
