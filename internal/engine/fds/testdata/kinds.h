// Shared by the test programs. Each scenario sets up some state, calls await_cuts(), and checks it.
#include <dirent.h>

#define OK(x) ({ long r_ = (long)(x); if (r_ < 0) CHECK(!#x); r_; })
#define FAILS(x, e) CHECK((x) == -1 && errno == (e))

// await_cuts waits while the test takes its cuts.
static inline void await_cuts(void) {
	char c;
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1);
}

static inline void put(int fd, const char *s) { CHECK(write(fd, s, strlen(s)) == (long)strlen(s)); }

// gives reports whether one read of fd gives exactly s.
static inline int gives(int fd, const char *s) {
	char b[4096];
	return read(fd, b, sizeof b) == (long)strlen(s) && !memcmp(b, s, strlen(s));
}

static inline int create(const char *name, const char *content) {
	int fd = OK(open(name, O_RDWR | O_CREAT | O_EXCL, 0640));
	put(fd, content);
	OK(lseek(fd, 0, SEEK_SET));
	return fd;
}

static inline char *self(int fd) {
	char *s;
	OK(asprintf(&s, "/proc/self/fd/%d", fd));
	return s;
}

// shows reports whether /proc gives fd this name.
static inline int shows(int fd, const char *name) {
	char b[4096] = {0};
	OK(readlink(self(fd), b, sizeof b - 1));
	return !strcmp(b, name);
}

static inline struct stat status(int fd) {
	struct stat st;
	OK(fstat(fd, &st));
	return st;
}

static inline int events(int fd) {
	struct pollfd p = {fd, POLLIN | POLLOUT};
	OK(poll(&p, 1, 0));
	return p.revents;
}

// A child runs up to its call of pause_child, and on from there in join_child.
typedef struct { int pid, link; } child;

static inline child fork_child(void) {
	int p[2];
	char c;
	OK(socketpair(AF_UNIX, SOCK_STREAM, 0, p));
	int pid = OK(fork());
	close(p[pid ? 1 : 0]);
	if (pid) CHECK(read(p[0], &c, 1) == 1);
	return (child){pid, p[pid ? 0 : 1]};
}

static inline void pause_child(child c) {
	put(c.link, "x");
	CHECK(gives(c.link, "x"));
}

static inline void join_child(child c) {
	int how;
	put(c.link, "x");
	CHECK(waitpid(c.pid, &how, 0) == c.pid && how == 0);
}

typedef struct { const char *name; void (*run)(void); } scenario;
#define S(f) {#f, f}

#define SCENARIOS(...) \
	int main(int argc, char **argv) { \
		scenario all[] = {__VA_ARGS__}; \
		OK(mkdir("/tmp/t", 0755)); \
		OK(chdir("/tmp/t")); \
		for (unsigned i = 0; i < sizeof all / sizeof *all; i++) \
			if (!strcmp(argv[1], all[i].name)) return all[i].run(), dprintf(1, "ok\n"), 0; \
		CHECK(!"a known scenario"); \
	}
