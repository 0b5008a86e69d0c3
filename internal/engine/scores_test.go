package engine_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The program holds so many bytes, and a child of it answers each line with that file of its /proc.
const scored = `
import os, sys
held = b"x" * int(sys.argv[1])
print("ready")
for name in sys.stdin:
    if not os.fork(): print(name.strip(), open("/proc/self/" + name.strip()).read().strip(), "is it"); os._exit(0)
    os.wait()`

// The score is the kernel's own for a shortage of the machine's memory, which no test may cause.
func TestAHostsShortageTakesLargeProgramsFirst(t *testing.T) {
	var machine unix.Sysinfo_t
	must(t, unix.Sysinfo(&machine))
	a := enginetest.New(t)
	start := func(size uint64, command bool) *enginetest.Output {
		out := a.StartCommand(engine.Command{Expendable: command, Stdin: true, Env: enginetest.Env, Dir: "/app", Args: []string{"python3", "-uc", scored, fmt.Sprint(size)}})
		out.Expect("ready\n")
		return out
	}
	score := func(out *enginetest.Output) (score int) {
		out.Send("oom_score\n")
		out.Expect("is it\n")
		if _, err := fmt.Sscanf(out.String(), "ready\noom_score %d", &score); err != nil {
			t.Skip(err)
		}
		return score
	}
	early, large := start(1, true), start(max(200<<20, (machine.Totalram+machine.Totalswap)*uint64(machine.Unit)/900), false)
	a.Tree.Spare(true)
	late := start(1, true)
	if early, late, large := score(early), score(late), score(large); max(early, late) > large {
		t.Errorf("small commands have the scores %d and %d, and a large program %d", early, late, large)
	}
	a.Tree.Spare(false)
	late.Send("oom_score_adj\n")
	late.Expect("oom_score_adj 1000 ")
	a.Tree.Spare(true)
	a.Move() // The new host is not short.
	early.Send("oom_score_adj\n")
	early.Expect("oom_score_adj 1000 ")
}
