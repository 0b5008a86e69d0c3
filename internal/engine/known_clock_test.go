//go:build known

package engine_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fds"
)

// The state is made that of a host which had given one name earlier than this one does.
func TestKnownAHalfReadSystemDirectoryRepeatsNames(t *testing.T) {
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", `import os
entries = os.scandir("/usr/bin")
next(entries), print("ready"), input()
print("", *[e.name for e in entries], "")`)
	out.Expect("ready\n")
	a.Cut()
	var given string
	enginetest.Rewrite(a, "Descriptors", func(s *fds.State) {
		i := slices.IndexFunc(s.Descs, func(d fds.Desc) bool { return d.Cursor != nil && len(d.Cursor.Rest) > 2 })
		if i < 0 {
			t.Skip("one call has read all of the directory")
		}
		rest := s.Descs[i].Cursor.Rest
		given, s.Descs[i].Cursor.Rest = string(rest[1]), slices.Delete(rest, 1, 2)
	})
	a.Failover()
	out.Send("\n")
	if out.Succeed(); strings.Contains(out.String(), " "+given+" ") {
		t.Errorf("%s was given again", given)
	}
}

// The program makes the system call itself, after the restore.
func TestKnownAnotherWaitForgetsAChildsTime(t *testing.T) {
	a := enginetest.New(t)
	a.Install("/app/program", enginetest.CompileC(t, "testdata/reaped_time.c", "-DOWN_CALL"))
	a.Start("/app/program").Serve()
}
