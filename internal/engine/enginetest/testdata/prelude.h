// Included before every C test program.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

// CHECK ends the process with code 1 unless its condition holds.
#define CHECK(...) do { if (!(__VA_ARGS__)) { \
	dprintf(2, "FAIL %s:%d: %s (errno: %m)\n", __FILE__, __LINE__, #__VA_ARGS__); \
	_exit(1); \
} } while (0)

// ask has the test do something, and returns once that is done.
static inline void ask(const char *what) {
	char c;
	dprintf(1, "<<%s>>\n", what);
	ssize_t n;
	while ((n = read(0, &c, 1)) < 0 && errno == EINTR) {}
	CHECK(n == 1);
}

// checkpoint returns in a new sandbox, after two cuts and a restore.
static inline void checkpoint(void) { ask("checkpoint"); }

// cut returns after a cut, in the same sandbox.
static inline void cut(void) { ask("cut"); }

// cut_until_tracked cuts until the writes to the mapping that holds p are tracked. A cut need not begin that for a new one.
static inline void cut_until_tracked(void *p) {
	for (int tracked = 0; !tracked;) {
		cut();
		FILE *maps = fopen("/proc/self/smaps", "r");
		char line[512];
		unsigned long from, to;
		for (int inside = 0; fgets(line, sizeof line, maps);) {
			if (sscanf(line, "%lx-%lx", &from, &to) == 2) inside = from <= (unsigned long)p && (unsigned long)p < to;
			if (inside && !strncmp(line, "VmFlags:", 8)) tracked = !!strstr(line, " uw");
		}
		fclose(maps);
	}
}

// await_asleep returns once a process sleeps. It must not end first.
static inline void await_asleep(pid_t pid) {
	char path[32], state = 0;
	for (sprintf(path, "/proc/%d/stat", pid); state != 'S'; usleep(1000)) {
		FILE *f = fopen(path, "r");
		CHECK(f && fscanf(f, "%*d %*s %c", &state) == 1 && !fclose(f) && state != 'Z');
	}
}

// refused returns after a cut has failed with an error that holds the given words.
#define refused(words) ask("refused " words)
