package program

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"strconv"
	"syscall"
)

// MaxBundle bounds the input of one write of many files, which is held in memory until it has ended.
const MaxBundle = 8 << 20

// An owner has the ids to which new files and directories are given. -1 leaves one as it is.
type owner struct{ uid, gid int }

var unchanged = owner{-1, -1}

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
	return f.end(func() error {
		for ; len(fields) > 0; fields = fields[2:] {
			path := Unescape(string(fields[0]))
			if err := new(filling).write(path, attributes, to, func(fd int) error { return writeAll(fd, fields[1]) }); err != nil {
				return complain(strconv.Quote(path), err)
			}
		}
		return nil
	}, err)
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

// findOwner returns the ids of the first account with that name or number.
func findOwner(user string) (owner, error) {
	for line := range bytes.SplitSeq(readAccounts("/etc/passwd"), []byte("\n")) {
		if fields := bytes.SplitN(line, []byte(":"), 5); len(fields) >= 4 && (string(fields[0]) == user || string(fields[2]) == user) {
			uid, badUser := strconv.Atoi(string(fields[2]))
			gid, badGroup := strconv.Atoi(string(fields[3]))
			return owner{uid, gid}, cmp.Or(badUser, badGroup)
		}
	}
	return unchanged, errors.New("no such account")
}
