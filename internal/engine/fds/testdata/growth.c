// Holds argv[2] of the kind of state argv[1], for timing cuts and restores.
#include "kinds.h"
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/timerfd.h>

int main(int argc, char **argv) {
	struct rlimit limit;
	CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && (limit.rlim_cur = limit.rlim_max, !setrlimit(RLIMIT_NOFILE, &limit)));
	CHECK(!mkdir("/tmp/t", 0755) && !chdir("/tmp/t") && !mkdir("/usr/t", 0755));
	int ep = OK(epoll_create1(0)), in = OK(inotify_init()), one = create("one", ""), p[2];
	char name[32], system[32];
#define IS(kind) (!strcmp(argv[1], kind))
	for (int i = 0; i < atoi(argv[2]); i++) {
		sprintf(name, "%d", i), sprintf(system, "/usr/t/%d", i);
		if (IS("files")) create(name, "");
		else if (IS("system_files")) create(system, "");
		else if (IS("deleted")) create(name, ""), OK(unlink(name));
		else if (IS("directories")) OK(mkdir(name, 0755)), OK(open(name, O_RDONLY));
		else if (IS("flocks")) OK(flock(create(name, ""), LOCK_EX));
		else if (IS("ranges")) OK(fcntl(one, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2 * i, .l_len = 1}));
		else if (IS("pipes")) OK(pipe(p));
		else if (IS("unread_pipes")) OK(pipe(p)), put(p[1], name);
		else if (IS("fifos")) OK(mkfifo(name, 0600)), OK(open(name, O_RDWR));
		else if (IS("epoll_entries")) OK(epoll_ctl(ep, EPOLL_CTL_ADD, OK(eventfd(0, 0)), &(struct epoll_event){EPOLLIN}));
		else if (IS("epolls")) OK(epoll_create1(0));
		else if (IS("timerfds")) OK(timerfd_settime(OK(timerfd_create(CLOCK_MONOTONIC, 0)), 0, &(struct itimerspec){.it_value = {9999}}, 0));
		else if (IS("memfds")) OK(memfd_create(name, 0));
		else if (IS("terminals")) OK(unlockpt(p[0] = OK(posix_openpt(O_RDWR | O_NOCTTY)))), OK(open(ptsname(p[0]), O_RDWR | O_NOCTTY));
		else if (IS("watches")) OK(mkdir(name, 0755)), OK(inotify_add_watch(in, name, IN_CREATE));
		else if (IS("system_watches")) OK(mkdir(system, 0755)), OK(inotify_add_watch(in, system, IN_CREATE));
		else CHECK(!"a known kind");
	}
	await_cuts();
}
