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

SCENARIOS(S(half_read))
