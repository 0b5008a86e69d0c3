package sdk

import (
	"fmt"
	"strings"
	"testing"
)

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(p []byte, off int64) (int, error) { return f(p, off) }

func TestFileCallsKeepToTheirPaths(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	sh := func(script string) string { return u.Run("exec", "acme/a", "--", "sh", "-c", script) }

	// A directory, or a link to one, comes to be at the path during the upload.
	for path, change := range map[string]string{"f": "mkdir f", "g": "ln -s /tmp g"} {
		body := readerAtFunc(func(p []byte, _ int64) (int, error) {
			_, err := u.Try("exec", "acme/a", "--", "sh", "-c", "until [ -e .stet-write-* ]; do sleep 0.05; done; "+change)
			return copy(p, "one"), err
		})
		refusal := fmt.Sprint(u.tenant.Client().Files("a").Write(t.Context(), path, body, 3))
		if left := sh("ls -A . " + path + "/"); !strings.Contains(refusal, "not a regular file") || strings.Contains(left, "stet") {
			t.Errorf("the write gave %q, and left %q", refusal, left)
		}
	}

	sh("mkdir target; touch target/kept; ln -s target link")
	check(t, u.tenant.Client().Files("a").Remove(t.Context(), "link//"))
	if left := sh("ls . target"); strings.Contains(left, "link") || !strings.Contains(left, "kept") {
		t.Errorf("removing a link left %q", left)
	}
}
