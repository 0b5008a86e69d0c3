// Holds a connection that is over, on a socket that is tied to eth0. It goes to port argv[1] of another host.
#include "scene.h"

int main(int argc, char **argv) {
	hold();
	address far = inet("10.9.0.2", atoi(argv[1]));
	int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
	CHECK(!setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, "eth0", 5));
	connect(fd, &far.sa, far.len);
	CHECK(await(fd, 0) & POLLERR);
	hold();
}
