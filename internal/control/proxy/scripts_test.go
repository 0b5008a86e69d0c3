package proxy

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/host/fileop"
)

func TestTheScriptsMakeEveryOperation(t *testing.T) {
	dir := t.TempDir()
	run := func(kind fileop.Kind, path, arg string) (string, error) {
		args := scriptArgs(fileop.Op{Kind: kind, Path: path, Arg: arg})
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir, cmd.Stdin = dir, strings.NewReader("new")
		out, _ := cmd.Output() // The exit code says more.
		return string(out), fileop.Failure(cmd.ProcessState.ExitCode())
	}
	for _, op := range []fileop.Op{
		{Kind: fileop.Write, Path: "d/-f"}, {Kind: fileop.MakeDir, Path: "d/e/x"},
		{Kind: fileop.Rename, Path: "d/-f", Arg: "d/g"}, {Kind: fileop.Remove, Path: "d/e"},
	} {
		if _, err := run(op.Kind, op.Path, op.Arg); err != nil {
			t.Fatalf("%v gave %v", op, err)
		}
	}
	if got, err := run(fileop.Read, "d/g", ""); got != "new" {
		t.Errorf("the read gave %q, %v", got, err)
	}
	for kind, path := range map[fileop.Kind]string{fileop.Stat: "d/g", fileop.List: "d"} {
		out, _ := run(kind, path, "2")
		if found, err := parseStats(out, func(int) error { return nil }); len(found) != 1 || !strings.HasSuffix(found[0].Path, "/d/g") || found[0].Size != 3 {
			t.Errorf("%s gave %v, %v", kind, found, err)
		}
	}
}

func TestAScriptsListingHasABoundedCostWhateverTheActorPrints(t *testing.T) {
	const record = "81a4/0/1/0/0/root/root/x/0/./f//\n"
	long := strings.Repeat("d", 256<<10)
	for name, output := range map[string]string{
		"directory":  "/\x00/" + long + "\x00\x00\x00" + record,
		"paths":      "/\x00/" + long[:8000] + "\x00\x00\x00" + strings.Repeat(record, 20_000),
		"target":     "/\x00/\x00" + long + "\x00\x00" + strings.Repeat(record, 3000),
		"metadata":   "/\x00/\x00\x00# file: ./f\nuser.stet.k=" + strings.Repeat("64", len(long)) + "\n\x00" + strings.Repeat(record, 3000),
		"attributes": "/\x00/\x00\x00" + strings.Repeat("# file: a\n", 1<<20) + "\x00" + record,
		"records":    "/\x00/\x00\x00\x00" + strings.Repeat(record, 400_000),
	} {
		if found, err := parseStats(output, new(listings).open(t.Context(), "t")); err == nil {
			t.Errorf("with too much in %s, it gave %d files", name, len(found))
		}
	}
	if found, err := parseStats("/\x00/app\x00\x00\x00"+strings.Repeat(record, 150_000), new(listings).open(t.Context(), "t")); len(found) != 150_000 {
		t.Errorf("a large directory gave %v", err)
	}
}
