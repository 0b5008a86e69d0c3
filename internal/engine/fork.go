package engine

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/reseed"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// forked reports whether a state was saved by another actor than the one that restores it.
func (t *Tree) forked(s *state) bool { return s.BootID != "" && s.BootID != t.config.Sandbox.BootID() }

// announceFork has the programs of a fork that watch their boot id wake up to its change.
func (t *Tree) announceFork(s *state) error {
	if !t.forked(s) {
		return nil
	}
	return t.config.Sandbox.AnnounceBoot()
}

// reseedAll has each copy of OpenSSL take a new seed before it draws again. Any cut may have
// run on before: in the actor that it is forked from, or until a failover or a rollback.
func reseedAll(s *state, procs map[pidns.ActorPID]*tracee.Process, opener *fileref.Opener) error {
	hooks := map[fileref.ID]*reseed.Hook{}
	for _, space := range s.Memory.Spaces {
		p, hooked := procs[space.Pids[0]], map[fileref.ID][]memory.Mapping{}
		for _, m := range space.Mappings {
			if _, known := hooks[m.File]; !known && m.Kind == memory.PrivateFile && m.Prot&unix.PROT_EXEC != 0 {
				hooks[m.File] = reseed.Find(mappedFile(p, m), string(opener.File(m.File).Path))
			}
		}
		for _, m := range space.Mappings {
			if m.Kind == memory.PrivateFile && hooks[m.File] != nil {
				hooked[m.File] = append(hooked[m.File], m)
			}
		}
		for file, mappings := range hooked {
			// A file that has been truncated has no such page.
			if err := hooks[file].Salt(p, mappings); err != nil && !errors.Is(err, unix.EIO) {
				return fmt.Errorf("pid %d: %w", p.NSPid, err)
			}
		}
	}
	return nil
}
