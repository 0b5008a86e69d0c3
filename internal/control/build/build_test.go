package build

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/recipe"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// archiveOf returns one of files that hold their names, and of links such as "a -> b" and, for hard ones, "a = b".
func archiveOf(entries ...string) []byte {
	var stream bytes.Buffer
	w := tar.NewWriter(&stream)
	for _, e := range entries {
		if name, target, ok := strings.Cut(e, " -> "); ok {
			_ = w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target})
		} else if name, target, ok := strings.Cut(e, " = "); ok {
			_ = w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeLink, Linkname: target})
		} else {
			_ = w.WriteHeader(&tar.Header{Name: e, Size: int64(len(e))})
			_, _ = io.WriteString(w, e)
		}
	}
	w.Close()
	return stream.Bytes()
}

func TestCopyChoosesFilesAsDockerDoes(t *testing.T) {
	archive := archiveOf("a.txt", "b.txt", "src/main", "src/lib/x", "src/twin = a.txt", "src/up -> ../a.txt", "srcs", "link -> /src/lib", "loop -> loop", "logs/old", "logs/kept", "[x]")
	x := must(must(readIndex(t.Context(), bytes.NewReader(archive))).without(t.Context(), must(recipe.ParseIgnore([]byte("logs\n!logs/kept"))).Hides))
	for sources, want := range map[string]string{
		"a.txt":           "single a.txt:a.txt",
		"../../src/up":    "single up:a.txt",
		"src":             "lib: up:../a.txt twin:a.txt main:src/main lib/x:src/lib/x",
		"link/":           "x:src/lib/x",
		"*.txt none* [x]": "a.txt:a.txt b.txt:b.txt [x]:[x]",
		"a.txt src/twin":  "a.txt:a.txt twin:a.txt",
		"logs":            "kept:logs/kept",
		"loop":            "single loop:loop",
		"logs/old":        `"logs/old" is not found`,
	} {
		var got []string
		var stream bytes.Buffer
		s, err := x.choose(t.Context(), strings.Fields(sources))
		if err == nil {
			err = s.write(&stream, nil, false, func(w io.Writer) error { _, err := w.Write(archive); return err })
		}
		if err != nil {
			got = []string{err.Error()}
		} else if s.single {
			got = []string{"single"}
		}
		r := tar.NewReader(&stream)
		for h, err := r.Next(); err == nil; h, err = r.Next() {
			got = append(got, fmt.Sprintf("%s:%s%s", relative(h.Name), h.Linkname, must(io.ReadAll(r))))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gave %q, want %q", sources, got, want)
		}
	}
}

func TestOnlyTheChosenFilesDecideTheCache(t *testing.T) {
	digest := func(entries ...string) string {
		return must(must(readIndex(t.Context(), bytes.NewReader(archiveOf(entries...)))).choose(t.Context(), []string{"d"})).digest()
	}
	if first := digest("d/a"); first != digest("other", "d/a") || first == digest("d/a", "d/b") || first == digest("x", "d/a = x") {
		t.Error("a digest has changed with another file, or not with one of its own")
	}
}

func TestAFullLogKeepsTheEndOfEachStep(t *testing.T) {
	l := &log{}
	out := l.output()
	fmt.Fprint(out, "10%\r50%\rdone\r\nhal")
	fmt.Fprint(out, "ves \xff\n", strings.Repeat("filler\n", 200_000), "the error")
	out.flush()
	l.endOutput()
	lines, _ := l.all()
	texts := []string{lines[0].Text, lines[1].Text, lines[len(lines)-1].Text}
	if !slices.Equal(texts, []string{"done", "halves ?", "the error"}) || l.size > maxLog+4096 || !strings.Contains(lines[len(lines)-1-keptTail].Text, "left out") {
		t.Errorf("it has %d bytes, with %q", l.size, texts)
	}
}

func TestATenantBeyondItsTurnsWaitsAndAnotherDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newTurns(1, 2)
		leave := must(all.enter(t.Context(), "a"))
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 2)
		for _, ctx := range []context.Context{ctx, t.Context()} {
			go func() { _, err := all.enter(ctx, "a"); results <- err }()
		}
		synctest.Wait()
		must(all.enter(t.Context(), "b"))
		if cancel(); !errors.Is(<-results, context.Canceled) {
			t.Error("a tenant has had two turns")
		}
		if leave(); <-results != nil {
			t.Error("a turn was not passed on")
		}
	})
}

func TestATestOfReadinessAloneDropsOnlyABasesPrompt(t *testing.T) {
	for command, kept := range map[string]bool{"/bin/bash": false, "node": false, "node server.js": true, "redis-server": true} {
		base := &recipe.Stage{}
		base.Config.Cmd = strings.Fields(command)
		if got := configOf(base, &v1.BuildRequest{Ready: "true"}).Cmd; len(got) > 0 != kept {
			t.Errorf("%s becomes %q", command, got)
		}
	}
}
