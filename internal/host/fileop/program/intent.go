package program

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"syscall"

	"github.com/stet-run/stet/internal/host/fileop/names"
)

// A change that takes several steps is staged first, and then leaves a record of its intent before it touches what the actor sees.
// Once its process is killed, or after a restart and before the actor's program runs, an operation of this file completes it or removes what it has staged.
// None of them runs a program of the actor or waits for one, so each ends.

// TagVariable names the environment variable with a text that no other change of the actor has. Its records carry that in their
// names, since a pid is used again. The operation that finishes a change gets the same. It is empty for one of release 7.
const TagVariable = "STET_TAG"

// The kinds of record that lie beside a draft.
const (
	// intoRecord leads to the file that is being overwritten.
	intoRecord = "-into"
	// fromRecord is a symbolic link to what a move removes once its copy is in place.
	fromRecord = "-from"
)

func recordBeside(path, kind string) string {
	dir, _ := split(path)
	return dir + ".stet-intent-" + os.Getenv(TagVariable) + kind
}

// An interrupted is the process of a change that did not end by itself.
type interrupted struct {
	pid int
	// last says that it ran until now, or until the restart. Otherwise it was killed earlier, and its files may have been changed since.
	last bool
	// alone says that no process has a file open.
	alone bool
}

// finishAt ends a rename to path, or a write to where that leads.
func (p interrupted) finishAt(path string) error {
	target, err := follow(path)
	if err != nil {
		return err
	}
	if err := p.finishMove(trimSlashes(path)); err != nil {
		return err
	}
	if drafts := p.drafts(target); p.last && len(drafts) > 0 {
		if err := p.finishOverwrite(target, drafts[len(drafts)-1]+whole); err != nil {
			return err // The draft is the only whole copy.
		}
	}
	_ = syscall.Unlink(recordBeside(target, intoRecord)) // Only a write in place has one.
	return cmp.Or(p.removeDrafts(target), p.removeDrafts(trimSlashes(path)))
}

// drafts returns what the process, or an earlier one with its pid, has staged beside path. Its own is the last.
func (p interrupted) drafts(path string) (drafts []string) {
	for n := 0; ; n++ {
		draft := temporaryOf(p.pid, path, n)
		if _, missing := find(syscall.Lstat, draft); missing != nil {
			return drafts
		}
		drafts = append(drafts, draft)
	}
}

// finishMove removes the rest of a move's source, if its copy has come into place.
func (p interrupted) finishMove(to string) (err error) {
	record := recordBeside(to, fromRecord)
	if from, _ := os.Readlink(record); from != "" && p.last && len(p.drafts(to)) == 0 && isOwn(record) {
		err = removeEntry(atWorkingDir, from, 0)
	}
	_ = syscall.Unlink(record) // Only a move has one.
	return err
}

func (p interrupted) removeDrafts(beside string) (err error) {
	for _, draft := range p.drafts(beside) {
		_ = syscall.Unlink(draft + whole) // Few have that name.
		err = cmp.Or(err, removeEntry(atWorkingDir, draft, 0))
	}
	return err
}

// finishMany ends the write that the record of a [writeMany] names.
func (p interrupted) finishMany() (err error) {
	for _, dir := range bundleRecordDirs {
		record := recordBeside(dir, "")
		if paths := readRecord(record); len(paths) > 0 {
			err = p.finishAt(paths[0])
		}
		_ = syscall.Unlink(record) // At most one of them exists.
	}
	return err
}

// finishCopy renames the rest of a copy that had begun to rename, and removes its stages and its record.
func (p interrupted) finishCopy(record string) (err error) {
	stages := readRecord(record + "/" + names.CopyStages)
	if p.last {
		err = unlessGone(renameStaged(record, stages))
	}
	for _, stage := range stages {
		err = cmp.Or(err, removeEntry(atWorkingDir, stage, 0))
	}
	return cmp.Or(err, removeEntry(atWorkingDir, record, 0))
}

// renameStaged makes the rest of a copy's renames, if it has begun those. The copy's own processes may be making them too.
func renameStaged(record string, stages []string) (err error) {
	if _, notBegun := find(syscall.Lstat, record+"/"+names.CopyBegun); notBegun != nil {
		return syscall.ENOENT // The copy has changed nothing, or everything.
	}
	for _, stage := range stages {
		err = cmp.Or(err, emptyStage(stage))
	}
	return err
}

func emptyStage(stage string) error {
	fd, err := syscall.Open(stage, syscall.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return unlessGone(err)
	}
	defer syscall.Close(fd)
	dir, _ := split(stage)
	return eachEntry(fd, 0, func(name string) error { return unlessGone(syscall.Rename(stage+"/"+name, dir+name)) })
}

func unlessGone(err error) error {
	if errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return err
}

// isOwn reports whether this process's user has made a record. Another's could have it act with rights that the other lacks.
func isOwn(record string) bool {
	st, err := find(syscall.Lstat, record)
	return err == nil && int(st.Uid) == os.Geteuid()
}

// readRecord returns the paths in a record, each of which ends with a NUL. It leaves out one that is cut short.
func readRecord(record string) (paths []string) {
	const most = 256 << 20
	if !isOwn(record) {
		return nil
	}
	for rest := readRegular(record, most); ; {
		path, after, ended := bytes.Cut(rest, []byte{0})
		if !ended {
			return paths
		}
		paths, rest = append(paths, string(path)), after
	}
}
