package manual

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
)

const root = "../../"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// section returns the text under a second-level heading.
func section(t *testing.T, text, heading string) string {
	t.Helper()
	_, rest, found := strings.Cut(text, "\n## "+heading+"\n")
	if !found {
		t.Fatalf("there is no section %q", heading)
	}
	body, _, _ := strings.Cut(rest, "\n## ")
	return body
}

// prelude stands in for the build, and keeps a mistaken example from reaching a registry.
const prelude = "make() { :; }; export HTTPS_PROXY=http://127.0.0.1:9 HTTP_PROXY=http://127.0.0.1:9\n"

// runShell fails unless each command of a program succeeds, and its output has the lines that its comments name, in their order.
func runShell(t *testing.T, c *localtest.Cluster, program string) {
	if program == "" {
		t.Fatal("there is no example")
	}
	dir, bin := t.TempDir(), t.TempDir()
	must(t, os.Symlink(localtest.Binary(t), filepath.Join(bin, "stet")))
	tools := imagetest.New(t, oci.Config{}, imagetest.Programs(t, "sh", "cat", "sleep"))
	must(t, tarball.WriteToFile(filepath.Join(dir, "tools.tar"), name.MustParseReference("tools"), tools))

	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", prelude+program)
	cmd.Dir, cmd.Env, cmd.Stderr, cmd.WaitDelay = dir, append(c.Env(), "PATH="+bin+":"+os.Getenv("PATH")), &stderr, time.Second
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, out, &stderr)
	}
	rest := "\n" + string(out)
	for line := range strings.Lines(Printed(program)) {
		at := strings.Index(rest, "\n"+line)
		if at < 0 {
			t.Fatalf("it does not print %q in its place:\n%s", line, out)
		}
		rest = rest[at+len(line):]
	}
}

func TestShellExamples(t *testing.T) {
	c := localtest.Start(t)
	t.Run("docs", func(t *testing.T) {
		for _, page := range []string{"states", "commands", "images", "monitoring", "secrets"} {
			t.Run(page, func(t *testing.T) {
				t.Parallel()
				runShell(t, c, Examples(Page(t, root+"docs/"+page+".md"), "bash"))
			})
		}
	})
	t.Run("templates", func(t *testing.T) { // Its image is that of the page on images, which removes its own.
		runShell(t, c.In(t).Tenant("builder"), Examples(Page(t, root+"docs/templates.md"), "bash"))
	})
	t.Run("tutorial", func(t *testing.T) { // It stops its cluster.
		runShell(t, localtest.Start(t), Examples(Page(t, root+"docs/tutorial.md"), "bash"))
	})
	t.Run("README", func(t *testing.T) { // It kills a worker and stops the cluster.
		runShell(t, c, Examples(section(t, Page(t, root+"README.md"), "Use it"), "(?:ba)?sh"))
	})
}

// verbs returns the commands below a path of verbs, as its help lists them.
func verbs(t *testing.T, path ...string) (all [][]string) {
	help, err := exec.CommandContext(t.Context(), localtest.Binary(t), append(path, "--help")...).Output()
	must(t, err)
	_, listing, _ := strings.Cut(string(help), "\nUsage:\n")
	listing, _, _ = strings.Cut(listing, "\nFlags:")
	for _, m := range regexp.MustCompile(`(?m)^  ([a-z][a-z0-9-]*) +[A-Z][a-z]`).FindAllStringSubmatch(listing, -1) {
		verb := append(path[:len(path):len(path)], m[1])
		all = append(append(all, verb), verbs(t, verb...)...)
	}
	return all
}

func TestTheReferenceListsEveryVerb(t *testing.T) {
	page, all := Page(t, root+"docs/cli.md"), verbs(t)
	for _, verb := range all {
		// A cell may join verbs, as in "command logs|wait", and the table of faults leaves out their parent.
		parent := strings.TrimPrefix(strings.Join(verb[:len(verb)-1], "")+" ", "fault")
		pattern := "`(stet )?" + strings.TrimLeft(parent, " ") + `([a-z]+\\?\|)*` + verb[len(verb)-1] + `\b`
		if verb[0] != "help" && !regexp.MustCompile(pattern).MatchString(page) {
			t.Errorf("docs/cli.md lacks %q", verb)
		}
	}
	if len(all) < 50 {
		t.Errorf("the help lists only %q", all)
	}
}
