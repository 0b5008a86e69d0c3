// Network namespaces.
#include "sandbox.h"
#include <ifaddrs.h>
#include <linux/rtnetlink.h>

static struct sockaddr_in port = {AF_INET, 0x901f, {0x0100007f}};
static struct sockaddr_un name = {AF_UNIX, "\0name"};

#define BOUND(family, type, address) ({ \
	int fd = socket(family, type, 0); \
	CHECK(!bind(fd, (void *)&address, sizeof address) && (type == SOCK_DGRAM || !listen(fd, 4))); \
	fd; \
})

#define DIAL(family, type, address) ({ \
	int fd = socket(family, type, 0); \
	connect(fd, (void *)&address, sizeof address) ? -1 : fd; \
})

// ask_netlink sends a request about loopback as bubblewrap does, and returns the answer's error.
static int ask_netlink(int fd, int type) {
	struct { struct nlmsghdr header; struct ifinfomsg link; } request = {
		{sizeof request, type, NLM_F_REQUEST | NLM_F_ACK, 7, 0}, {.ifi_index = 1, .ifi_flags = IFF_UP, .ifi_change = IFF_UP},
	};
	struct { struct nlmsghdr header; struct nlmsgerr error; } answer;
	struct sockaddr_nl kernel = {AF_NETLINK};
	CHECK(sendto(fd, &request, sizeof request, 0, (void *)&kernel, sizeof kernel) == sizeof request);
	if (type == RTM_NEWLINK) checkpoint();
	CHECK(recv(fd, &answer, sizeof answer, 0) > 0 && answer.header.nlmsg_seq == 7);
	return -answer.error.error;
}

static int ready(int fd) { return poll(&(struct pollfd){fd, POLLIN, 0}, 1, 0); }

static void sockets(void) {
	int outer = BOUND(AF_INET, SOCK_STREAM, port), outer_named = BOUND(AF_UNIX, SOCK_STREAM, name), pair[2];
	struct sockaddr_un file = {AF_UNIX, "/tmp/proxy"}, mounted = {AF_UNIX, "/tmp/mounted"}, log = {AF_UNIX, "\0log"};
	int proxy = BOUND(AF_UNIX, SOCK_STREAM, file);
	struct sockaddr_un masked = {AF_UNIX, "/tmp/masked"};
	BOUND(AF_UNIX, SOCK_DGRAM, log);
	BOUND(AF_UNIX, SOCK_STREAM, masked);
	enter(0, CLONE_NEWNET | CLONE_NEWNS);
	put(mounted.sun_path, "");
	bind_at(file.sun_path, mounted.sun_path, 0);
	bind_at("/dev/null", masked.sun_path, 0);
	int netlink = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE);
	restore_twice();
	CHECK(DIAL(AF_UNIX, SOCK_STREAM, masked) < 0);
	FAILS(DIAL(AF_INET, SOCK_STREAM, port), ENETUNREACH);
	CHECK(!ask_netlink(netlink, RTM_NEWLINK) && !socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
	int listeners[] = {BOUND(AF_INET, SOCK_STREAM, port), BOUND(AF_UNIX, SOCK_STREAM, name), proxy};
	int clients[] = {DIAL(AF_INET, SOCK_STREAM, port), DIAL(AF_UNIX, SOCK_STREAM, name), DIAL(AF_UNIX, SOCK_STREAM, mounted), DIAL(AF_INET, SOCK_DGRAM, port)};
	int servers[] = {accept(listeners[0], NULL, NULL), accept(listeners[1], NULL, NULL), accept(proxy, NULL, NULL), BOUND(AF_INET, SOCK_DGRAM, port)};
	for (int i = 0; i < 4; i++) CHECK(write(clients[i], "hello", 5) == 5);
	restore_twice();
	for (int i = 0; i < 4; i++) CHECK(read(servers[i], (char[9]){0}, 9) == 5);
	CHECK(DIAL(AF_INET, SOCK_STREAM, port) >= 0 && DIAL(AF_UNIX, SOCK_STREAM, name) >= 0 && DIAL(AF_UNIX, SOCK_STREAM, mounted) >= 0);
	for (int i = 0; i < 3; i++) CHECK(accept(listeners[i], NULL, NULL) >= 0);
	CHECK(!ready(outer) && !ready(outer_named));
	FAILS(connect(pair[0], (void *)&log, sizeof log), ECONNREFUSED);
}

static void unavailable(void) {
	enter(0, CLONE_NEWNET);
	int netlink = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE), udp = socket(AF_INET, SOCK_DGRAM, 0);
	CHECK(!ioctl(udp, SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP}));
	for (int round = 0; round < 2; round++) {
		struct ifaddrs *all;
		CHECK(!getifaddrs(&all) && all->ifa_next);
		for (; all; all = all->ifa_next) CHECK(!strcmp(all->ifa_name, "lo"));
		CHECK(ask_netlink(netlink, RTM_NEWQDISC) == EPERM && ask_netlink(netlink, RTM_NEWROUTE) == EPERM);
		FAILS(socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER), EPROTONOSUPPORT);
		FAILS(socket(AF_INET, SOCK_RAW, IPPROTO_TCP), EPROTONOSUPPORT);
		FAILS(socket(AF_INET, SOCK_PACKET, 0), EPROTONOSUPPORT);
		FAILS(socket(AF_PACKET, SOCK_RAW, 0), EAFNOSUPPORT);
		FAILS(setsockopt(udp, SOL_IP, 64, "", 1), ENOPROTOOPT);
		FAILS(getsockopt(udp, SOL_IP, 64, (char[84]){"filter"}, &(socklen_t){84}), ENOPROTOOPT);
		FAILS(ioctl(udp, SIOCSIFMTU, &(struct ifreq){.ifr_name = "lo", .ifr_mtu = 1500}), EPERM);
		checkpoint();
	}
}

int main(int argc, char **argv) { return run_named((struct test[]){{"sockets", sockets}, {"unavailable", unavailable}}, argv); }
