// Each scenario shows a known issue, and is expected to fail.
#include "kinds.h"

// What is left of a text of /proc goes with its first part.
static void half_read(void) {
	char text[64];
	int fd = OK(open("/proc/self/status", O_RDONLY));
	CHECK(!prctl(PR_SET_NAME, "first") && read(fd, text, 7) == 7 && !prctl(PR_SET_NAME, "other"));
	checkpoint();
	CHECK(read(fd, text, sizeof text) > 0 && !strncmp(text, "irst\n", 5));
}

static void stopped_status(void) {
	char text[256] = {0};
	int fd = OK(open("/proc/self/status", O_RDONLY));
	CHECK(read(fd, text, 5) == 5);
	checkpoint();
	CHECK(read(fd, text, sizeof text - 1) > 0 && !strstr(text, "stop"));
}

SCENARIOS(S(half_read), S(stopped_status))
