package program

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
)

func makeDirs(path string, to owner) error {
	for end := 1; end <= len(path); end++ {
		if end < len(path) && path[end] != '/' {
			continue
		}
		if err := syscall.Mkdir(path[:end], 0o777); err != nil {
			if st, unseen := find(syscall.Stat, path[:end]); unseen != nil {
				return err
			} else if !is(st, syscall.S_IFDIR) {
				return syscall.ENOTDIR
			}
		} else if err := to.give(path[:end]); err != nil {
			return err
		}
	}
	return nil
}

// A filling is the new file of a write, which SIGTERM and SIGHUP call off. Nothing calls off the zero value.
type filling struct {
	// mu keeps it from being called off while it is created, and from its rename on.
	mu sync.Mutex
	// path is empty until the file is this process's.
	path string
	// missed also gets the signals, so that the end of the input cannot overtake one.
	missed chan os.Signal
}

func newFilling() *filling {
	f, signals := &filling{missed: make(chan os.Signal, 1)}, make(chan os.Signal, 1)
	signal.Notify(f.missed, syscall.SIGTERM, syscall.SIGHUP)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		<-signals
		f.mu.Lock()
		f.callOffLocked()
	}()
	return f
}

func (f *filling) callOffLocked() {
	_ = syscall.Unlink(f.path) // It may not exist.
	syscall.Exit(ExitCalledOff)
}

func (f *filling) create(beside string, mode uint32) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for n := 0; ; n++ {
		path := temporary(beside, n)
		fd, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_EXCL, mode)
		if err == nil {
			f.path = path
		}
		if !errors.Is(err, syscall.EEXIST) {
			return fd, err
		}
	}
}

// end has deliver put the file in its place unless the filling has failed, and otherwise removes it. It returns only if the write was not called off, and then it no longer can be.
func (f *filling) end(deliver func() error, err error) error {
	f.mu.Lock()
	if signal.Stop(f.missed); len(f.missed) > 0 { // Stop waits for those that are on their way.
		f.callOffLocked()
	}
	if err == nil {
		err = deliver()
	}
	if err != nil {
		_ = syscall.Unlink(f.path) // The first failure says more.
	}
	if errors.Is(err, syscall.EISDIR) {
		return ErrIrregular
	}
	return err
}

func write(path, attributes string) error {
	return newFilling().write(path, attributes, unchanged, func(fd int) error { return pour(0, fd, math.MaxInt64) })
}

// write replaces the file at path with what contents writes.
func (f *filling) write(path, attributes string, to owner, contents func(fd int) error) error {
	inPlace := hasPrefix(attributes, InPlace)
	if inPlace {
		attributes = attributes[len(InPlace):]
	}
	path, err := follow(path)
	if err != nil {
		return err
	}
	dir, name := split(path)
	if name == "" {
		return ErrIrregular
	}
	mode := uint32(0o666)
	old, err := replaced(path)
	if err != nil {
		return err
	} else if old != nil {
		mode = 0o600
	}
	if err := makeDirs(dir, to); err != nil {
		return err
	}
	fd, err := f.create(path, mode)
	if err != nil {
		return err
	}
	if err = contents(fd); err == nil {
		err = complete(fd, path, attributes, old)
	}
	if err == nil {
		err = to.give(f.path)
	}
	return f.end(func() error {
		if inPlace && overwrite(path, f.path, attributes) {
			return cmp.Or(to.give(path), syscall.Unlink(f.path))
		}
		return syscall.Rename(f.path, path)
	}, err)
}

// complete makes fd all else that the file at path is to be, and closes it. First is what was there at the start, if anything.
func complete(fd int, path, attributes string, first *syscall.Stat_t) error {
	if err := setAttributes(fd, attributes); err != nil {
		return err
	}
	old, err := replaced(path)
	if err != nil {
		return err
	} else if old == nil {
		old = first
	}
	if old != nil {
		owned := syscall.Fchown(fd, int(old.Uid), int(old.Gid)) == nil // Only root can keep another's file theirs.
		if err := syscall.Fchmod(fd, keptMode(old, owned)); err != nil {
			return err
		}
	}
	return syscall.Close(fd)
}

// replaced returns the state of the file that a write replaces, or nil if there is none.
func replaced(path string) (*syscall.Stat_t, error) {
	st, err := find(syscall.Stat, path)
	switch {
	case errors.Is(err, ErrMissing):
		return nil, nil
	case err != nil:
		return nil, err
	case !is(st, syscall.S_IFREG):
		return nil, ErrIrregular
	}
	return st, nil
}

// setAttributes takes words of the form NAME= or NAME=0xHEX.
func setAttributes(fd int, words string) error {
	for word := range bytes.FieldsSeq([]byte(words)) {
		name, digits, _ := bytes.Cut(word, []byte("="))
		var value []byte
		for i := len("0x"); i+2 <= len(digits); i += 2 {
			b, err := strconv.ParseUint(string(digits[i:i+2]), 16, 8)
			if err != nil {
				return syscall.EINVAL
			}
			value = append(value, byte(b))
		}
		if err := fsetxattr(fd, string(name), value); err != nil {
			return err
		}
	}
	return nil
}
