// Holds the entries in /sys and /proc of the file system on the device argv[1], which then goes.
#include "kinds.h"
#include <sys/file.h>
#include <sys/inotify.h>

static char *path(const char *format, const char *device) {
	char *s;
	OK(asprintf(&s, format, device));
	return s;
}

int main(int argc, char **argv) {
	char c, b[4096];
	char *dirs[] = {path("/sys/fs/ext4/%s", argv[1]), path("/proc/fs/ext4/%s", argv[1])};
	char *names[] = {path("/sys/fs/ext4/%s/errors_count", argv[1]), path("/proc/fs/ext4/%s/options", argv[1])};
	int poller = OK(epoll_create1(0)), watcher = OK(inotify_init()), files[2], listings[2];
	for (int i = 0; i < 2; i++) {
		CHECK(read(files[i] = OK(open(names[i], O_RDONLY)), &c, 1) == 1 && !flock(files[i], LOCK_EX));
		OK(epoll_ctl(poller, EPOLL_CTL_ADD, files[i], &(struct epoll_event){EPOLLIN | EPOLLET}));
		OK(syscall(SYS_getdents64, listings[i] = OK(open(dirs[i], O_RDONLY)), b, 64));
		OK(inotify_add_watch(watcher, dirs[i], IN_ATTRIB));
	}
	OK(chdir(dirs[0]));
	dprintf(1, "ready\n");
	// Only a look-up tells the kernel's cache of names that they have gone.
	for (; OK(read(0, &c, 1)) && c == 'l'; dprintf(1, "looked\n"))
		for (int i = 0; i < 2; i++) CHECK(access(names[i], F_OK));
	for (int i = 0; i < 2; i++) CHECK(pread(files[i], &c, 1, 0) == -1 && syscall(SYS_getdents64, listings[i], b, sizeof b) <= 0);
	CHECK(access("errors_count", F_OK) && !chdir("/"));
}
