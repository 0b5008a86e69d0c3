package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// An actor has a boot id of its own, which stays the same on every host. A fork has another.
// It is a file in /run/stet, where programs can watch it, and also covers the kernel's.
const bootFile = "boot_id"

// bootID returns that of the actor with this id, in the form of a random UUID.
func bootID(actor string) string {
	b := sha256.Sum256([]byte("boot id of " + actor))
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:16])
}

// BootID returns the actor's boot id, or "" if the release before started the sandbox.
func (s *Sandbox) BootID() string { return s.state.BootID }

// CoversBootID reports whether the actor's /proc shows that boot id.
func (s *Sandbox) CoversBootID() bool { return s.state.BootID != "" && s.state.RunDir != "" }

// AnnounceBoot writes the boot id again, which those who watch its file hear of.
func (s *Sandbox) AnnounceBoot() error {
	if err := s.state.writeBootID(); !errors.Is(err, syscall.EWOULDBLOCK) { // The holder of a lease hears of it by a signal.
		return err
	}
	return nil
}

func (st state) writeBootID() error {
	if st.RunDir == "" {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(st.RunDir, bootFile), os.O_WRONLY|os.O_CREATE|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(f, st.BootID)
	return errors.Join(err, f.Chmod(0o444), f.Close())
}
