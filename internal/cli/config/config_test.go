package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pki"
)

func bundle(t *testing.T, role pki.Role) File {
	c, err := NewCluster([]string{"c1.example", "10.0.0.2"}, []string{"10.0.1.1", "10.0.1.2", "fd00::3"})
	if err != nil {
		t.Fatal(err)
	}
	c.Shield("c1.example", "10.0.0.2")
	dir := t.TempDir()
	if err := c.Save(dir); err != nil {
		t.Fatal(err)
	}
	if c, err = OpenCluster(dir); err != nil {
		t.Fatal(err)
	}
	f, err := c.Issue(role, NodeName(role, 1), "10.0.0.9")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func load(t *testing.T, text string) (File, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestABundleIsEnoughForItsRoleAndNoOther(t *testing.T) {
	for _, role := range pki.Roles {
		f, err := load(t, string(bundle(t, role).Encode()))
		if err != nil {
			t.Fatal(err)
		}
		errs := map[pki.Role]error{}
		_, errs[pki.Admin] = f.Client()
		_, errs[pki.Controller] = f.Controller()
		_, errs[pki.Worker] = f.Worker()
		_, errs[pki.Store] = f.Store()
		_, errs[pki.Gateway] = f.Gateway()
		for as, err := range errs {
			if (err == nil) != (as == role || as == pki.Admin && role == pki.Monitor) { // Servers tell those two apart.
				t.Errorf("the bundle of a %s, used as a %s: %v", role, as, err)
			}
		}
		if (!role.IsNode() || role == pki.Gateway) && f.S3SecretKey != "" {
			t.Errorf("a %s holds the store's key", role)
		}
	}
}

func TestATokenIsItsBundleOrIsRefused(t *testing.T) {
	want := bundle(t, pki.Worker)
	token := want.Token()
	if got, err := load(t, token+"\r\n"); err != nil || !bytes.Equal(got.Encode(), want.Encode()) || len(strings.Fields(token)) != 1 {
		t.Fatalf("the token does not read back: %v", err)
	}
	for end := len("stet-token-"); end < len(token); end += 7 {
		if _, err := load(t, token[:end]); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Fatalf("its first %d bytes: %v", end, err)
		}
	}
}

func TestFlagsOverrideOnlyWhatTheyName(t *testing.T) {
	set := pflag.NewFlagSet("", pflag.ContinueOnError)
	override := Flags(set, pki.Worker)
	if err := set.Parse([]string{"--controllers=a:1,b:2", "--bandwidth=1.5GiB", "--allow=10.1.0.0/16", "--resolvers=10.0.0.53"}); err != nil {
		t.Fatal(err)
	}
	f := bundle(t, pki.Worker)
	override(&f)
	c, err := f.Worker()
	if err != nil || !slices.Equal(c.Controllers, []string{"a:1", "b:2"}) || c.Bandwidth != 3<<29 || c.Advertise != "10.0.0.9:7305" ||
		c.Network.Resolvers[0].String() != "10.0.0.53:53" || len(c.Network.Allow) != 1 || c.Network.Deny[0].String() != "10.0.0.2/32" {
		t.Errorf("got %+v, %v", c.Network, err)
	}
}

func TestFilesFromOtherEditorsReadTheSame(t *testing.T) {
	want := bundle(t, pki.Worker)
	text := string(want.Encode())
	for _, variant := range []string{"\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n"), "---\n# note\n" + text + "\n\n"} {
		if got, err := load(t, variant); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.20q: %v", variant, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	text := string(bundle(t, pki.Worker).Encode())
	for extra, want := range map[string]string{
		"alow: [10.0.0.0/8]":      "alow",
		"advertise: a:1":          "already defined",
		"memory: lots":            "512MiB",
		"memory: 1,5GiB":          "512MiB",
		"memory: -1":              "512MiB",
		"allow: [10.0.0.0/33]":    "10.0.0.0/33",
		"allow: [169.254.1.0/24]": "cannot be allowed",
		"allow: ['fd00::/8']":     "not IPv4",
		"hide: ['/etc/*.secret']": "absolute path",
		"hide: [etc/secret]":      "absolute path",
		"resolvers: [dns]":        "resolvers",
		"---\ndir: /x":            "more than one",
	} {
		f, err := load(t, text+extra+"\n")
		if err == nil {
			_, err = f.Worker()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q in it", extra, err, want)
		}
	}
	if _, err := Load(filepath.Join(t.TempDir(), "none")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
}

func TestSizeReadsWhatItWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := Size(rapid.Int64Range(0, 1<<12).Draw(t, "n") << rapid.IntRange(0, 40).Draw(t, "shift"))
		var got Size
		if err := got.Set(want.String()); err != nil || got != want {
			t.Fatalf("%s read as %d, %v", want, got, err)
		}
	})
}
