// Works in and watches the host's directory argv[1], which the next host lacks.
#include <sys/inotify.h>

int main(int argc, char **argv) {
	char c, path[256];
	struct inotify_event e;
	int fd = inotify_init();
	CHECK(!chdir(argv[1]) && inotify_add_watch(fd, ".", IN_DELETE_SELF) == 1);
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1 && !getcwd(path, sizeof path) && errno == ENOENT);
	CHECK(read(fd, &e, sizeof e) == sizeof e && e.wd == 1 && e.mask & IN_DELETE_SELF);
}
