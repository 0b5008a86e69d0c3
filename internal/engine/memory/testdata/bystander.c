// bystander NAME sets something up, and goes one step further for each byte of input. The test takes a cut around a step.
#include <sys/mount.h>
#include <sys/shm.h>

enum { PAGE = 4096, MIB = 1 << 20, RW = PROT_READ | PROT_WRITE };

static char *map(void *at, size_t n, int flags, int fd) {
	char *p = mmap(at, n, RW, flags | (at ? MAP_FIXED : 0) | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
	CHECK(p != MAP_FAILED);
	return p;
}

static int memfd(size_t size) {
	int fd = memfd_create("object", 0);
	CHECK(ftruncate(fd, size) == 0);
	return fd;
}

static long blocks(int fd) {
	struct stat st;
	CHECK(fstat(fd, &st) == 0);
	return st.st_blocks;
}

// A new mapping between two shared ones is replaced, together with those, by one mapping.
static void replaces(void) {
	char *p = map(0, 3 * MIB, MAP_SHARED, -1);
	memset(map(0, 5 * MIB, MAP_PRIVATE, -1), 1, 5 * MIB); // Enough to be tracked, and too little for a second round.
	*map(p + MIB, MIB, MAP_PRIVATE, -1) = 1;
	ask("ready");
	*map(p, 3 * MIB, MAP_PRIVATE, -1) = 2;
	ask("stepped");
	CHECK(mremap(p, 3 * MIB, 6 * MIB, MREMAP_MAYMOVE) != MAP_FAILED);
}

static void frees(void) {
	char *p = memset(map(0, 64 * MIB, MAP_SHARED, -1), 1, 64 * MIB);
	ask("ready");
	CHECK(munmap(p, 64 * MIB) == 0);
	memset(map(0, 64 * MIB, MAP_SHARED, -1), 2, 64 * MIB);
	ask("stepped");
}

// It goes on until there is input.
static void punches(void) {
	static char data[MIB] = {1};
	int fd = memfd(32 * MIB);
	dprintf(1, "ready\n");
	while (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0) {
		for (int i = 0; i < 32; i++) CHECK(pwrite(fd, data, MIB, i * MIB) == MIB);
		CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 32 * MIB) == 0);
		usleep(1000);
		CHECK(blocks(fd) == 0);
	}
}

// An older process in another IPC namespace has a segment of the same id and size.
static void segments(void) {
	int made[2];
	CHECK(pipe(made) == 0);
	pid_t child = fork();
	char own = child ? 'i' : 'o', c;
	CHECK(!child || unshare(CLONE_NEWUSER | CLONE_NEWIPC) == 0);
	CHECK(shmget(IPC_PRIVATE, 4 * MIB, 0600) == 0);
	char *p = memset(shmat(0, 0, 0), own, 4 * MIB);
	int status = 0;
	if (child) {
		CHECK(write(made[1], "", 1) == 1 && wait(&status) == child);
	} else {
		CHECK(read(made[0], &c, 1) == 1);
		checkpoint();
	}
	CHECK(status == 0 && p[0] == own && !memcmp(p, p + 1, 4 * MIB - 1));
}

// The file's own pages are given back from under the private ones, half of which a child shares.
static void hollows(int fd) {
	CHECK(ftruncate(fd, 8 * MIB) == 0 && pwrite(fd, "f", 1, 0) == 1);
	char *p = memset(map(0, 8 * MIB, MAP_PRIVATE, fd), 'p', 4 * MIB);
	pid_t child = fork();
	while (!child) pause();
	memset(p + 4 * MIB, 'p', 4 * MIB);
	CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2 * MIB, 6 * MIB) == 0);
	long before = blocks(fd);
	struct stat was, is;
	CHECK(fstat(fd, &was) == 0);
	checkpoint();
	CHECK(fstat(fd, &is) == 0 && !memcmp(&is.st_mtim, &was.st_mtim, sizeof is.st_mtim));
	char c;
	CHECK(blocks(fd) == before && pread(fd, &c, 1, 0) == 1 && c == 'f' && p[0] == 'p' && !memcmp(p, p + 1, 8 * MIB - 1));
	kill(child, SIGKILL);
}

static int in_tmpfs(void) {
	CHECK(unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0);
	const char *settings[][2] = {{"/proc/self/setgroups", "deny"}, {"/proc/self/uid_map", "0 0 1"}, {"/proc/self/gid_map", "0 0 1"}};
	for (int i = 0, fd; i < 3; i++) CHECK(dprintf(fd = open(settings[i][0], O_WRONLY), "%s", settings[i][1]) > 0 && close(fd) == 0);
	CHECK(mount("", "/tmp", "tmpfs", 0, 0) == 0);
	return open("/tmp/file", O_RDWR | O_CREAT, 0600);
}

// It goes on until there is input.
static void unmounts(void) {
	memset(map(0, 4 * MIB, MAP_SHARED, -1), 1, 4 * MIB);
	CHECK(close(in_tmpfs()) == 0);
	dprintf(1, "ready\n");
	while (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0) {
		char name[32];
		for (int i = 0, fd; i < 100; i++) {
			sprintf(name, "/tmp/%d", i);
			CHECK(write(fd = creat(name, 0600), name, 8) == 8 && close(fd) == 0);
		}
		CHECK(umount("/tmp") == 0 && mount("", "/tmp", "tmpfs", 0, 0) == 0);
	}
}

static void forks(void) {
	char *p = memset(map(0, 8 * MIB, MAP_PRIVATE, memfd(8 * MIB)), 'p', 8 * MIB);
	for (int i = 0; i < 7; i++)
		if (fork() == 0) for (p[i * MIB] = 'c';;) pause();
	ask("ready");
	memset(p + MIB, 'q', MIB);
	ask("stepped");
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "replaces")) replaces();
	if (!strcmp(argv[1], "frees")) frees();
	if (!strcmp(argv[1], "punches")) punches();
	if (!strcmp(argv[1], "segments")) segments();
	if (!strcmp(argv[1], "forks")) forks();
	if (!strcmp(argv[1], "unmounts")) unmounts();
	if (!strcmp(argv[1], "memfd")) hollows(memfd(0));
	if (!strcmp(argv[1], "tmpfs")) hollows(in_tmpfs());
}
