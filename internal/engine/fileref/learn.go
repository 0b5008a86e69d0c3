package fileref

import "golang.org/x/sys/unix"

// Learn reads the host's file at path, unless it has before, so that no restore has to.
// It returns the file's size, or 0 if that is over limit or it is no readable, regular file.
func (c *Cache) Learn(path string, limit int64) (size int64) {
	handle, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(handle)
	var st unix.Stat_t
	if unix.Fstat(handle, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size > limit {
		return 0
	}
	if _, err := c.hash(handle, versionOf(path, &st)); err != nil {
		return 0
	}
	return st.Size
}
