package program

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"

	"github.com/stet-run/stet/internal/host/fileop/names"
)

// MaxBundle bounds the input of one write of many files, which is held in memory until it has ended.
const MaxBundle = 8 << 20

// An owner has the ids to which new files and directories are given. -1 leaves one as it is.
type owner struct{ uid, gid int }

var unchanged = owner{-1, -1}

func (o owner) give(path string) error {
	if o == unchanged {
		return nil
	}
	return syscall.Lchown(path, o.uid, o.gid)
}

// bundleRecordDirs are where a write of many files has its record: in the first that its user may write to.
var bundleRecordDirs = [...]string{"/", "/tmp/"}

// writeMany writes each file of its input as [write] does, but none before the input has ended.
// The input has each file's absolute path and its contents, each after its length in four bytes, the lowest first.
func writeMany(user, attributes string) error {
	f, to := newFilling(), unchanged
	bundle, err := io.ReadAll(io.LimitReader(os.Stdin, MaxBundle+1))
	if len(bundle) > MaxBundle {
		err = syscall.EFBIG
	} else if err == nil && user != "." {
		to, err = findOwner(user)
		err = complain("user "+strconv.Quote(user), err)
	}
	var fields [][]byte
	for err == nil && (len(bundle) > 0 || len(fields)%2 == 1) {
		var field []byte
		field, bundle, err = cutField(bundle)
		fields = append(fields, field)
	}
	for i := 0; i < len(fields) && err == nil; i += 2 {
		if path := string(fields[i]); !hasPrefix(path, "/") {
			err = complain(strconv.Quote(path), errors.New("the path is not absolute"))
		}
	}
	return f.end(func() error { return writeEach(fields, attributes, to) }, err)
}

// writeEach keeps the path that it is writing in a record, for [interrupted.finishMany].
func writeEach(fields [][]byte, attributes string, to owner) error {
	record, name := createBundleRecord()
	defer syscall.Unlink(name) //nolint:errcheck // It may not exist.
	for ; len(fields) > 0; fields = fields[2:] {
		path := names.Unescape(string(fields[0]))
		if n, _ := syscall.Pwrite(record, []byte(path+"\x00"), 0); n <= len(path) && hasPrefix(attributes, InPlace) {
			attributes = attributes[len(InPlace):] // Without a record only a rename is safe.
		}
		if err := new(filling).write(path, attributes, to, func(fd int) error { return writeAll(fd, fields[1]) }); err != nil {
			return complain(strconv.Quote(path), err)
		}
	}
	return nil
}

// createBundleRecord returns -1 if no directory takes the record.
func createBundleRecord() (fd int, name string) {
	for _, dir := range bundleRecordDirs {
		name := recordBeside(dir, "")
		if fd, err := syscall.Open(name, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_EXCL, 0o600); err == nil {
			return fd, name
		}
	}
	return -1, ""
}

func cutField(p []byte) (field, rest []byte, _ error) {
	if len(p) < 4 {
		return nil, nil, syscall.EINVAL
	}
	size := int(p[0]) | int(p[1])<<8 | int(p[2])<<16 | int(p[3])<<24
	if size > len(p)-4 {
		return nil, nil, syscall.EINVAL
	}
	return p[4 : 4+size], p[4+size:], nil
}

// complain tells the caller what has failed, which an exit code cannot.
func complain(subject string, err error) error {
	if err != nil {
		_ = writeAll(2, []byte(subject+": "+err.Error())) // The exit code still gives the cause.
	}
	return err
}

// findOwner returns the ids of USER or USER:GROUP as a command would have them. A number needs no account.
func findOwner(given string) (owner, error) {
	user, group, _ := bytes.Cut([]byte(given), []byte(":"))
	uid, gid := user, []byte("0")
	if account := findAccount("/etc/passwd", user); account != nil {
		uid, gid = account[2], account[3]
	}
	if account := findAccount("/etc/group", group); account != nil {
		gid = account[2]
	} else if len(group) > 0 {
		gid = group
	}
	u, badUser := strconv.ParseUint(string(uid), 10, 31)
	g, badGroup := strconv.ParseUint(string(gid), 10, 31)
	if cmp.Or(badUser, badGroup) != nil {
		return unchanged, errors.New("no such account")
	}
	return owner{int(u), int(g)}, nil
}

// findAccount returns the fields of the first line with that name or number, or nil.
func findAccount(path string, name []byte) [][]byte {
	if len(name) == 0 {
		return nil
	}
	for line := range bytes.SplitSeq(readAccounts(path), []byte("\n")) {
		if fields := bytes.SplitN(line, []byte(":"), 5); len(fields) >= 4 && (bytes.Equal(fields[0], name) || bytes.Equal(fields[2], name)) {
			return fields
		}
	}
	return nil
}
