package recipe

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func plan(text string, args ...string) ([]*Stage, error) {
	r, err := Dockerfile([]byte(text), args, "")
	if err != nil {
		return nil, err
	}
	bases := map[string]Result{}
	for _, name := range r.Bases() {
		bases[name] = Result{Image: name, Config: spec.ImageConfig{Env: []string{"PATH=/bin", "OLD=base"}, Cmd: []string{"sh"}, OnBuild: name == "onbuild"}}
	}
	return r.Plan(bases)
}

func expect(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %s\nwant %s", must(json.Marshal(got)), must(json.Marshal(want)))
	}
}

const sample = `# syntax=docker/dockerfile:1
ARG TAG=1 HIDDEN=global
FROM --platform=$BUILDPLATFORM tools:$TAG AS Build
ARG TAG TARGETARCH UNSET
ENV A="é $OLD" OLD=new PATH=/opt:$PATH
WORKDIR /src
WORKDIR sub$HIDDEN
RUN make \
# a comment
  all
RUN <<END
echo one
END
FROM unused
ONBUILD RUN true
FROM build
USER ann
COPY --from=other:2 --chmod=640 /a b/
ENTRYPOINT ["run"]
`

func TestADockerfileIsPlannedAsDockerWouldBuildIt(t *testing.T) {
	stages := must(plan(sample, "TAG=2", "https_proxy=p", "STRAY=x"))
	other, last := stages[0], stages[1]
	expect(t, []string{other.Image, last.Image, last.User, last.Dir}, []string{"other:2", "tools:2", "ann", "/src/sub"})
	expect(t, last.Config, spec.ImageConfig{Entrypoint: []string{"run"}, Env: []string{"PATH=/opt:/bin", "OLD=new", "A=é base"}, Dir: "/src/sub", User: "ann"})
	env := []string{"https_proxy=p", "PATH=/opt:/bin", "OLD=new", "TAG=2", "TARGETARCH=amd64", "A=é base"}
	expect(t, last.Steps[2].Run, &Run{Args: []string{"/bin/sh", "-c", "make   all"}, Env: env, Dir: "/src/sub"})
	expect(t, last.Steps[3].Run.Args, []string{"/bin/sh", "-c", "echo one\n"})
	expect(t, last.Steps[4].Copy, &Copy{Sources: []string{"/a"}, From: other, Inline: map[string]string{}, Dest: "/src/sub/b", IntoDir: true, Mode: new(uint32(0o640))})
}

func TestFilesAsEditorsSaveThemReadLikeCleanOnes(t *testing.T) {
	for name, save := range map[string]func(string) string{
		"BOM and CRLF": func(text string) string { return "\uFEFF" + strings.ReplaceAll(text, "\n", "\r\n") },
		"UTF-16": func(text string) string {
			return must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
		},
		"Latin-1":      func(text string) string { return strings.Replace(text, "a comment", "caf\xe9", 1) },
		"CR":           func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"no last line": strings.TrimSpace,
	} {
		t.Run(name, func(t *testing.T) {
			expect(t, must(plan(save(sample))), must(plan(sample)))
			ignore := must(ParseIgnore([]byte(save("logs\n!logs/kept\n"))))
			expect(t, []bool{must(ignore.Hides("logs/a")), must(ignore.Hides("logs/kept")), ignore.MayShowUnder("logs"), ignore.MayShowUnder("log")}, []bool{true, false, true, false})
		})
	}
}

func TestWhatIsNotSupportedIsRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"FROM a\nONBUILD RUN x":                       "line 2, ONBUILD RUN x: ONBUILD is not",
		"FROM a\nONBUILD onbuild RUN x":               "line 2, ONBUILD onbuild RUN x: ONBUILD cannot follow",
		"FROM onbuild":                                "ONBUILD",
		"FROM a\nRUN --mount=type=secret,id=k x":      "type=secret",
		"FROM a\nRUN --mount=target=/x x":             "type=bind",
		"FROM a\nRUN --network=none x":                "--network",
		"FROM a\nRUN --security=insecure x":           "security",
		"FROM a\nADD https://example.org/x /":         "ADD from a URL",
		"FROM a\nARG U=https://example.org\nADD $U /": "ADD from a URL",
		"FROM a\nCOPY --parents a b":                  "parents",
		"FROM a\nCOPY --exclude=x a b":                "exclude",
		"FROM a\nCOPY --chmod=u+x a b":                "octal",
		"FROM --platform=linux/arm64 a":               "linux/arm64",
		"# syntax=other/frontend\nFROM a":             "other/frontend",
		"FROM a AS x\nCOPY --from=x a b":              "needs itself",
		"FROM $NONE":                                  "names no image",
		"FROM a\nRUNN x":                              "line 2",
		"FROM a\nRUN echo caf\xe9":                    "UTF-8",
		"ARG A":                                       "no FROM",
		"":                                            "Dockerfile",
		"\x00\x01":                                    "not text",
		strings.Repeat("#", MaxText+1):                "at most",
		"FROM a\nENV A=ab\n" + strings.Repeat("ENV A=$A$A\n", 40):                       "at most",
		"FROM a\nENV A=" + strings.Repeat("a", 60_000) + "\nWORKDIR ${A//a/${A//a/$A}}": "too large",
	} {
		if _, err := plan(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q gave %.200v, without %q", text, err, want)
		}
	}
}

func TestStepsRunAsTheirUserAndAForcedOneForcesTheRest(t *testing.T) {
	r := must(Steps(&v1.Steps{FromImage: "a", Steps: []*v1.Steps_Step{
		{Type: "COPY", Args: []string{"src/**/*.py", "lib"}, Files: "f"},
		{Type: "ENV", Args: []string{"PATH", "/opt:$PATH", "PRICE", `5$ "net"`}, Force: true},
		{Type: "WORKDIR", Args: []string{"w"}},
		{Type: "RUN", Args: []string{"make", "root"}},
	}}))
	s := must(r.Plan(map[string]Result{"a": {Config: spec.ImageConfig{Env: []string{"PATH=/bin", "HOME=/root"}, Cmd: []string{"sh"}}}}))[0]
	expect(t, s.Config, spec.ImageConfig{Env: []string{"PATH=/opt:/bin", "E2B_SANDBOX=true", `PRICE=5$ "net"`}, Dir: "/home/user/w", User: "user"})
	expect(t, s.Steps[1].Copy, &Copy{Sources: []string{"src"}, Files: "f", Dest: "lib", Home: "user", Owner: "user"})
	expect(t, []any{s.Steps[3].Run.User, slices.IndexFunc(s.Steps, func(s Step) bool { return s.Force }), s.Steps[3].Force}, []any{"root", 2, true})
	if _, err := Steps(&v1.Steps{FromImage: "a", Steps: []*v1.Steps_Step{{Type: "EXPOSE"}}}); err == nil || !strings.Contains(err.Error(), "EXPOSE") {
		t.Errorf("got %v", err)
	}
}
