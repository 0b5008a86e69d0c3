package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

// definition finds the tests, and the functions of the shell.
var definition = regexp.MustCompile(`(?m)^(?:func )?(Test\w+|\w+_\w+)\(`)

func TestEachPromiseNamesAJudgeThatExists(t *testing.T) {
	defined := map[string]bool{}
	for _, dir := range []string{"../../internal", "../../sdk", ".."} {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			ours := strings.HasPrefix(path, "../check/") && strings.HasSuffix(path, ".sh")
			if err != nil || !ours && !strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := os.ReadFile(path)
			for _, m := range definition.FindAllSubmatch(text, -1) {
				defined[string(m[1])] = true
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for rule := range judge.Judge(&history.History{Actors: map[string]*history.Actor{"a": {}}}, judge.Promised).Cases {
		defined[rule] = true
	}
	ids := map[string]bool{}
	for _, p := range promises() {
		if len(p.judges) == 0 || ids[p.id] {
			t.Errorf("%s names no judge, or comes twice", p.id)
		}
		ids[p.id] = true
		for _, name := range p.judges {
			if !defined[name] && name != everyRule && !judge.IsErrand(name) && !slices.Contains(p.stories, name) {
				t.Errorf("%s names %s, which does not exist", p.id, name)
			}
		}
	}
	if len(ids) == 0 {
		t.Error("there are no promises")
	}
}

func TestAPromiseIsKeptOnlyIfEachJudgeHasCasesAndNoFailure(t *testing.T) {
	played := func(story string, stuck ...string) evidence {
		return evidenceOfHistory(story, &history.History{Stories: map[string]int{story: 1}, Mended: []time.Duration{1}, Stuck: stuck}, judge.Promised)
	}
	all := []evidence{
		played("death"), played("pause", "a does not answer"),
		evidenceOfLog("log", "--- PASS: TestA (1s)\n--- FAIL: TestB (1s)\n    --- PASS: TestB/c (1s)\n--- SKIP: TestC (0s)\nkept      a_b\nBROKEN    c_d\n"),
	}
	for judges, want := range map[string]string{
		"TestA a_b": "kept", "TestA TestB": "BROKEN", "c_d": "BROKEN", "TestC": "untested", "TestA TestC": "in part", "acksHold": "untested",
		"nothingIsStuck": "BROKEN", "nothingIsStuck death": "kept", "Judge pause": "BROKEN", "Judge death hang": "in part", "Judge hang": "untested",
	} {
		p := promise{judges: strings.Fields(judges)}
		p.stories = slices.DeleteFunc(slices.Clone(p.judges), func(name string) bool { return !slices.Contains(chaos.Stories(), name) })
		if got, _, detail := p.verdict(all); got != want {
			t.Errorf("by %s it is %s, and not %s", detail, got, want)
		}
	}
	var out strings.Builder
	if err := tabulate(&out, nil, all); err == nil || !strings.Contains(out.String(), "a does not answer") {
		t.Errorf("a failure that no promise names gave %v, and:\n%s", err, &out)
	}
}
