package sdk

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// home is a project outside the checkout, in which both packages get installed.
var home string

func TestMain(m *testing.M) {
	var err error
	if home, err = os.MkdirTemp("", "stet-sdk-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(home)
	m.Run()
}

// installScript installs from copies, which it then removes, and compiles the programs that use the packages.
const installScript = `set -e
mkdir "$1/source" && tar -c --exclude node_modules --exclude dist python typescript | tar -xC "$1/source"
go build -o "$1/run-go" ../examples/agent &
cp -r testdata/* ../examples/agent/{app,run.sh,run.py,run.mts} "$1"
cd "$1"
pip3 install --quiet --no-index --no-cache-dir --target site source/python
echo '{}' >package.json
npm install --silent --no-audit --prefer-offline --install-links ./source/typescript
tools=source/typescript/node_modules
$tools/.bin/tsc --strict --skipLibCheck --target es2022 --module node16 --typeRoots $tools/@types --types node ./*.mts
rm -r source
wait $!`

var install = sync.OnceValue(func() error {
	if out, err := exec.Command("bash", "-c", installScript, "install", home).CombinedOutput(); err != nil {
		return fmt.Errorf("install the packages: %w\n%s", err, out)
	}
	return nil
})

// A user has a tenant's token, and the packages.
type user struct {
	*localtest.Cluster
	tenant *localtest.Cluster
	env    []string
}

func newUser(t testing.TB, flags ...string) *user {
	t.Helper()
	go install() //nolint:errcheck // The call below gets its result.
	u := &user{Cluster: localtest.Start(t, flags...)}
	u.tenant = u.Tenant("acme")
	bin := t.TempDir()
	check(t, os.Symlink(localtest.Binary(t), filepath.Join(bin, "stet")))
	u.env = append(u.tenant.Env(), "PATH="+bin+":"+os.Getenv("PATH"), "PYTHONPATH="+filepath.Join(home, "site"), "STET_DIR="+bin)
	check(t, install())
	return u
}

// run returns the standard output of a program that it runs in home. That may be a whole suite, of dozens of waits.
func (u *user) run(ctx context.Context, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*localtest.Patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "env", args...)
	cmd.Dir, cmd.Env, cmd.Stderr = home, u.env, &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%.100q: %w\n%s%s", args, err, out, &stderr)
	}
	return string(out), err
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
