package sandbox

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// No name leads to a host's file whose directory the actor has removed. So that it can be copied again, the upper
// layer gets a stand-in for that directory for a moment, which the overlay takes for one that was renamed.

// retired is where the stand-ins wait for the next start. The overlay keeps hold of them, so a removal would leave their inodes allocated.
const retired = privateDir + "/retired"

// findLost looks for the missing sources in the host's directories that none of the actor's shows.
// An overlay refuses two directories on one, so the whole upper layer must have been searched.
func (s *search) findLost() {
	standIns := map[string]string{}
	for _, top := range s.covered {
		_ = filepath.WalkDir(top, func(name string, e fs.DirEntry, err error) error {
			if s.complete == len(s.byInode) {
				return fs.SkipAll
			} else if err != nil || s.shown[name] {
				return fs.SkipDir
			}
			if r := s.sourceless(name); r != nil {
				dir := path.Dir(name)
				if standIns[dir] == "" {
					standIns[dir] = s.dir + "/.stet-" + rand.Text()
				}
				r.source, r.lostDir = standIns[dir]+"/"+e.Name(), strings.TrimPrefix(dir, s.dir)
				s.count(r)
			}
			return nil
		})
	}
}

// standIn makes the directory of r's source, unless another copy has. retire takes it out of the layer.
func (s *Sandbox) standIn(r *recopy) (retire func() error, err error) {
	l, err := s.openSlot(path.Dir(r.source), s.Root()+retired+"/"+path.Base(path.Dir(r.source)))
	if err != nil {
		return nil, errNoRecopy
	}
	dir := linkTo(l.dir) + "/" + l.name
	file := dir + "/" + path.Base(r.source)
	retire = l.close
	err = os.MkdirAll(s.Root()+retired, 0o700)
	if err == nil && os.Mkdir(dir, 0o700) == nil {
		retire = func() error {
			whiteouts, _ := os.ReadDir(dir)
			for _, w := range whiteouts {
				_ = os.Remove(dir + "/" + w.Name()) // Otherwise the next start does.
			}
			if l.clear() != nil { // The disk is full.
				return errors.Join(os.RemoveAll(dir), l.close())
			}
			return l.close()
		}
		err = unix.Lsetxattr(dir, "trusted.overlay.redirect", []byte(r.lostDir), 0)
	}
	if err != nil || unix.Mknod(file, unix.S_IFCHR, 0) != nil {
		if err := retire(); err != nil {
			return nil, err
		}
		return nil, errNoRecopy
	}
	return retire, nil
}
