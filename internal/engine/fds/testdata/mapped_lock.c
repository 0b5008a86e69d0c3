// A mapping keeps the locks of the description that it was made from. The argument picks a story.
#include <sys/file.h>

static char path[64] = "/tmp/f";

static int reopen(void) {
	int fd = open(path, O_RDWR | O_CREAT, 0600);
	CHECK(fd >= 0 && !ftruncate(fd, 4096));
	return fd;
}

static char *map(int fd, int how) {
	char *p = mmap(0, 4096, PROT_READ | PROT_WRITE, how, fd, 0);
	CHECK(p != MAP_FAILED);
	return p;
}

static int held(void) {
	int fd = reopen(), refused = flock(fd, LOCK_EX | LOCK_NB);
	CHECK(!close(fd));
	return refused;
}

static struct flock first_record(void) {
	int fd = reopen();
	struct flock l = {.l_type = F_WRLCK};
	CHECK(!fcntl(fd, F_OFD_GETLK, &l) && !close(fd));
	return l;
}

static void twice(void) { checkpoint(), checkpoint(); }

int main(int argc, char **argv) {
#define STORY(name) (!strcmp(argv[1], name))
	if (STORY("memfd")) sprintf(path, "/proc/self/fd/%d", memfd_create("m", 0));
	if (STORY("overlay")) strcpy(path, "/usr/f");
	int fd = reopen();
	char *p = map(fd, STORY("open") ? MAP_PRIVATE : MAP_SHARED);
	*p = 7;
	if (STORY("closed")) {
		CHECK(!flock(fd, LOCK_EX) && !close(fd));
		twice();
	} else if (STORY("open")) {
		CHECK(!flock(fd, LOCK_EX));
		twice();
		CHECK(!close(fd));
	} else if (STORY("locked_later")) {
		twice();
		CHECK(!flock(fd, LOCK_EX) && !close(fd));
	} else if (STORY("beside_another")) {
		int other = reopen(), third = reopen();
		map(third, MAP_SHARED);
		CHECK(!flock(fd, LOCK_SH) && !close(fd) && !flock(other, LOCK_SH) && !close(third));
		twice();
		CHECK(!close(other));
	} else if (STORY("ofd")) {
		CHECK(!flock(fd, LOCK_SH) && !fcntl(fd, F_OFD_SETLK, &(struct flock){.l_type = F_RDLCK, .l_start = 5, .l_len = 9}) && !close(fd));
		twice();
		struct flock l = first_record();
		CHECK(l.l_type == F_RDLCK && l.l_start == 5 && l.l_len == 9 && l.l_pid == -1);
	} else if (STORY("forked")) {
		CHECK(!flock(fd, LOCK_EX) && !close(fd));
		pid_t child = fork();
		if (!child) pause();
		twice();
		CHECK(!munmap(p, 4096) && held() && !kill(child, SIGKILL) && wait(0) == child && !held());
		return 0;
	} else if (STORY("memfd")) { // The mapping must not come to hold the first descriptor's lock.
		int first = fd - 1;
		CHECK(!close(fd) && !flock(first, LOCK_EX));
		twice();
		sprintf(path, "/proc/self/fd/%d", reopen());
		CHECK(held() && !close(first) && !held());
		return 0;
	} else if (STORY("overlay")) { // There the mapping holds a file of a layer below.
		CHECK(!flock(fd, LOCK_EX) && !close(fd));
		int before = held();
		twice();
		CHECK(held() == before);
		return 0;
	} else if (STORY("lease")) {
		CHECK(!fcntl(fd, F_SETLEASE, F_WRLCK) && !close(fd));
		refused("a lease that only a mapping holds");
		CHECK(!munmap(p, 4096));
		cut();
		return 0;
	} else if (STORY("flicker")) {
		CHECK(!close(fd));
		for (dprintf(1, "running\n"); !poll(&(struct pollfd){0, POLLIN}, 1, 0);) {
			char *brief = map(fd = reopen(), MAP_SHARED);
			CHECK(!flock(fd, LOCK_EX | LOCK_NB) && !close(fd) && !usleep(500) && held() && !munmap(brief, 4096));
		}
		return 0;
	}
	CHECK(*p == 7 && held() && !munmap(p, 4096) && !held() && first_record().l_type == F_UNLCK);
}
