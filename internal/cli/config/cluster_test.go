package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/stet-run/stet/internal/base/pki"
)

// openEdited makes a cluster, passes some of its files through edit, and opens it again.
func openEdited(t *testing.T, edit func(string) string, names ...string) (*Cluster, error) {
	dir := t.TempDir()
	c, err := NewCluster([]string{"10.0.0.1"}, []string{"10.0.1.1"})
	if err != nil || c.Save(dir) != nil {
		t.Fatal("no cluster: ", err)
	}
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil || WritePrivate(filepath.Join(dir, name), []byte(edit(string(text)))) != nil {
			t.Fatal("not edited: ", err)
		}
	}
	opened, err := OpenCluster(dir)
	if err == nil && !slices.Equal(opened.Keys, c.Keys) {
		t.Error("the keys have changed")
	}
	return opened, err
}

func TestASharedSettingIsCopiedOrRefused(t *testing.T) {
	for line, role := range map[string]pki.Role{
		"on-stop: drain": pki.Worker, "stop-timeout: 9s": pki.Gateway, "health-listen: :8080": pki.Egress, "zone: a": pki.Store, "reserve: 9%": pki.Controller,
		"advertise: a:1": pki.Worker,
	} {
		c, err := openEdited(t, func(text string) string { return text + line }, SharedFile)
		if err != nil {
			t.Fatal(err)
		}
		f, err := c.Issue(role, "n", "10.0.0.9")
		if own := strings.HasPrefix(line, "advertise"); own != (err != nil) || !own && !strings.Contains(string(f.Encode()), line) {
			t.Errorf("%q for a %s is neither copied nor refused as it should be: %v", line, role, err)
		}
	}
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		save := func(text string) string {
			text, _ = saved.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
			return text
		}
		if _, err := openEdited(t, save, SharedFile, KeyFile, authorityFile); err != nil {
			t.Errorf("%v: %v", saved, err)
		}
		want := bundle(t, pki.Worker)
		if got, err := load(t, save(want.Token()+"\n")); err != nil || got.Identity != want.Identity {
			t.Errorf("a token in %v: %v", saved, err)
		}
	}
	_, err := openEdited(t, func(text string) string { return strings.ReplaceAll(text, "\n    ", "\n\t") }, SharedFile)
	if err == nil || !strings.Contains(err.Error(), "no tabs") {
		t.Errorf("with tabs: %v", err)
	}
}
