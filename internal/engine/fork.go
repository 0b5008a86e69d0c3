package engine

import (
	"fmt"

	"golang.org/x/sys/unix"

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

// reseedFork has each copy of OpenSSL in a fork take a new seed before it draws again.
func (t *Tree) reseedFork(s *state, procs map[int]*tracee.Process, opener *fileref.Opener) error {
	if !t.forked(s) {
		return nil
	}
	hooks := map[fileref.ID]*reseed.Hook{}
	for _, space := range s.Memory.Spaces {
		p, hooked := procs[space.Pids[0]], map[fileref.ID][]memory.Mapping{}
		for _, m := range space.Mappings {
			if _, known := hooks[m.File]; !known && m.Kind == memory.PrivateFile && m.Prot&unix.PROT_EXEC != 0 {
				hooks[m.File] = reseed.Find(p.Path(fmt.Sprintf("map_files/%x-%x", m.Start, m.End)), string(opener.File(m.File).Path))
			}
		}
		for _, m := range space.Mappings {
			if m.Kind == memory.PrivateFile && hooks[m.File] != nil {
				hooked[m.File] = append(hooked[m.File], m)
			}
		}
		for file, mappings := range hooked {
			if err := hooks[file].Salt(p, mappings); err != nil {
				return fmt.Errorf("pid %d: %w", p.NSPid, err)
			}
		}
	}
	return nil
}
