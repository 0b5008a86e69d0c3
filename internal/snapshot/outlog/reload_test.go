package outlog

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// A storedLog is a log as a cut has it. Its loads fail with err, if that is set.
type storedLog struct {
	page.Space
	pages []byte
	err   error
}

func (s *storedLog) Present() page.Ranges { return page.Ranges{{End: uint64(len(s.pages))}} }

func (s *storedLog) Load(_ context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	if s.err != nil {
		return s.err
	}
	for _, r := range want.Intersect(s.Present()) {
		if err := put(s.pages[r.Start:r.End], r.Start); err != nil {
			return err
		}
	}
	return nil
}

// store has l reload from what it holds now.
func (l *savedLog) store(t *testing.T) *storedLog {
	s := &storedLog{pages: make([]byte, page.Ceil(uint64(l.End())))}
	if _, err := l.window.ReadAt(s.pages[:l.End()], 0); err != nil {
		t.Fatal(err)
	}
	l.ReloadFrom(t.Context(), func() (page.Space, error) { return s, nil })
	return s
}

func (l *savedLog) expectWhole(t *testing.T, output []byte) {
	t.Helper()
	if got, err := l.all(t); err != nil || !bytes.Equal(got, output) || len(l.told) > 0 {
		t.Errorf("a read gives %d of %d bytes and %v, and the log's owner is told %v", len(got), len(output), err, l.told)
	}
}

func TestALostPageThatIsSavedIsLoadedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSaved(t)
		l.store(t)
		l.dropSecondPage(t)
		l.expectWhole(t, l.output)
		openSaved(t, l.path).expectWhole(t, l.output)
	})
}

func TestANewWorkersCutLoadsThePagesOfWhichItHasNoSums(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newSaved(t)
		l := openSaved(t, first.path)
		if err := l.Follow(t.Context(), l.End()-1, false, func(Record) error { return nil }); err != nil {
			t.Fatal(err)
		}
		l.failWriteBack()
		l.store(t)
		l.dropSecondPage(t)
		if err := l.cut(); err != nil {
			t.Error(err)
		}
		l.expectWhole(t, first.output)
	})
}

func TestALostPageWaitsForTheStoreAndHoldsUpNoCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSaved(t)
		stored := l.store(t)
		stored.err = io.ErrUnexpectedEOF
		l.dropSecondPage(t)
		if _, err := l.all(t); !errors.Is(err, stored.err) || len(l.told) > 0 {
			t.Errorf("a read gives %v, and the log's owner is told %v", err, l.told)
		}
		if err := l.cut(); err != nil {
			t.Error(err)
		}
		if _, err := Open(l.path, l.limit); !errors.Is(err, errOutdated) {
			t.Errorf("the next worker's opening gives %v", err)
		}
		l.mu.Lock()
		stored.err = nil
		l.mu.Unlock()
		time.Sleep(2 * watchEvery)
		synctest.Wait()
		openSaved(t, l.path).expectWhole(t, l.output)
	})
}

func TestALostPageThatNoCutHasWholeLosesTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSaved(t)
		clear(l.store(t).pages[page.Size+1000:])
		l.dropSecondPage(t)
		_, err := l.all(t)
		l.expectLost(t, err)
	})
}

func TestALogThatNobodyReadsCollectsItsFailedWrite(t *testing.T) {
	for name, pass := range map[string]func(*savedLog){
		"in time":    func(*savedLog) { time.Sleep(2 * watchEvery) },
		"at its end": (*savedLog).Close,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newSaved(t)
				l.failWriteBack()
				l.store(t)
				pass(l)
				synctest.Wait()
				if err := l.writeBackError(nil); err != nil {
					t.Errorf("it leaves the next worker %v", err)
				}
				openSaved(t, l.path).expectWhole(t, l.output)
			})
		})
	}
}
