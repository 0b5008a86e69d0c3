// UDP sockets that share a port.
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
	hold();
	CHECK(got_from(server, from, "first") && got(session, "early") && empty(server) && empty(session));
}

int main(int argc, char **argv) {
	SCENE(session_socket) SCENE(early_datagram) SCENE(crossed_datagrams)
	return 2;
}
