// Each scenario shows a known issue, and is expected to fail.
#include "kinds.h"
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

static void renumbered(void) {
	CHECK(open("/usr/include/arpa/inet.h", O_RDWR) > 0 && !rename("/usr/include/arpa/inet.h", "/usr/inet.h") && !system("cd /usr && seq 10001 | xargs touch"));
	ino_t was = named("/usr/lib").st_ino;
	checkpoint();
	CHECK(named("/usr/lib").st_ino == was);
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

SCENARIOS(S(renumbered), S(change_time), S(socket_number), S(link_number))
