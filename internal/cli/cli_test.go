package cli_test

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stet(args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	code = cli.Main(args, strings.NewReader(""), &out, &errs)
	return code, out.String(), errs.String()
}

func TestMistakesNameTheirRemedy(t *testing.T) {
	t.Setenv("STET_DIR", t.TempDir())
	t.Setenv("STET_CONFIG", "")
	t.Setenv("STET_API_KEY", "")
	for command, want := range map[string]string{
		"ls":                                    "stet up",
		"ls extra":                              "Usage: stet ls",
		"ls -o yaml":                            "text or json",
		"inspect":                               "Usage: stet inspect NAME",
		"rnu":                                   "run",
		"node lst":                              "stet node --help",
		"image remove x":                        "stet image --help",
		"command stop a b":                      "stet command --help",
		"mvoe":                                  "\n  move",
		"fault melt worker-1":                   "stet fault --help",
		"fault kill worker-1":                   "stet up",
		"run -- true":                           "--name",
		"run --name a":                          "after --",
		"run --name a/b -- true":                "letters",
		"run --name a --memory lots -- true":    "512MiB",
		"run --name a --memory 512 -- true":     "16MiB",
		"run --name a --interval -1s -- true":   "use 0",
		"run --name a --port 70000 -- true":     "65535",
		"run --name a --env STET_UNSET -- true": "NAME=VALUE",
		"run --name a --copy /no/such/dir -- true": "existing directory",
		"exec a":                                "after --",
		"exec a --":                             "after --",
		"cp a b":                                "NAME:PATH",
		"worker":                                "--config",
		"issue worker w 10.0.0.1":               "stet init",
		"init --stores a,b,c":                   "--controllers",
		"init --controllers a":                  "--stores",
		"init --controllers a,a --stores a,b,c": "twice",
	} {
		if code, out, errs := stet(strings.Fields(command)...); code == 0 || out != "" || !strings.Contains(errs, want) {
			t.Errorf("stet %s: code %d, output %q, error %q; want %q in the error", command, code, out, errs, want)
		}
	}
}

func TestAKeyOfTwoLinesIsRefusedAtOnce(t *testing.T) {
	t.Setenv("STET_CONFIG", "")
	t.Setenv("STET_API_KEY", "stet_A\nstet_B")
	t.Setenv("STET_API_URL", "https://127.0.0.1:1, https://127.0.0.1:2/\r")
	t.Setenv("STET_CA", os.DevNull)
	if code, _, errs := stet("ls"); code == 0 || !strings.Contains(errs, "line break") {
		t.Errorf("code %d, error %q", code, errs)
	}
}

func TestVersion(t *testing.T) {
	var v struct{ Version, Go string }
	_, out, _ := stet("version", "-o", "json")
	if err := json.Unmarshal([]byte(out), &v); err != nil || v.Version == "" || v.Go == "" {
		t.Errorf("%q: %v", out, err)
	}
}
