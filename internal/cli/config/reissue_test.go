package config

import (
	"os"
	"reflect"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

func TestAReissuedBundleKeepsItsEditsAndFollowsTheCluster(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, noted := range []bool{true, false} {
		dir := t.TempDir()
		path := BundlePath(dir, "w")
		c, err := NewCluster([]string{"10.0.0.1"}, []string{"10.0.1.1"})
		check(err)
		issue := func(name, host string) File {
			f, err := c.Issue(pki.Worker, name, host)
			check(err)
			_, err = f.Inherit(path)
			check(err)
			return f
		}
		c.Shared.Deny, c.Shared.Allow = []string{"10.0.0.1"}, []string{"10.9.0.0/16"}
		f := issue("w", "10.0.2.1")
		f.Dir, f.Sandboxes, f.Advertise, f.Deny = "/data", "deny", "10.0.2.1:99", []string{"10.0.0.1", "10.7.0.0/16"}
		if !noted {
			f.issued = nil
		}
		check(WriteBundle(dir, path, f))

		c.Shared.Controllers, c.Shared.Deny, c.Shared.Allow = []string{"10.0.0.2:7301"}, []string{"10.0.0.1", "10.0.0.2"}, nil
		want := f.settings(pki.Worker)
		want.Controllers, want.Deny = c.Shared.Controllers, []string{"10.0.0.1", "10.0.0.2", "10.7.0.0/16"}
		if noted {
			want.Allow = nil
		}
		for range 2 {
			f = issue("w", "10.0.2.1")
			if got := f.settings(pki.Worker); !reflect.DeepEqual(got, want) {
				t.Errorf("noted %v: got\n%swant\n%s", noted, got.Encode(), want.Encode())
			}
			check(WriteBundle(dir, path, f))
		}
		if f = issue("w", "10.0.2.2"); f.Advertise != "10.0.2.2:7305" || f.Dir != "/data" {
			t.Errorf("on another host it has %s and %q", f.Advertise, f.Dir)
		}
		if f = issue("other", "10.0.2.3"); f.Dir != "" {
			t.Error("another node has its directory")
		}
		check(os.WriteFile(path, append(f.Encode(), "dri: /data\n"...), 0o600))
		if _, err := f.Inherit(path); err == nil {
			t.Error("a bundle with a mistake would be replaced")
		}
	}
}

func TestAGatewaysSchemeIsTheClusters(t *testing.T) {
	dir := t.TempDir()
	c, err := NewCluster([]string{"10.0.0.1"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	old, err := c.Issue(pki.Gateway, "g", "10.0.0.2")
	old.issued = nil
	if err != nil || old.URL != "http://10.0.0.2:7300" || old.Scheme != "" || WriteBundle(dir, BundlePath(dir, "g"), old) != nil {
		t.Fatalf("a cluster without a scheme issues %s with %q: %v", old.URL, old.Scheme, err)
	}
	c.Shared.Scheme = "https"
	f, err := c.Issue(pki.Gateway, "g", "10.0.0.2")
	if err == nil {
		_, err = f.Inherit(BundlePath(dir, "g"))
	}
	if err != nil || f.Scheme != "https" {
		t.Errorf("the next bundle has the scheme %q: %v", f.Scheme, err)
	}
}
