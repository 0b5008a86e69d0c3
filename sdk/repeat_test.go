package sdk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/host/fileop"
)

// A brokenFile fails once, after its first megabytes.
type brokenFile struct {
	*strings.Reader
	broke bool
}

func (f *brokenFile) ReadAt(p []byte, off int64) (int, error) {
	if off > 3e6 && !f.broke {
		f.broke = true
		return 0, io.ErrUnexpectedEOF
	}
	return f.Reader.ReadAt(p, off)
}

func TestCommandsAndFileCallsTakeEffectOnce(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=2")
	c, ctx := u.tenant.Client(), t.Context()
	_, err := c.Run(ctx, &v1.Spec{Name: "a", Args: []string{"sleep", "infinity"}}, "", nil)
	check(t, err)
	sh := func(script string) string { return u.Run("exec", "acme/a", "--", "sh", "-c", script) }
	curl := func(call string, args ...string) string {
		const script = `curl -sS --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.$0" "$@"`
		out, err := u.run(ctx, append([]string{"bash", "-c", script, call}, args...)...)
		check(t, err)
		return out
	}
	count := &v1.StartCommandRequest{Name: "a", Args: []string{"sh", "-c", "echo x >>count"}, RequestId: "count"}
	calls := func() string {
		return curl("FileService/Content?name=a&path=written&request_id=1", "-X", "PUT", "-d", "first") +
			curl("FileService/RemoveFile", "--json", `{"name": "a", "path": "removed", "requestId": "1"}`) +
			curl("FileService/RenameFile", "--json", `{"name": "a", "path": "missing", "to": "renamed", "requestId": "1"}`)
	}
	sh("echo >removed; echo >private; chmod 6750 private; ln -s private link")
	_, err = c.RunCommand(ctx, count, nil)
	check(t, err)
	first := calls()
	if !strings.HasPrefix(first, `{}{"code":"not_found"`) || sh("cat written; ls removed 2>/dev/null || :") != "first" {
		t.Fatalf("the calls gave %s", first)
	}

	sh("echo second >written; echo back >removed; echo here >missing")
	u.Run("move", "acme/a")
	if _, err := c.RunCommand(ctx, count, nil); connect.CodeOf(err) != connect.CodeAlreadyExists {
		t.Fatalf("a repeated command gave %v", err)
	}
	if again, files := calls(), sh("cat count written removed missing"); again != first || files != "x\nsecond\nback\nhere\n" {
		t.Fatalf("the repetitions gave %s, and left %q", again, files)
	}

	// Neither a signal nor a removal reaches a later command of the same name.
	for range 2 {
		_, err = c.StartCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"sleep", "infinity"}})
		check(t, err)
		curl("CommandService/SignalCommand", "--json", `{"name": "a", "id": "job", "requestId": "signal"}`)
		curl("CommandService/RemoveCommand", "--json", `{"name": "a", "id": "job", "requestId": "remove"}`)
	}
	check(t, c.SignalCommand(ctx, "a", "job", int(syscall.SIGTERM)))
	if end, err := c.WaitCommand(ctx, "a", "job"); end.GetExitCode() != 128+int32(syscall.SIGTERM) {
		t.Fatalf("the later command ended with %v, %v", end, err)
	}

	// A write that breaks off is repeated, through the link and with the file's mode, and leaves nothing else.
	data := strings.Repeat("0123456", 1e6)
	source := &brokenFile{Reader: strings.NewReader(data)}
	check(t, c.Files("a").Write(ctx, "link", source, int64(len(data))))
	got, err := c.Files("a").Read(ctx, "private")
	if check(t, err); string(got) != data || !source.broke {
		t.Fatalf("got %d bytes of %d", len(got), len(data))
	}
	u.Eventually(func() error {
		if left := sh("stat -c %a private; ls -A"); left != "6750\ncount\nlink\nmissing\nprivate\nremoved\nwritten\n" {
			return errors.New(left)
		}
		return nil
	})
	for path, want := range map[string]string{"": "invalid path", "\xff": "invalid path", "a\x00": "NUL", "/proc/f": "/proc", "count/f": "count", "dir/": "not a regular"} {
		if err := c.Files("a").Write(ctx, path, strings.NewReader("x"), 1); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("writing %q gave %v", path, err)
		}
	}
}

// put writes a file through the API, and returns its refusal, if any.
func put(t *testing.T, u *user, query, body string) string {
	out, err := u.run(t.Context(), "bash", "-c", `curl -sS --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" -X PUT -d "$1" "${STET_API_URL%%,*}/stet.v1.FileService/Content?$0"`, query, body)
	check(t, err)
	return out
}

func TestARepeatedWriteIsSavedAndMadeOnce(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	sh := func(script string) string { return u.Run("exec", "acme/a", "--", "sh", "-c", script) }
	c := u.tenant.Client()

	const query = "name=a&path=f&request_id=1&durable=true"
	put(t, u, query, "one")

	// Once its command is gone, nothing tells whether the first try had its checkpoint.
	awaitFileCallsGone(t, u, c)
	if got := sh("cat f; printf later >f"); got != "one" {
		t.Errorf("the first try left %q", got)
	}
	generation := func() uint64 {
		a, err := c.Inspect(t.Context(), "a")
		check(t, err)
		return a.Generation
	}
	if before, refusal := generation(), put(t, u, query, "one"); refusal != "" || generation() == before {
		t.Errorf("the repetition gave %q, with no checkpoint after generation %d", refusal, before)
	}
	if got := sh("cat f"); got != "later" {
		t.Errorf("the two tries left %q", got)
	}
}

func TestAWriteThatIsKilledAfterItsRenameIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=2")
	u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	sh := func(script string) string { return u.Run("exec", "acme/a", "--", "sh", "-c", script) }
	c := u.tenant.Client()
	// The call joins this command, as it would one that another controller has started.
	key, err := proxy.FileKey(fileop.Write, &v1.FileRequest{Name: "acme/a", Path: "f", RequestId: "1"})
	check(t, err)
	id := "file-" + key + "-0"
	_, err = c.StartCommand(t.Context(), &v1.StartCommandRequest{Name: "a", Id: id, RequestId: id, Stdin: true, Args: []string{"sh", "-c", "cat >t; mv t f; kill -9 $$"}})
	check(t, err)
	const query = "name=a&path=f&request_id=1"
	first := put(t, u, query, "one")
	if got := sh("cat f; printf later >f"); got != "one" || !strings.Contains(first, "may have replaced the file") {
		t.Errorf("the first try gave %q, and left %q", first, got)
	}
	awaitFileCallsGone(t, u, c)
	u.Run("move", "acme/a")
	if again, got := put(t, u, query, "one"), sh("cat f"); again != first || got != "later" {
		t.Errorf("the repetition gave %q, and left %q", again, got)
	}
}

func awaitFileCallsGone(t *testing.T, u *user, c *client.Client) {
	u.Eventually(func() error {
		commands, err := c.Commands(t.Context(), "a")
		if slices.ContainsFunc(commands, func(c *v1.Command) bool { return strings.HasPrefix(c.Id, "file-") }) {
			return errors.New("the command is still kept")
		}
		return err
	})
}
