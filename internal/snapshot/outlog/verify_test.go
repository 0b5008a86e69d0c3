package outlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A savedLog has some pages of output, which a cut has saved.
type savedLog struct {
	*Log
	output []byte
	// told is what its OnLoss was given.
	told []error
}

func openSaved(t *testing.T, path string) *savedLog {
	log, err := Open(path, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(log.Close)
	l := &savedLog{Log: log}
	l.OnLoss(func(err error) { l.told = append(l.told, err) })
	return l
}

func newSaved(t *testing.T) *savedLog {
	l := openSaved(t, filepath.Join(t.TempDir(), "log"))
	for range 200 {
		line := bytes.Repeat([]byte("x"), 100)
		l.output = append(l.output, line...)
		if err := l.Append(Stdout, line); err != nil {
			t.Fatal(err)
		}
	}
	if err := l.cut(); err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *savedLog) cut() error {
	mark := l.Mark()
	for _, r := range mark.unsaved() {
		if _, err := mark.ReadAt(make([]byte, r.Len()), int64(r.Start)); err != nil {
			return err
		}
	}
	mark.Committed()
	return nil
}

func (l *savedLog) all(t *testing.T) (output []byte, err error) {
	err = l.Follow(t.Context(), 0, false, func(r Record) error {
		output = append(output, r.Data...)
		return nil
	})
	return output, err
}

// failWriteBack has the kernel tell once of a failed write.
func (l *savedLog) failWriteBack() {
	var failure error = unix.ENOSPC
	l.writeBackError = func(*os.File) (err error) {
		err, failure = failure, nil
		return err
	}
}

// dropSecondPage does what the host does to a page whose write has failed, once it needs the memory.
func (l *savedLog) dropSecondPage(t *testing.T) {
	if _, err := l.window.WriteAt(make([]byte, page.Size), page.Size); err != nil {
		t.Fatal(err)
	}
}

func (l *savedLog) expectLost(t *testing.T, err error) {
	t.Helper()
	if err == nil || len(l.told) != 1 || !errors.Is(l.told[0], err) {
		t.Errorf("the read gives %v, and the log's owner is told %v", err, l.told)
	}
	if err := l.cut(); err == nil || len(l.told) != 1 {
		t.Errorf("a further cut gives %v, and the log's owner is told %v", err, l.told)
	}
}

func TestALogThatHasLostAPageIsNeitherReadNorSavedNorOpenedAgain(t *testing.T) {
	l := newSaved(t)
	l.dropSecondPage(t)
	_, err := l.all(t)
	l.expectLost(t, err)
	if _, err := Open(l.path, l.limit); !errors.Is(err, errOutdated) {
		t.Errorf("the next worker's opening gives %v", err)
	}
}

func TestACutFindsAnOlderPageThatAFailedWriteHasCost(t *testing.T) {
	l := newSaved(t)
	l.failWriteBack()
	l.dropSecondPage(t)
	l.expectLost(t, l.cut())
}

func TestALogThatCannotBeReadTellsItsOwner(t *testing.T) {
	l := newSaved(t)
	blind, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer l.window.file.Close()
	l.window.file = blind
	l.expectLost(t, l.cut())
}

func TestALogIsWrittenAgainAfterAFailedWriteWhileTheHostHasItsPages(t *testing.T) {
	l := newSaved(t)
	if err := unix.Futimes(int(l.window.file.Fd()), make([]unix.Timeval, 2)); err != nil {
		t.Fatal(err)
	}
	l.failWriteBack()
	if err := l.cut(); err != nil || len(l.told) > 0 {
		t.Fatal(err, l.told)
	}
	if info, err := os.Stat(l.path); err != nil || info.ModTime().Unix() == 0 {
		t.Errorf("its file has not been written: %v", err)
	}
	if got, err := openSaved(t, l.path).all(t); err != nil || !bytes.Equal(got, l.output) {
		t.Errorf("the next worker reads %d of %d bytes: %v", len(got), len(l.output), err)
	}
}

func TestAFailedWriteCostsANewWorkerALogOnlyUntilItHasReadThat(t *testing.T) {
	path := newSaved(t).path
	read := openSaved(t, path)
	err := read.cut()
	read.failWriteBack()
	if err = errors.Join(err, read.cut()); err != nil {
		t.Error(err)
	}
	unread := openSaved(t, path)
	unread.failWriteBack()
	unread.expectLost(t, unread.cut())
}
