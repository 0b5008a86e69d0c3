package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// makeMirror writes a package for each of apt, pip and npm. The first waits in the middle of its installation.
const makeMirror = `
mkdir -p deb/DEBIAN deb/usr/bin wheel/hello-1.dist-info package
printf 'Package: hello-stet\nVersion: 1\nArchitecture: all\nMaintainer: test\nDescription: test\n' > deb/DEBIAN/control
printf '#!/bin/sh\necho from apt\n' > deb/usr/bin/hello-apt
printf '#!/bin/sh -e\ntouch /tmp/waiting; until [ -e /tmp/go ]; do sleep 0.05; done; useradd -r hello\n' > deb/DEBIAN/postinst
chmod 755 deb/usr/bin/hello-apt deb/DEBIAN/postinst deb/DEBIAN
dpkg-deb -b deb hello.deb
{ cat deb/DEBIAN/control; echo Filename: hello.deb; echo Size: $(stat -c %s hello.deb); echo SHA256: $(sha256sum < hello.deb | cut -c1-64); } > Packages

echo 'print("from pip")' > wheel/hello.py
printf 'Metadata-Version: 2.1\nName: hello\nVersion: 1\n' > wheel/hello-1.dist-info/METADATA
printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n' > wheel/hello-1.dist-info/WHEEL
touch wheel/hello-1.dist-info/RECORD
(cd wheel; python3 -m zipfile -c ../hello-1-py3-none-any.whl *)

echo '{"name": "hello", "version": "1.0.0", "bin": {"hello-npm": "main.js"}}' > package/package.json
printf '#!/usr/bin/env node\nconsole.log("from npm")\n' > package/main.js
tar -czf hello.tgz package
`

// STET_TEST_IMAGE, if set, names a Debian image with pip and npm to use in place of the host's files.
// That tries an image's layers too. It is off because the test would
// then need such an image. Set it after a change to images. See journal/images.md.
func TestInstalledPackagesSurviveAMoveAndAHostsDeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	build := exec.CommandContext(t.Context(), "sh", "-ec", makeMirror)
	build.Dir, build.Stderr = t.TempDir(), t.Output()
	must(t, build.Run())
	go http.Serve(networktest.Listen(t, c.World.Outside, ":80"), http.FileServer(http.Dir(build.Dir))) //nolint:errcheck // It ends with its listener.
	c.Run("run", "--name", "a", "--image", os.Getenv("STET_TEST_IMAGE"), "--", "sleep", "infinity")
	sh := func(script string) string { return c.Run("exec", "a", "--", "sh", "-ec", script) }

	sh(`rm -rf /etc/apt/sources.list.d/* /etc/apt/apt.conf.d/*; echo 'deb [trusted=yes] http://apt.test/ ./' > /etc/apt/sources.list; apt-get update`)
	c.Run("exec", "-d", "--session", "apt", "a", "--", "apt-get", "install", "-y", "hello-stet")
	sh("until [ -e /tmp/waiting ]; do sleep 0.05; done")
	c.Run("move", "a")
	sh("python3 -m pip install --isolated --break-system-packages --no-index --trusted-host pip.test --find-links http://pip.test/ hello")
	c.Checkpoint("a")
	failOver(c, "a")
	sh("npm install --global --no-audit --no-update-notifier http://npm.test/hello.tgz; touch /tmp/go")
	c.Run("command", "logs", "a", "apt")
	c.Run("move", "a")
	got := sh("hello-apt; python3 -m hello; hello-npm; id -un hello; dpkg-query -Wf '${Status}' hello-stet")
	if got != "from apt\nfrom pip\nfrom npm\nhello\ninstall ok installed" {
		t.Errorf("got %q", got)
	}
}
