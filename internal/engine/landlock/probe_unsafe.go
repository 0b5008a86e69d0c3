package landlock

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// lastReviewed is the newest version of Landlock's interface whose state has been considered.
const lastReviewed = 11

// Load does the work that is too slow for a pause. It returns why this host's domains cannot be saved, if so.
func Load() error {
	_, err := loadLayout()
	return err
}

// The layout depends on which security modules the kernel has booted with. So a thread
// that then ends restricts itself, and looks for the result. That also tries the reading out.
var loadLayout = sync.OnceValues(func() (l layout, _ error) {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	if errno != 0 {
		return l, errno
	} else if version > lastReviewed {
		return l, fmt.Errorf("this build knows versions of Landlock up to %d, not %d", lastReviewed, version)
	}
	err := helper.OnOwnThread(l.probe)
	return l, err
})

func (l *layout) probe() error {
	const searched, port = 128, 7
	var r kernel.Reader
	task := r.FindTask(pidns.HostPID(unix.Gettid()))
	var empty []uint64
	for l.domain = 0; l.domain < searched; l.domain += 8 {
		if l.domainOf(&r, task) == 0 {
			empty = append(empty, l.domain)
		}
	}
	free, err := unix.Open("/dev/null", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(free)
	want := rawRuleset{Rights{OfOpenFiles | unix.LANDLOCK_ACCESS_FS_REFER, unix.LANDLOCK_ACCESS_NET_BIND_TCP, unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET}, []rawRule{
		{inode: r.Field("file", r.File(free), "f_inode"), allowed: unix.LANDLOCK_ACCESS_FS_TRUNCATE}, {port: port, allowed: unix.LANDLOCK_ACCESS_NET_BIND_TCP},
	}}
	if err := restrictSelf(want.handled, [2]uint64{want.rules[0].allowed, uint64(free)}, [2]uint64{want.rules[1].allowed, port}); err != nil {
		return err
	}
	bound, err := unix.Open("/dev/null", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(bound)
	for l.allowed < searched && (l.deniedTo(&r, r.File(free)) != 0 || l.deniedTo(&r, r.File(bound)) != unix.LANDLOCK_ACCESS_FS_IOCTL_DEV) {
		l.allowed += 8
	}
	for _, l.domain = range empty {
		var r kernel.Reader
		domain := r.Struct(domainStruct(), l.domainOf(&r, task))
		if l.allowed < searched && domain.Number("num_layers") == 1 && reflect.DeepEqual(readLayers(&r, domain, 1), []rawRuleset{want}) {
			return nil
		}
	}
	return errors.New("this kernel's Landlock domains cannot be read")
}

func restrictSelf(handled Rights, file, port [2]uint64) error {
	fd, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(fd))
	for kind, rule := range map[uintptr][2]uint64{unix.LANDLOCK_RULE_PATH_BENEATH: file, portRule: port} {
		if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, fd, kind, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno != 0 {
			return errno
		}
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, fd, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
