package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// AuthorityFile is where [Sandbox.Trust] leaves a certificate. Debian's and Alpine's tools keep it in the bundle from there.
const AuthorityFile = "/usr/local/share/ca-certificates/stet-egress.crt"

// redHatAnchors is the directory that Red Hat's tools read.
const redHatAnchors = "/etc/pki/ca-trust/source/anchors"

const maxBundle = 4 << 20

// bundles are the distributions' lists of authorities.
var bundles = []string{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}

// Trust adds a certificate in PEM to the authorities in the sandbox's own files, unless they have it. It returns the path of a bundle with all of them.
func (s *Sandbox) Trust(certificate string) (bundle string, _ error) {
	root, err := s.openInProc("root", unix.O_PATH)
	if err != nil {
		return bundles[0], err
	}
	defer root.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	exists := func(name string) bool {
		f, err := openAt(root, name, unix.O_PATH, unix.RESOLVE_IN_ROOT)
		return err == nil && f.Close() == nil
	}
	files := []string{AuthorityFile}
	if exists(redHatAnchors) {
		files = append(files, path.Join(redHatAnchors, path.Base(AuthorityFile)))
	}
	bundle = bundles[0]
	for _, name := range bundles {
		if exists(name) {
			bundle = name
			break
		}
	}
	owner := int(s.IDMap().Outer(0))
	return bundle, withFileCreds(owner, owner, 1<<unix.CAP_DAC_OVERRIDE, func() (err error) {
		for _, name := range append(files, bundle) {
			err = errors.Join(err, s.appendOnce(root, name, "\n"+certificate))
		}
		return err
	})
}

// appendOnce adds a text to a regular file on the volume that lacks it, and creates that if need be. The actor may have put a link to anything there.
func (s *Sandbox) appendOnce(root *os.File, name, text string) error {
	dir, err := makeDirs(root, path.Join(".", path.Dir(name)), unix.RESOLVE_IN_ROOT)
	if err != nil {
		return err
	}
	defer dir.Close()
	if place, _, err := s.Locate(int(dir.Fd())); err != nil || place == Elsewhere {
		return errors.Join(fmt.Errorf("%s is not saved", path.Dir(name)), err)
	}
	if err := writeFile(int(dir.Fd()), path.Base(name), 0o644, strings.NewReader(text), nil); !errors.Is(err, unix.EEXIST) {
		return err
	}
	found, err := openAt(root, name, unix.O_PATH, unix.RESOLVE_IN_ROOT)
	if err != nil {
		return err
	}
	defer found.Close()
	f, err := s.reopenSaved(found, os.O_RDONLY)
	if err != nil {
		return err
	}
	held, err := io.ReadAll(io.LimitReader(f, maxBundle))
	if f.Close(); err != nil || strings.Contains(string(held), text) {
		return err
	} else if len(held) == maxBundle {
		return fmt.Errorf("%s has over %d MiB", name, maxBundle>>20)
	}
	if f, err = s.reopenSaved(found, os.O_WRONLY|os.O_APPEND); err != nil {
		return err
	}
	_, err = f.WriteString(text)
	return errors.Join(err, f.Close())
}
