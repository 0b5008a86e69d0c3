// Opens netlink sockets without end, as getaddrinfo does, and checks that each is in the actor's network.
#include <linux/netlink.h>

static unsigned long network_of(int family) {
	unsigned long cookie;
	int fd = socket(family, SOCK_DGRAM, 0);
	CHECK(fd >= 0 && !getsockopt(fd, SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &(socklen_t){sizeof cookie}) && !close(fd));
	return cookie;
}

int main(void) {
	for (unsigned long own = network_of(AF_UNIX), n = 0;; n++) {
		CHECK(network_of(AF_NETLINK) == own);
		if (n % 64 == 0) dprintf(1, "lap\n");
	}
}
