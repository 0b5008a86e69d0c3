package sandbox

import "golang.org/x/sys/unix"

// SetLoopback brings that of the calling thread's network namespace up or down.
func SetLoopback(up bool) error {
	var flags uint16
	if up {
		flags = unix.IFF_UP
	}
	_, err := loopbackFlags(unix.SIOCSIFFLAGS, flags)
	return err
}

// LoopbackIsUp reports whether that of the calling thread's network namespace is.
func LoopbackIsUp() (bool, error) {
	flags, err := loopbackFlags(unix.SIOCGIFFLAGS, 0)
	return flags&unix.IFF_UP != 0, err
}

func loopbackFlags(request uint, flags uint16) (uint16, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	req, err := unix.NewIfreq("lo")
	if err != nil {
		return 0, err
	}
	req.SetUint16(flags)
	err = unix.IoctlIfreq(fd, request, req)
	return req.Uint16(), err
}
