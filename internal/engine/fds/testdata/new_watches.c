// Watches the host's directory argv[1] and a second name of a file in it. Each "+" adds watches on new directories outside the volume.
#include <sys/inotify.h>

static int fd, count;
static char paths[4096][128];

static void watch(const char *path) {
	CHECK(++count < 4096 && inotify_add_watch(fd, strcpy(paths[count], path), IN_ATTRIB) == count);
}

int main(int argc, char **argv) {
	char c, path[128];
	fd = inotify_init1(IN_NONBLOCK);
	snprintf(path, sizeof path, "%s/link", argv[1]);
	watch(path);
	watch(argv[1]);
	for (dprintf(1, "ready\n"); read(0, &c, 1) == 1 && c == '+'; dprintf(1, "added\n"))
		for (const char **top = (const char *[]){"/etc", "/usr/share", NULL}; *top; top++) {
			snprintf(path, sizeof path, "%s/watched-%d", *top, count);
			CHECK(!mkdir(path, 0755));
			watch(path);
		}
	for (int wd = 1; wd <= count; wd++) {
		struct inotify_event events[16];
		CHECK(!chmod(paths[wd], 0700));
		int last = read(fd, events, sizeof events) / (int)sizeof *events - 1; // Its directory hears first.
		CHECK(last >= 0 && events[last].wd == wd);
	}
}
