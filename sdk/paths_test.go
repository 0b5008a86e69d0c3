package sdk

import (
	"strings"
	"testing"
)

func TestFileCallsKeepToTheirPaths(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "-e", "PATH=/app/bin:/usr/bin:/bin", "--", "sleep", "infinity")
	sh := func(script string) string { return u.Run("exec", "acme/a", "--", "sh", "-c", script) }

	// A directory comes to be at the path just before the rename.
	sh(`mkdir bin; printf '#!/bin/sh\nmkdir /app/f; exec /bin/mv "$@"' >bin/mv; chmod +x bin/mv`)
	if refusal, left := put(t, u, "name=a&path=f", "one"), sh("ls -A . f"); !strings.Contains(refusal, "not a regular file") || strings.Contains(left, "stet") {
		t.Errorf("the write gave %q, and left %q", refusal, left)
	}

	sh("mkdir target; touch target/kept; ln -s target link")
	check(t, u.tenant.Client().Files("a").Remove(t.Context(), "link//"))
	if left := sh("ls . target"); strings.Contains(left, "link") || !strings.Contains(left, "kept") {
		t.Errorf("removing a link left %q", left)
	}
}
