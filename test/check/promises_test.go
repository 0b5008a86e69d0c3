package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	// definition finds the functions of Go and of the shell.
	definition = regexp.MustCompile(`(?m)^(?:func (?:\([^)]*\) )?)?(\w+)\(`)
	promiseRow = regexp.MustCompile(`(?m)^\| ([A-Z]\d+) \|.*\| (.*) \|$`)
	quotedName = regexp.MustCompile("`(\\w+)`")
)

func TestEachPromiseNamesAJudgeThatExists(t *testing.T) {
	defined := map[string]bool{}
	for _, dir := range []string{"../../internal", "../../sdk", ".."} {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			ours := strings.HasPrefix(path, "../check/") && (strings.HasSuffix(path, ".go") || strings.HasSuffix(path, ".sh"))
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
	list, err := os.ReadFile("promises.md")
	rows := promiseRow.FindAllStringSubmatch(string(list), -1)
	if len(rows) == 0 {
		t.Fatal("there are no promises:", err)
	}
	for _, row := range rows {
		names := quotedName.FindAllStringSubmatch(row[2], -1)
		if len(names) == 0 && !strings.Contains(row[2], "none") {
			t.Errorf("%s names no judge, and does not say none", row[1])
		}
		for _, name := range names {
			if !defined[name[1]] {
				t.Errorf("%s names %s, which does not exist", row[1], name[1])
			}
		}
	}
}
