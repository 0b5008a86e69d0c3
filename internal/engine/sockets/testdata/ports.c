// What a socket has of its port and its address.
#include "scene.h"

static int sharing(int option, int port) {
	int fd = socket(AF_INET, SOCK_DGRAM, 0);
	set(fd, SOL_SOCKET, option, 1);
	CHECK(bind(fd, &(struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in)) == 0);
	return fd;
}

// A datagram stays where it is, although a newer socket with a lower number is connected to its sender.
static void session_socket(void) {
	int low = dup(0), server = sharing(SO_REUSEADDR, 7000), client = dial(SOCK_DGRAM, own(server));
	struct sockaddr_in from;
	put(client, "first"), await(server, POLLIN), close(low);
	int session = sharing(SO_REUSEADDR, 7000);
	CHECK(getsockname(client, &from, &(socklen_t){sizeof from}) == 0 && connect(session, &from, sizeof from) == 0);
	put(client, "second"), await(session, POLLIN);
	if (hold()) CHECK(got(session, "second") && got(server, "first") && empty(server) && empty(session));
}

// So does one that a socket got before it connected to another peer, although SO_REUSEPORT would spread it.
static void early_datagram(void) {
	enum { PORTS = 24 };
	int sessions[PORTS], servers[PORTS];
	for (int i = 0; i < PORTS; i++) {
		sessions[i] = sharing(SO_REUSEPORT, 7000 + i);
		put(dial(SOCK_DGRAM, own(sessions[i])), "early"), await(sessions[i], POLLIN);
		CHECK(connect(sessions[i], &(struct sockaddr_in){AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in)) == 0);
		servers[i] = sharing(SO_REUSEPORT, 7000 + i);
	}
	if (hold())
		for (int i = 0; i < PORTS; i++) CHECK(empty(servers[i]) && got(sessions[i], "early"));
}

// Both at once: one socket holds a datagram from before it connected, and the other one from that peer.
static void crossed_datagrams(void) {
	int session = sharing(SO_REUSEPORT, 7000), client = dial(SOCK_DGRAM, own(session));
	address elsewhere = inet("127.0.0.1", 9), from = own(client);
	put(dial(SOCK_DGRAM, own(session)), "early"), await(session, POLLIN);
	CHECK(connect(session, &elsewhere.sa, elsewhere.len) == 0);
	int server = sharing(SO_REUSEPORT, 7000);
	put(client, "first"), await(server, POLLIN);
	CHECK(connect(session, &from.sa, from.len) == 0);
	if (hold()) CHECK(got_from(server, from, "first") && got(session, "early") && empty(server) && empty(session));
}

// The same with an unconnected socket that has the lower number, in both families, and with ports that the kernel has chosen.
static void older_server(void) {
	enum { PORTS = 24 };
	int sessions[PORTS], servers[PORTS];
	address at[PORTS];
	for (int i = 0; i < PORTS; i++) {
		const char *host = i % 2 ? "::1" : "127.0.0.1";
		address elsewhere = inet(host, 9);
		at[i] = inet(host, i % 3 ? 7000 + i : 0);
		servers[i] = socket(at[i].sa.sa_family, SOCK_DGRAM, 0), sessions[i] = socket(at[i].sa.sa_family, SOCK_DGRAM, 0);
		set(servers[i], SOL_SOCKET, SO_REUSEPORT, 1), set(sessions[i], SOL_SOCKET, SO_REUSEPORT, 1);
		do CHECK(!connect(sessions[i], &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)) && !bind(sessions[i], &at[i].sa, at[i].len));
		while (({ int taken = 0; for (int j = 0; j < i; j++) taken |= at[j].v4.sin_port == own(sessions[i]).v4.sin_port; taken; }));
		at[i] = own(sessions[i]);
		put(dial(SOCK_DGRAM, at[i]), "early"), await(sessions[i], POLLIN);
		CHECK(!connect(sessions[i], &elsewhere.sa, elsewhere.len) && !bind(servers[i], &at[i].sa, at[i].len));
	}
	if (hold())
		for (int i = 0; i < PORTS; i++) {
			CHECK(empty(servers[i]) && got(sessions[i], "early") && same(own(sessions[i]), at[i]) && same(own(servers[i]), at[i]));
			put(dial(SOCK_DGRAM, at[i]), "late"), await(servers[i], POLLIN);
		}
}

static int takes_with_reuse(address a) {
	int fd = socket(a.sa.sa_family, SOCK_STREAM, 0);
	set(fd, SOL_SOCKET, SO_REUSEADDR, 1);
	int bound = !bind(fd, &a.sa, a.len);
	close(fd);
	return bound;
}

// Only a socket with SO_REUSEADDR lets another take its port, whether it is only bound or connected.
static void reserved_port(void) {
	address alone = inet("127.0.0.1", 7001), open = inet("127.0.0.1", 7002), client = inet("127.0.0.1", 7003), server = inet("127.0.0.1", 7004);
	int l = listener(SOCK_STREAM, server), lenient = socket(AF_INET, SOCK_STREAM, 0);
	bound(SOCK_STREAM, alone);
	set(lenient, SOL_SOCKET, SO_REUSEADDR, 1);
	CHECK(!bind(lenient, &open.sa, open.len) && !connect(bound(SOCK_STREAM, client), &server.sa, server.len));
	take(l), close(l);
	hold();
	CHECK(!takes_with_reuse(alone) && takes_with_reuse(open) && !takes_with_reuse(client) && !takes_with_reuse(server));
}

static address disconnected(int fd) {
	CHECK(!connect(fd, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
	return own(fd);
}

// A disconnect gives up what the kernel had chosen, and nothing else.
static void automatic_address(void) {
	address to = inet("127.0.0.1", 9), to6 = inet("::1", 9);
	int plain = dial(SOCK_DGRAM, to), plain6 = dial(SOCK_DGRAM, to6), with_port = bound(SOCK_DGRAM, inet("0.0.0.0", 7001));
	int with_address = bound(SOCK_DGRAM, inet("127.0.0.2", 0)), with_both = bound(SOCK_DGRAM, inet("127.0.0.1", 7002));
	CHECK(!connect(with_port, &to.sa, to.len) && !connect(with_address, &to.sa, to.len) && !connect(with_both, &to.sa, to.len));
	int all[] = {plain, plain6, with_port, with_address, with_both};
	address was[5];
	for (int i = 0; i < 5; i++) was[i] = own(all[i]);
	if (!hold()) return;
	for (int i = 0; i < 5; i++) CHECK(same(own(all[i]), was[i]));
	CHECK(same(disconnected(plain), inet("0.0.0.0", 0)) && same(disconnected(plain6), inet("::", 0)));
	CHECK(same(disconnected(with_port), inet("0.0.0.0", 7001)) && same(disconnected(with_address), inet("127.0.0.2", 0)));
	CHECK(same(disconnected(with_both), was[4]));
}

static void refused_address(void) {
	address to = inet("127.0.0.1", 7009), was[4];
	int all[] = {socket(AF_INET, SOCK_STREAM, 0), bound(SOCK_STREAM, inet("127.0.0.2", 7001)),
		bound(SOCK_STREAM, inet("0.0.0.0", 7002)), bound(SOCK_STREAM, inet("127.0.0.3", 0))};
	for (int i = 0; i < 4; i++) {
		CHECK(!fcntl(all[i], F_SETFL, O_NONBLOCK));
		FAILS(connect(all[i], &to.sa, to.len), EINPROGRESS);
		await(all[i], POLLOUT), was[i] = own(all[i]);
	}
	hold();
	for (int i = 0; i < 4; i++) CHECK(same(own(all[i]), was[i]) && await(all[i], POLLOUT) & POLLERR);
	CHECK(!takes_with_reuse(was[1]) && !takes_with_reuse(inet("127.0.0.1", 7002)));
}

// A socket that cannot reach the loopback address shares its port with one that holds a datagram.
static void unroutable_sharer(void) {
	int near = sharing(SO_REUSEADDR, 7000), far = socket(AF_INET, SOCK_DGRAM, 0);
	address at = inet("198.51.100.7", 7000);
	set(far, SOL_IP, IP_FREEBIND, 1);
	CHECK(!bind(far, &at.sa, at.len));
	put(dial(SOCK_DGRAM, own(near)), "near"), await(near, POLLIN);
	if (hold()) CHECK(got(near, "near") && empty(far) && same(own(far), at));
}

static void address_without_port(void) {
	int fd = bound(SOCK_DGRAM, inet("127.0.0.2", 0));
	address was = disconnected(fd);
	hold();
	CHECK(!was.v4.sin_port && same(own(fd), was));
}

static address refuse(int fd, address to) {
	CHECK(!fcntl(fd, F_SETFL, O_NONBLOCK));
	FAILS(connect(fd, &to.sa, to.len), EINPROGRESS);
	CHECK(await(fd, POLLOUT) & POLLERR);
	return own(fd);
}

// A refused socket still shows the port that it has given up, and another has taken that since.
static void refused_port_taken(void) {
	address to = inet("127.0.0.1", 7009);
	int taker = socket(AF_INET, SOCK_STREAM, 0), first = socket(AF_INET, SOCK_STREAM, 0);
	address was = refuse(first, to);
	CHECK(!bind(taker, &was.sa, was.len));
	refuse(taker, to);
	hold();
	CHECK(same(own(first), was) && same(own(taker), was));
}

// The actor is given 10.9.0.1 at the first hold. A socket was refused there, at the port that it has on loopback.
static void refused_by_own_port(void) {
	hold();
	int fd = bound(SOCK_STREAM, inet("127.0.0.1", 7000));
	address was = refuse(fd, inet("10.9.0.1", 7000));
	hold();
	CHECK(same(own(fd), was) && await(fd, POLLOUT) & POLLERR);
}

int main(int argc, char **argv) {
	SCENE(session_socket) SCENE(early_datagram) SCENE(crossed_datagrams) SCENE(older_server)
	SCENE(reserved_port) SCENE(automatic_address) SCENE(refused_address)
	SCENE(unroutable_sharer) SCENE(address_without_port) SCENE(refused_port_taken) SCENE(refused_by_own_port)
	return 2;
}
