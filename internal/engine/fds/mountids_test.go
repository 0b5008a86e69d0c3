package fds_test

import (
	"context"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// attempts returns how many a cut takes. It calls again before each but the first.
func attempts(t *testing.T, a *enginetest.Actor, again func()) (n int) {
	_, err := a.TryCut(engine.CutOptions{Before: func(context.Context) error {
		if n++; n > 1 {
			again()
		}
		return nil
	}}, true)
	check(t, err)
	return n
}

// The program does as Codex does before each command.
func TestACutDoesNotFallBetweenTwoReadingsOfAMountsID(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", `import os, re
with open("/proc/self/fdinfo/%d" % os.open("/tmp", 0)) as info:
    mount = re.search(r"mnt_id:\s*(\d+)", info.read())[1]
    input("ready\n")
with open("/proc/self/mountinfo") as table:
    assert any(line.split()[0] == mount for line in table)
print("found")
while True: input()`)
	out.Expect("ready\n")
	if attempts(t, a, func() { out.Send("\n"); out.Expect("found\n") }) == 1 {
		t.Error("the cut holds an id that the program has yet to look up")
	}
}

func TestAProgramThatKeepsItsListOfMountsOpenIsSaved(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("sh", "-c", "exec 3</proc/$$/mountinfo; echo ready; read -r _; read -r _ <&3")
	out.Expect("ready\n")
	a.Move()
	out.Send("\n")
	out.Succeed()
}
