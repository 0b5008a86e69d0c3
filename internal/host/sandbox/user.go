package sandbox

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/user"
	"golang.org/x/sys/unix"
)

// maxUserFile bounds what is read of /etc/passwd and of /etc/group.
const maxUserFile = 4 << 20

// A User is an account inside a sandbox.
type User struct {
	UID, GID uint32
	Groups   []uint32
	Home     string
}

// User resolves USER or USER:GROUP, by name or number, with the sandbox's own files.
func (s *Sandbox) User(name string) (User, error) {
	found, err := user.GetExecUser(name, &user.ExecUser{Home: "/"}, s.readSaved("/etc/passwd"), s.readSaved("/etc/group"))
	if err != nil {
		return User{}, fmt.Errorf("user %.80q: %w", name, err)
	}
	u := User{UID: uint32(found.Uid), GID: uint32(found.Gid), Home: found.Home}
	for _, id := range append(found.Sgids, found.Uid, found.Gid) {
		if id < 0 || id > MaxID {
			return User{}, fmt.Errorf("user %.80q has the id %d: use ids up to %d", name, id, MaxID)
		}
	}
	for _, id := range append([]int{found.Gid}, found.Sgids...) { // With its own group listed, no set-gid program sheds that.
		if !slices.Contains(u.Groups, uint32(id)) {
			u.Groups = append(u.Groups, uint32(id))
		}
	}
	return u, nil
}

// readSaved returns the start of a regular file of the actor, or nothing if there is none.
func (s *Sandbox) readSaved(path string) io.Reader {
	var content strings.Builder
	if found, err := s.Open(path, unix.O_PATH); err == nil {
		defer found.Close()
		if f, err := s.reopenSaved(found, os.O_RDONLY); err == nil {
			defer f.Close()
			_, _ = io.CopyN(&content, f, maxUserFile) // A name that was not read is not found.
		}
	}
	return strings.NewReader(content.String())
}

// reopenSaved opens nothing but a regular file of the actor, and never waits for a lease.
func (s *Sandbox) reopenSaved(found *os.File, flags int) (*os.File, error) {
	place, _, _ := s.Locate(int(found.Fd()))
	if info, err := found.Stat(); err != nil || !info.Mode().IsRegular() || place == Elsewhere {
		return nil, fmt.Errorf("%s is no regular file that is saved", found.Name())
	}
	return os.OpenFile(fmt.Sprint("/proc/self/fd/", found.Fd()), flags|unix.O_NONBLOCK, 0)
}
