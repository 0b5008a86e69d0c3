// Each scenario shows a known issue, and is expected to fail.
#include "kinds.h"
#include <grp.h>
#include <netinet/in.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/un.h>

static struct stat named(const char *name) {
	struct stat st;
	OK(stat(name, &st));
	return st;
}

static int bound(void) {
	int fd = OK(socket(AF_UNIX, SOCK_STREAM, 0));
	OK(bind(fd, (void *)&(struct sockaddr_un){AF_UNIX, "s"}, sizeof(struct sockaddr_un)));
	return fd;
}

static void change_time(void) {
	CHECK(create("f", "") && !unlink("f") && create("f", ""));
	struct stat was = named("f");
	checkpoint();
	struct stat now = named("f");
	CHECK(!memcmp(&now.st_ctim, &was.st_ctim, sizeof now.st_ctim));
}

static void socket_number(void) {
	bound();
	ino_t was = named("s").st_ino;
	checkpoint();
	CHECK(named("s").st_ino == was);
}

static void link_number(void) {
	CHECK(open("/usr/bin/env", O_RDWR) > 0 && !link("/usr/bin/env", "/usr/bin/other"));
	int fd = OK(open("/usr/bin/other", O_RDONLY));
	ino_t was = status(fd).st_ino;
	checkpoint();
	CHECK(status(fd).st_ino == was);
}

// What is left of a text of /proc goes with its first part.
static void half_read(void) {
	char text[64];
	int fd = OK(open("/proc/self/status", O_RDONLY));
	CHECK(!prctl(PR_SET_NAME, "first") && read(fd, text, 7) == 7 && !prctl(PR_SET_NAME, "other"));
	checkpoint();
	CHECK(read(fd, text, sizeof text) > 0 && !strncmp(text, "irst\n", 5));
}

static void reserved_port(void) {
	struct sockaddr_in at = {AF_INET, htons(7001)};
	OK(bind(OK(socket(AF_INET, SOCK_STREAM, 0)), &at, sizeof at));
	checkpoint();
	int other = OK(socket(AF_INET, SOCK_STREAM, 0));
	OK(setsockopt(other, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
	FAILS(bind(other, &at, sizeof at), EADDRINUSE);
}

static void peer_groups(void) {
	int ends[2];
	gid_t groups[8] = {5, 6};
	socklen_t size = sizeof groups;
	CHECK(!setgroups(2, groups) && !socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	checkpoint();
	CHECK(!getsockopt(ends[0], SOL_SOCKET, SO_PEERGROUPS, groups, &size) && size == 2 * sizeof *groups);
}

static void early_close(void) {
	char event[64];
	int file = create("f", "x"), watcher = OK(inotify_init1(IN_NONBLOCK));
	CHECK(mmap(0, 4096, PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED && !close(file));
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	OK(inotify_add_watch(watcher, "f", IN_CLOSE_WRITE));
	checkpoint();
	join_child(k);
	FAILS(read(watcher, event, sizeof event), EAGAIN);
}

SCENARIOS(S(half_read), S(reserved_port), S(peer_groups), S(early_close),
	S(change_time), S(socket_number), S(link_number))
