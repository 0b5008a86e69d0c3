// What the scenes share. A scene sets sockets up, calls hold(), and checks them.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stddef.h>
#include <sys/un.h>

#define FAILS(x, e) CHECK((x) == -1 && errno == (e))
#define SCENE(f) if (!strcmp(argv[1], #f)) { signal(SIGPIPE, SIG_IGN); f(); say("ok"); return 0; }

static inline void say(const char *line) { puts(line); fflush(stdout); }

// hold waits for the test, and returns 1 if it says that this is the restored copy.
static inline int hold(void) {
	char line[16];
	say("ready");
	CHECK(fgets(line, sizeof line, stdin));
	return line[0] == 'r';
}

static inline void put(int fd, const char *s) { CHECK(write(fd, s, strlen(s)) == (ssize_t)strlen(s)); }

// got reports whether one read returns exactly s.
static inline int got(int fd, const char *s) {
	char b[256];
	return read(fd, b, sizeof b) == (ssize_t)strlen(s) && !memcmp(b, s, strlen(s));
}

static inline int empty(int fd) { char c; return recv(fd, &c, 1, MSG_DONTWAIT) == -1 && errno == EAGAIN; }
static inline int talk(int a, int b) { put(a, "ping"); put(b, "pong"); return got(b, "ping") && got(a, "pong"); }
static inline void set(int fd, int level, int name, int v) { CHECK(!setsockopt(fd, level, name, &v, sizeof v)); }
static inline int get(int fd, int level, int name) { int v = 0; socklen_t n = sizeof v; CHECK(!getsockopt(fd, level, name, &v, &n)); return v; }
static inline int await(int fd, int events) { struct pollfd p = {fd, events}; while (poll(&p, 1, -1) != 1); return p.revents; }

// The nth byte of every long stream.
static inline char byte_at(uint64_t n) { return (n * 0x9e3779b97f4a7c15) >> 56; }

static inline ssize_t put_stream(int fd, uint64_t at, size_t n) {
	char b[65536];
	for (size_t i = 0; i < n; i++) b[i] = byte_at(at + i);
	return send(fd, b, n, MSG_DONTWAIT);
}

static inline ssize_t got_stream(int fd, uint64_t at, size_t max, int flags) {
	char b[65536];
	ssize_t n = recv(fd, b, max, flags);
	for (ssize_t i = 0; i < n; i++) CHECK(b[i] == byte_at(at + i));
	return n;
}

// flood writes until the socket is full, and returns the count.
static inline uint64_t flood(int fd, size_t step) {
	uint64_t at = 0;
	for (ssize_t n; (n = put_stream(fd, at, step)) > 0;) at += n;
	CHECK(errno == EAGAIN);
	return at;
}

// drain reads up to the end of the stream, and returns the count.
static inline uint64_t drain(int fd) {
	uint64_t at = 0;
	ssize_t n;
	while ((n = got_stream(fd, at, 65536, 0)) > 0) at += n;
	CHECK(n == 0);
	return at;
}

typedef struct { union { struct sockaddr sa; struct sockaddr_in v4; struct sockaddr_in6 v6; struct sockaddr_un un; }; socklen_t len; } address;

static inline address inet(const char *host, int port) {
	address a = {.v4 = {AF_INET, htons(port)}, .len = sizeof a.v4};
	if (strchr(host, ':')) a.sa.sa_family = AF_INET6, a.len = sizeof a.v6;
	CHECK(inet_pton(a.sa.sa_family, host, strchr(host, ':') ? (void *)&a.v6.sin6_addr : &a.v4.sin_addr) == 1);
	return a;
}

// A leading @ makes a name abstract.
static inline address local(const char *name) {
	address a = {.un = {AF_UNIX}, .len = 2 + strlen(name) + (name[0] != '@')};
	strcpy(a.un.sun_path, name);
	if (name[0] == '@') a.un.sun_path[0] = 0;
	return a;
}

static inline int same(address a, address b) { return a.len == b.len && !memcmp(&a, &b, a.len); }
static inline address own(int fd) { address a = {.len = sizeof a.un}; CHECK(!getsockname(fd, &a.sa, &a.len)); return a; }
static inline address peer(int fd) { address a = {.len = sizeof a.un}; CHECK(!getpeername(fd, &a.sa, &a.len)); return a; }
static inline int bound(int type, address a) { int fd = socket(a.sa.sa_family, type, 0); CHECK(!bind(fd, &a.sa, a.len)); return fd; }
static inline int listener(int type, address a) { int fd = bound(type, a); CHECK(!listen(fd, 7)); return fd; }
static inline int dial(int type, address a) { int fd = socket(a.sa.sa_family, type, 0); CHECK(!connect(fd, &a.sa, a.len)); return fd; }
static inline int take(int l) { int fd = accept(l, 0, 0); CHECK(fd >= 0); return fd; }
static inline void put_to(int fd, address a, const char *s) { CHECK(sendto(fd, s, strlen(s), 0, &a.sa, a.len) == (ssize_t)strlen(s)); }

static inline int got_from(int fd, address want, const char *s) {
	char b[256];
	address a = {.len = sizeof a.un};
	return recvfrom(fd, b, sizeof b, MSG_DONTWAIT, &a.sa, &a.len) == (ssize_t)strlen(s) && !memcmp(b, s, strlen(s)) && same(a, want);
}
