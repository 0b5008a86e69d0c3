// Each scenario shows a known issue, and is expected to fail.
#include "kinds.h"
#include <netinet/in.h>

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

// Two listeners share a port. All connections came before the second.
static void shared_port(void) {
	struct sockaddr_in at = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	int l, on = 1;
	for (int i = 0; i < 2; i++) {
		l = socket(AF_INET, SOCK_STREAM, 0);
		CHECK(!setsockopt(l, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on) && !bind(l, (void *)&at, sizeof at) && !listen(l, 64));
		for (int n = 0; !i && n < 32; n++) OK(connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&at, sizeof at));
	}
	checkpoint();
	CHECK(!(events(l) & POLLIN));
}

SCENARIOS(S(half_read), S(stopped_status), S(shared_port))
