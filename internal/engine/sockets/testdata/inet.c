#include "scene.h"
#include <linux/filter.h>
#include <netinet/udp.h>
#include <sys/resource.h>
#include <linux/rtnetlink.h>

typedef struct { int c, s; } connection;

static connection connect_to(int l, const char *host) {
	int c = dial(SOCK_STREAM, inet(host, ntohs(own(l).v4.sin_port)));
	return (connection){c, take(l)};
}

static connection fresh(void) {
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 0));
	connection n = connect_to(l, "127.0.0.1");
	close(l);
	return n;
}

static int state(int fd) { return get(fd, SOL_TCP, TCP_INFO) & 0xff; }

static void families(void) {
	const char *listen_at[] = {"0.0.0.0", "::1", "::"}, *host[] = {"127.0.0.9", "::1", "127.0.0.1"};
	int l[3];
	connection n[3];
	address names[3][2];
	for (int i = 0; i < 3; i++) {
		l[i] = listener(SOCK_STREAM, inet(listen_at[i], 7000 + i));
		n[i] = connect_to(l[i], host[i]);
		names[i][0] = own(n[i].c), names[i][1] = own(n[i].s);
		put(n[i].c, "request"), put(n[i].s, "reply");
	}
	hold();
	for (int i = 0; i < 3; i++) {
		CHECK(got(n[i].s, "request") && got(n[i].c, "reply") && talk(n[i].c, n[i].s));
		CHECK(same(own(n[i].c), names[i][0]) && same(own(n[i].s), names[i][1]));
		CHECK(same(own(l[i]), inet(listen_at[i], 7000 + i)) && !get(n[i].c, SOL_SOCKET, SO_REUSEADDR));
		connection again = connect_to(l[i], host[i]);
		CHECK(talk(again.c, again.s));
	}
}

static void full_buffers(void) {
	connection n = fresh(), small = fresh();
	set(n.c, SOL_SOCKET, SO_REUSEADDR, 1);
	set(small.c, SOL_SOCKET, SO_SNDBUF, 30000);
	uint64_t there = flood(n.c, 65536), back = flood(n.s, 17), little = flood(small.c, 1000);
	CHECK(!shutdown(n.c, SHUT_WR));
	hold();
	CHECK(get(n.c, SOL_SOCKET, SO_REUSEADDR) && !get(n.c, SOL_TCP, TCP_REPAIR) && get(small.c, SOL_SOCKET, SO_SNDBUF) == 60000);
	CHECK(!shutdown(n.s, SHUT_WR) && !close(small.c));
	CHECK(drain(n.s) == there && drain(n.c) == back && drain(small.s) == little);
}

// Bytes that had all arrived can all be read at once again.
static void large_backlog(void) {
	connection n = fresh();
	int queued = 0, now;
	set(n.s, SOL_SOCKET, SO_RCVLOWAT, 1 << 20);
	while (queued < 1 << 20) await(n.c, POLLOUT), queued += put_stream(n.c, queued, 32768);
	while (!ioctl(n.s, FIONREAD, &now) && now < queued) usleep(1000);
	hold();
	CHECK(!ioctl(n.s, FIONREAD, &now) && now == queued && !close(n.c) && drain(n.s) == (uint64_t)queued);
}

static void corked(void) {
	connection n = fresh();
	set(n.c, SOL_TCP, TCP_CORK, 1);
	put(n.c, "held");
	hold();
	CHECK(get(n.c, SOL_TCP, TCP_CORK));
	set(n.c, SOL_TCP, TCP_CORK, 0);
	CHECK(got(n.s, "held"));
}

static void closing(void) {
	connection half = fresh(), gone = fresh(), over = fresh(), reset = fresh(), deaf = fresh();
	put(half.c, "bye"), put(gone.c, "bye"), put(over.c, "bye"), put(reset.s, "unread");
	await(reset.c, POLLIN);
	CHECK(!shutdown(half.c, SHUT_WR) && !close(gone.c) && !close(reset.c) && !shutdown(deaf.c, SHUT_RD));
	CHECK(!shutdown(over.c, SHUT_WR) && !shutdown(over.s, SHUT_WR));
	await(reset.s, 0), await(over.c, 0), await(over.s, 0), await(gone.s, POLLRDHUP), await(half.s, POLLRDHUP);
	hold();
	CHECK(state(half.s) == TCP_CLOSE_WAIT && got(half.s, "bye") && got(half.s, ""));
	put(half.s, "still");
	CHECK(got(half.c, "still"));
	FAILS(write(half.c, "x", 1), EPIPE);
	CHECK(state(gone.s) == TCP_CLOSE_WAIT && got(gone.s, "bye") && got(gone.s, ""));
	CHECK(got(over.s, "bye") && got(over.s, "") && got(over.c, "") && !get(over.c, SOL_SOCKET, SO_ERROR));
	FAILS(write(over.s, "x", 1), EPIPE);
	CHECK(get(reset.s, SOL_SOCKET, SO_ERROR) == ECONNRESET && got(deaf.c, ""));
}

static void unconnected(void) {
	int idle = socket(AF_INET6, SOCK_STREAM, 0), b = bound(SOCK_STREAM, inet("127.0.0.1", 7001));
	int refused = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
	address nobody = inet("127.0.0.1", 7002), to = inet("::ffff:127.0.0.1", 7001);
	FAILS(connect(refused, &nobody.sa, nobody.len), EINPROGRESS);
	await(refused, 0);
	hold();
	CHECK(get(refused, SOL_SOCKET, SO_ERROR) == ECONNREFUSED);
	CHECK(!listen(b, 1) && !connect(idle, &to.sa, to.len) && talk(idle, take(b)));
}

static void accept_queue(void) {
	address at = inet("127.0.0.1", 7000);
	int l = bound(SOCK_STREAM, at), c[3];
	CHECK(!listen(l, 3));
	set(l, SOL_TCP, TCP_NODELAY, 1);
	for (int i = 0; i < 3; i++) c[i] = dial(SOCK_STREAM, at), usleep(30000);
	close(dial(SOCK_STREAM, at));
	int late = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0); // finds the queue full
	FAILS(connect(late, &at.sa, at.len), EINPROGRESS);
	hold();
	for (int i = 0; i < 3; i++) {
		int s = take(l);
		CHECK(same(peer(s), own(c[i])) && get(s, SOL_TCP, TCP_NODELAY) && talk(c[i], s));
	}
	int a = take(l), b = take(l), first = same(peer(a), own(late));
	CHECK(await(late, POLLOUT) == POLLOUT && !fcntl(late, F_SETFL, 0) && talk(late, first ? a : b) && got(first ? b : a, ""));
}

static void shared_port(void) {
	struct pollfd l[3];
	for (int i = 0; i < 3; i++) {
		address a = inet(i < 2 ? "0.0.0.0" : "::", 7000);
		l[i] = (struct pollfd){socket(a.sa.sa_family, SOCK_STREAM, 0), POLLIN};
		i < 2 ? set(l[i].fd, SOL_SOCKET, SO_REUSEPORT, 1) : set(l[i].fd, SOL_IPV6, IPV6_V6ONLY, 1);
		CHECK(!bind(l[i].fd, &a.sa, a.len) && !listen(l[i].fd, 100));
	}
	hold();
	for (int i = 0; i < 64; i++) dial(SOCK_STREAM, inet("127.0.0.1", 7000));
	CHECK(poll(l, 3, 0) == 2 && !l[2].revents && !get(l[2].fd, SOL_SOCKET, SO_REUSEPORT));
	connect_to(l[2].fd, "::1");
}

static void options(void) {
	int want[][3] = {
		{SOL_SOCKET, SO_KEEPALIVE, 1}, {SOL_SOCKET, SO_PRIORITY, 3}, {SOL_SOCKET, SO_RCVLOWAT, 2}, {SOL_IP, IP_TTL, 9},
		{SOL_TCP, TCP_NODELAY, 1}, {SOL_TCP, TCP_KEEPIDLE, 33}, {SOL_TCP, TCP_USER_TIMEOUT, 4000}};
	connection n = fresh();
	for (int i = 0; i < 7; i++) set(n.s, want[i][0], want[i][1], want[i][2]);
	struct timeval t = {5, 0};
	struct sock_filter deny = BPF_STMT(BPF_RET, 0);
	int u = bound(SOCK_DGRAM, inet("127.0.0.1", 7000));
	put_to(u, own(u), "before");
	await(u, POLLIN);
	CHECK(!setsockopt(u, SOL_SOCKET, SO_RCVTIMEO, &t, sizeof t));
	CHECK(!setsockopt(u, SOL_SOCKET, SO_ATTACH_FILTER, &(struct sock_fprog){1, &deny}, sizeof(struct sock_fprog)));
	hold();
	for (int i = 0; i < 7; i++) CHECK(get(n.s, want[i][0], want[i][1]) == want[i][2]);
	CHECK(!get(n.c, SOL_TCP, TCP_NODELAY) && get(u, SOL_SOCKET, SO_RCVTIMEO) == 5);
	put_to(u, own(u), "after");
	CHECK(got(u, "before") && empty(u));
}

static void datagrams(void) {
	int r = bound(SOCK_DGRAM, inet("::", 7000)), gone = bound(SOCK_DGRAM, inet("127.0.0.5", 7001));
	int c = dial(SOCK_DGRAM, inet("::1", 7000)), refused = dial(SOCK_DGRAM, inet("127.0.0.1", 7002));
	int mute = dial(SOCK_DGRAM, inet("::1", 7000));
	put_to(gone, inet("127.0.0.1", 7000), "one");
	CHECK(put_stream(c, 0, 60000) == 60000 && !shutdown(mute, SHUT_WR));
	put(c, "three"), put_to(r, own(c), "back"), put(refused, "anybody?");
	close(gone), await(refused, 0), await(c, POLLIN);
	hold();
	CHECK(got_from(r, inet("::ffff:127.0.0.5", 7001), "one") && got_stream(r, 0, 65536, 0) == 60000);
	CHECK(got_from(r, own(c), "three") && empty(r) && got(c, "back"));
	CHECK(get(refused, SOL_SOCKET, SO_ERROR) == ECONNREFUSED);
	FAILS(write(mute, "x", 1), EPIPE);
}

static void multicast(void) {
	int u = bound(SOCK_DGRAM, inet("::", 7000));
	struct ip_mreqn v4 = {inet("239.1.2.3", 0).v4.sin_addr, .imr_ifindex = 1};
	struct ipv6_mreq v6 = {inet("ff05::7", 0).v6.sin6_addr, 1};
	// What could not be saved is not to be had.
	FAILS(setsockopt(u, SOL_IP, IP_ADD_SOURCE_MEMBERSHIP, &(struct ip_mreq_source){v4.imr_multiaddr}, sizeof(struct ip_mreq_source)), ENOPROTOOPT);
	FAILS(setsockopt(fresh().c, SOL_TCP, TCP_ULP, "tls", 3), ENOENT);
	CHECK(!setsockopt(u, SOL_IP, IP_ADD_MEMBERSHIP, &v4, sizeof v4) && !setsockopt(u, SOL_IPV6, IPV6_JOIN_GROUP, &v6, sizeof v6));
	hold();
	CHECK(!setsockopt(u, SOL_IP, IP_DROP_MEMBERSHIP, &v4, sizeof v4) && !setsockopt(u, SOL_IPV6, IPV6_LEAVE_GROUP, &v6, sizeof v6));
}

static void netlink(void) {
	address a = {.len = sizeof(struct sockaddr_nl)};
	*(struct sockaddr_nl *)&a = (struct sockaddr_nl){AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV6_IFADDR};
	int fd = bound(SOCK_RAW, a);
	a = own(fd);
	hold();
	struct { struct nlmsghdr h; struct ifinfomsg i; char room[8192]; } m = {{NLMSG_LENGTH(sizeof m.i), RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = 1}};
	CHECK(same(own(fd), a) && write(fd, &m, m.h.nlmsg_len) > 0 && read(fd, &m, sizeof m) > 0 && m.h.nlmsg_type == RTM_NEWLINK);
}

static int subscribed(int groups) {
	address a = {.len = sizeof(struct sockaddr_nl)};
	*(struct sockaddr_nl *)&a = (struct sockaddr_nl){AF_NETLINK, .nl_groups = groups};
	return bound(SOCK_RAW, a);
}

static int ask_kernel(int fd, int type, int flags, int family, int index) {
	struct { struct nlmsghdr h; struct ifinfomsg i; } m = {{sizeof m, type, NLM_F_REQUEST | flags, 77}, {family, .ifi_index = index}};
	CHECK(write(fd, &m, sizeof m) == sizeof m);
	return fd;
}

// answers reads some datagrams from the kernel, and lists what their messages are about.
static char *answers(int fd, int datagrams) {
	char b[4096], *list = calloc(1, 8192), *end = list;
	struct sockaddr_nl from;
	for (int n; datagrams-- && (n = recvfrom(fd, b, sizeof b, MSG_DONTWAIT, (void *)&from, &(socklen_t){sizeof from})) > 0;)
		for (struct nlmsghdr *h = (void *)b; NLMSG_OK(h, n); h = NLMSG_NEXT(h, n))
			end += sprintf(end, "%d %d %d %x,", from.nl_pid, h->nlmsg_type, h->nlmsg_seq, *(int *)NLMSG_DATA(h));
	return list;
}

// Each kind of answer is left unread from each of its datagrams on.
static void netlink_answers(void) {
	enum { kinds = 7, stages = 3 };
	int asked[kinds][4] = {
		{RTM_GETLINK, NLM_F_DUMP}, {RTM_GETADDR, NLM_F_DUMP}, {RTM_GETADDR, NLM_F_DUMP, AF_INET}, {RTM_GETADDR, NLM_F_DUMP, AF_INET6},
		{RTM_GETROUTE, NLM_F_DUMP}, {RTM_GETLINK, NLM_F_ACK, 0, 1}, {NLMSG_NOOP, NLM_F_ACK},
	}, fd[kinds][stages];
	char *want[kinds][stages];
	for (int k = 0; k < kinds; k++)
		for (int s = 0; s < stages; s++)
			for (int copy = 0; copy < 2; copy++) {
				answers(fd[k][s] = ask_kernel(subscribed(0), asked[k][0], asked[k][1], asked[k][2], asked[k][3]), s);
				if (!copy) want[k][s] = answers(fd[k][s], -1);
			}
	hold();
	for (int k = 0; k < kinds; k++)
		for (int s = 0; s < stages; s++) {
			char *have = answers(fd[k][s], -1);
			printf("kind %d after %d datagrams: got %s want %s\n", k, s, have, want[k][s]), fflush(stdout);
			CHECK((s || *have) && !strcmp(have, want[k][s]));
		}
}

// An error that is pending stays. An answer that cannot be had again becomes one.
static void netlink_overrun(void) {
	int full = subscribed(RTMGRP_LINK), refused = ask_kernel(subscribed(0), RTM_GETLINK, 0, 0, 999);
	char b[4096];
	set(full, SOL_SOCKET, SO_RCVBUF, 0);
	for (int i = 0; i < 20; i++) ask_kernel(full, NLMSG_NOOP, NLM_F_ACK, 0, 0);
	int restored = hold();
	FAILS(read(full, b, sizeof b), ENOBUFS);
	CHECK(restored ? read(refused, b, sizeof b) == -1 && errno == ENOBUFS : read(refused, b, sizeof b) > 0);
	answers(full, -1);
	CHECK(!strcmp(answers(ask_kernel(full, NLMSG_NOOP, NLM_F_ACK, 0, 0), -1), "0 2 77 0,"));
}

static connection with_urgent(const char *before) {
	connection n = fresh();
	put(n.c, before);
	CHECK(send(n.c, "!", 1, MSG_OOB) == 1);
	put(n.c, "after");
	await(n.s, POLLPRI);
	return n;
}

static int got_urgent(int fd) { char c; return recv(fd, &c, 1, MSG_OOB) == 1 && c == '!'; }

static void urgent(void) {
	connection pending = with_urgent("before"), first = with_urgent(""), taken = with_urgent("before"), in_line = with_urgent("before");
	connection widowed = with_urgent("before");
	int local[2], narrow = listener(SOCK_STREAM, inet("127.0.0.1", 0));
	set(narrow, SOL_SOCKET, SO_RCVBUF, 4096);
	connection unsent = connect_to(narrow, "127.0.0.1");
	CHECK(got_urgent(taken.s) && !close(widowed.c));
	set(in_line.s, SOL_SOCKET, SO_OOBINLINE, 1);
	int total = 30000, at = 0;
	set(unsent.c, SOL_SOCKET, SO_SNDBUF, 100000);
	CHECK(put_stream(unsent.c, 0, total) == total && send(unsent.c, "!", 1, MSG_OOB) == 1);
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, local));
	put(local[0], "xbefore");
	int has_local = send(local[0], "!", 1, MSG_OOB) == 1; // a kernel may lack it
	put(local[0], "after");
	CHECK(read(local[1], &(char){0}, 1) == 1);
	hold();
	CHECK(got_urgent(pending.s) && got(pending.s, "before") && sockatmark(pending.s) == 1 && got(pending.s, "after"));
	CHECK(sockatmark(first.s) == 1 && got_urgent(first.s) && got(first.s, "after"));
	CHECK(!got_urgent(taken.s) && got(taken.s, "before") && sockatmark(taken.s) == 1 && got(taken.s, "after"));
	CHECK(got(in_line.s, "before") && sockatmark(in_line.s) == 1 && got(in_line.s, "!after"));
	CHECK(got_urgent(widowed.s) && got(widowed.s, "before") && got(widowed.s, "after") && got(widowed.s, ""));
	while (at < total) at += got_stream(unsent.s, at, total - at, 0);
	await(unsent.s, POLLPRI);
	CHECK(got_urgent(unsent.s));
	CHECK(!has_local || (got_urgent(local[1]) && got(local[1], "before") && got(local[1], "after")));
}

// The test connects three times, closes the second, and leaves the third in the queue.
static void outside(void) {
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 7000));
	say("listening");
	int open = take(l), closed = take(l), status;
	await(closed, POLLRDHUP), await(l, POLLIN);
	if (!fork()) { // blocked at the cut
		char c;
		_exit(read(open, &c, 1) == 1 ? 0 : errno);
	}
	int restored = hold();
	CHECK(wait(&status) > 0 && WEXITSTATUS(status) == (restored ? ECONNRESET : 0));
	CHECK(get(closed, SOL_SOCKET, SO_ERROR) == (restored ? ECONNRESET : 0));
	CHECK(poll(&(struct pollfd){l, POLLIN}, 1, 0) == !restored);
}

static void carried(void) {
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 7000));
	char c;
	say("listening");
	int s = take(l);
	await(s, POLLIN), put(s, "said ");
	if (hold()) {
		FAILS(read(s, &c, 1), ECONNRESET);
		return;
	}
	CHECK(got(s, "unread"));
	put(s, "unread");
}

// Each eight bytes of the stream are their offset. Once it is backed up, a signal adds eight.
static void *drip(void *fd) {
	for (uint64_t at = 0;; at += sizeof at) {
		CHECK(send(*(int *)fd, &at, sizeof at, MSG_MORE) == sizeof at);
		if (at == 200000) say("backed up");
		if (at >= 200000) sleep(3600);
	}
	return 0;
}

static void end_sleep(int number) { (void)number; }

static void dripping(void) {
	signal(SIGUSR1, end_sleep);
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 7000));
	CHECK(!setsockopt(l, SOL_SOCKET, SO_SNDBUF, &(int){200000}, sizeof(int)));
	say("listening");
	int s = take(l);
	CHECK(!pthread_create(&(pthread_t){0}, 0, drip, &s));
	for (;;) pause();
}

static void server(void) {
	int l = bound(SOCK_STREAM, inet("127.0.0.1", 7000));
	CHECK(!listen(l, 128));
	say("listening");
	for (;;) {
		char b[64];
		int s = take(l);
		ssize_t n = read(s, b, sizeof b);
		usleep(200); // others queue up meanwhile
		if (n > 0) send(s, b, n, 0);
		close(s);
	}
}

// Clients in the actor keep a slow server's queue full of requests.
static void own_clients(void) {
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 7000));
	for (int i = 0; i < 5; i++) {
		if (fork()) continue;
		if (i) close(l);
		for (int fd;; close(fd)) {
			if (i) fd = dial(SOCK_STREAM, inet("127.0.0.1", 7000)), put(fd, "ping");
			else fd = take(l), usleep(1000), put(fd, "pong");
			CHECK(got(fd, i ? "pong" : "ping"));
		}
	}
	close(l);
	hold();
	usleep(50000);
	CHECK(waitpid(-1, 0, WNOHANG) == 0);
}

// A server that is slow to accept, with clients of every kind.
static void unaccepted_bytes(void) {
	address at = inet("127.0.0.1", 7000);
	int l = listener(SOCK_STREAM, inet("::", 7000)), c[7], s[7], ep = epoll_create1(0);
	address from[7];
	for (int i = 0; i < 7; i++) {
		c[i] = i == 1 ? bound(SOCK_STREAM, inet("127.0.0.2", 7001)) : socket(AF_INET, SOCK_STREAM, 0);
		CHECK(!connect(c[i], &at.sa, at.len));
		from[i] = own(c[i]);
	}
	put(c[0], "early");
	CHECK(!fcntl(c[0], F_SETFL, O_NONBLOCK) && !epoll_ctl(ep, EPOLL_CTL_ADD, c[0], &(struct epoll_event){EPOLLIN | EPOLLET}));
	put(c[1], "half");
	CHECK(!shutdown(c[1], SHUT_WR));
	put(c[2], "gone"), close(c[2]);
	set(c[3], SOL_TCP, TCP_CORK, 1), put(c[3], "corked");
	set(c[4], SOL_SOCKET, SO_SNDBUF, 200000);
	uint64_t large = flood(c[4], 65536), orphaned = flood(c[5], 65536);
	close(c[5]);
	hold();
	CHECK(!epoll_wait(ep, &(struct epoll_event){}, 1, 0) && fcntl(c[0], F_GETFL) & O_NONBLOCK && !(fcntl(c[1], F_GETFL) & O_NONBLOCK));
	CHECK(get(c[4], SOL_SOCKET, SO_SNDBUF) == 400000 && get(c[3], SOL_TCP, TCP_CORK) && !get(c[0], SOL_SOCKET, SO_REUSEADDR));
	for (int i = 0; i < 7; i++) {
		CHECK(peer(s[i] = take(l)).v6.sin6_port == from[i].v4.sin_port);
		CHECK(i == 2 || i == 5 || (same(own(c[i]), from[i]) && !get(c[i], SOL_SOCKET, SO_ERROR)));
	}
	set(c[3], SOL_TCP, TCP_CORK, 0), put(s[0], "reply"), put(s[1], "reply");
	CHECK(got(s[0], "early") && empty(s[0]) && epoll_wait(ep, &(struct epoll_event){}, 1, -1) == 1 && got(c[0], "reply"));
	CHECK(got(s[1], "half") && got(s[1], "") && got(c[1], "reply") && got(s[2], "gone") && got(s[2], "") && got(s[3], "corked"));
	CHECK(!shutdown(c[4], SHUT_WR) && drain(s[4]) == large && drain(s[5]) == orphaned && talk(c[6], s[6]));
	CHECK(poll(&(struct pollfd){l, POLLIN}, 1, 0) == 0);
}

// More waiting clients than could be put back one by one, at a port that may be shared.
static void unaccepted_shared(void) {
	enum { many = 300 };
	address at = inet("127.0.0.1", 7000);
	int l = socket(AF_INET, SOCK_STREAM, 0), c[many];
	set(l, SOL_SOCKET, SO_REUSEPORT, 1);
	CHECK(!bind(l, &at.sa, at.len) && !listen(l, many));
	for (int i = 0; i < many; i++) {
		CHECK(put_stream(c[i] = dial(SOCK_STREAM, at), 0, 1 + 20 * i) == 1 + 20 * i);
		if (i % 3 == 0) close(c[i]);
	}
	hold();
	for (int i = 0; i < many; i++) {
		CHECK(i % 3 == 0 || !shutdown(c[i], SHUT_WR));
		CHECK(drain(take(l)) == 1 + 20 * (uint64_t)i);
	}
}

// Each connection stays with its listener, although others that would now get it have come since.
static void shared_queues(void) {
	enum { listeners = 6, each = 12 };
	const char *addresses[listeners] = {"::", "0.0.0.0", "0.0.0.0", "127.0.0.1", "127.0.0.1", "127.0.0.1"};
	int l[listeners];
	unsigned queued[listeners];
	for (int i = 0; i < listeners; i++) {
		address at = inet(addresses[i], 7000);
		set(l[i] = socket(at.sa.sa_family, SOCK_STREAM | SOCK_NONBLOCK, 0), SOL_SOCKET, SO_REUSEPORT, 1);
		CHECK(!bind(l[i], &at.sa, at.len) && !listen(l[i], 500));
		for (int n = 0; n < each; n++) {
			int c = dial(SOCK_STREAM, inet("127.0.0.1", 7000));
			if (n % 2) put(c, "x");
			if (n % 3 == 0) close(c);
		}
	}
	for (int i = 0; i < listeners; i++) {
		struct tcp_info info;
		CHECK(!getsockopt(l[i], SOL_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}));
		queued[i] = info.tcpi_unacked;
	}
	hold();
	for (int i = 0; i < listeners; i++) {
		for (int s; (s = accept(l[i], 0, 0)) >= 0; queued[i]--) CHECK(get(s, SOL_SOCKET, SO_REUSEPORT));
		CHECK(!queued[i] && !get(l[i], SOL_SOCKET, SO_BINDTOIFINDEX));
	}
	for (int n = 0; n < 100; n++) dial(SOCK_STREAM, inet("127.0.0.1", 7000));
	for (int i = 3; i < listeners; i++) CHECK(await(l[i], POLLIN) == POLLIN);
}

static void empty_udp(void) {
	int r = bound(SOCK_DGRAM, inet("::", 7000)), four = bound(SOCK_DGRAM, inet("127.0.0.5", 7001)), six = dial(SOCK_DGRAM, inet("::1", 7000));
	put(six, "one"), put_to(four, inet("127.0.0.1", 7000), ""), put(six, "");
	CHECK(put_stream(six, 0, 60000) == 60000);
	hold();
	CHECK(got_from(r, own(six), "one") && got_from(r, inet("::ffff:127.0.0.5", 7001), "") && got_from(r, own(six), ""));
	CHECK(got_stream(r, 0, 65536, 0) == 60000 && empty(r));
}

static void unaccepted_urgent(void) {
	int l = listener(SOCK_STREAM, inet("127.0.0.1", 7000)), c = dial(SOCK_STREAM, own(l));
	char urgent;
	CHECK(send(c, "abc", 3, MSG_OOB) == 3);
	hold();
	int s = take(l);
	CHECK(recv(s, &urgent, 1, MSG_OOB) == 1 && urgent == 'c' && got(s, "ab") && empty(s));
	hold();
}

static void closed_sender(void) {
	connection n = fresh();
	uint64_t total = flood(n.c, 65536);
	close(n.c);
	hold();
	CHECK(drain(n.s) == total);
}

static atomic_long answered;

static void *ask_for_ever(void *unused) {
	for (int fd;; close(fd), answered++) {
		fd = dial(SOCK_STREAM, inet("127.0.0.1", 7000)), put(fd, "ping");
		CHECK(got(fd, "pong"));
	}
}

static void *answer_slowly(void *l) {
	for (int fd;; close(fd)) {
		fd = take(*(int *)l), usleep(3000);
		CHECK(got(fd, "ping"));
		put(fd, "pong");
	}
}

// A server shares a process with clients that keep its queue full.
static void one_process(void) {
	static int l;
	l = listener(SOCK_STREAM, inet("127.0.0.1", 7000));
	for (int i = 0; i < 6; i++) pthread_create(&(pthread_t){0}, 0, i ? ask_for_ever : answer_slowly, &l);
	hold();
	for (long before = answered; answered < before + 20;) usleep(1000);
}

// Many connections at rest, for the benchmark: its own, or else from the test.
static void crowd(int n, const char *kind) {
	CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){10000, 10000}) && !chdir("/tmp"));
	int l = bound(SOCK_STREAM, inet("127.0.0.1", 7000)), door = listener(SOCK_STREAM, local("door")), s[2];
	CHECK(!listen(l, 4096));
	bound(SOCK_DGRAM, inet("127.0.0.1", 7000));
	say("listening");
	for (int i = 0; i < n; i++) {
		if (!strcmp(kind, "inside")) put(connect_to(l, "127.0.0.1").c, "unread");
		else if (!strcmp(kind, "unix")) put(dial(SOCK_STREAM, local("door")), "unread"), take(door);
		else if (!strcmp(kind, "pairs")) CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, s));
		else if (!strcmp(kind, "udp")) bound(SOCK_DGRAM, inet("127.0.0.1", 10000 + i));
		else if (!strcmp(kind, "listeners")) listener(SOCK_STREAM, inet("127.0.0.1", 10000 + i));
		else take(l);
	}
	hold();
}

static void fast_open(void) {
	address at = inet("127.0.0.1", 7000);
	int l = listener(SOCK_STREAM, at), c = socket(AF_INET, SOCK_STREAM, 0);
	set(l, SOL_TCP, TCP_FASTOPEN, 5), set(c, SOL_TCP, TCP_FASTOPEN, 1);
	CHECK(!connect(c, &at.sa, at.len));
	int s = take(l);
	hold();
	CHECK(talk(c, s) && get(c, SOL_TCP, TCP_FASTOPEN) == 1 && get(l, SOL_TCP, TCP_FASTOPEN) == 5);
}

// The handshakes wait for the first bytes. By then the backlog is full, so the listener drops those.
static void unqueued(void) {
	address at = inet("127.0.0.1", 7000);
	int l = listener(SOCK_STREAM, at), c[4], seen = 0;
	set(l, SOL_TCP, TCP_DEFER_ACCEPT, 600);
	for (int i = 0; i < 4; i++) c[i] = dial(SOCK_STREAM, at);
	CHECK(!listen(l, 0));
	put(c[0], "one"), await(l, POLLIN), put(c[1], "two"), put(c[2], "three");
	CHECK(!shutdown(c[2], SHUT_WR) && put_stream(c[3], 0, 30000) == 30000 && !shutdown(c[3], SHUT_WR));
	hold();
	CHECK(!listen(l, 7));
	for (int n = 0; n < 4; n++) {
		int s = take(l), i = 0;
		while (!same(peer(s), own(c[i]))) i++;
		CHECK(i == 0 ? got(s, "one") : i == 1 ? got(s, "two") : i == 2 ? got(s, "three") && got(s, "") : drain(s) == 30000);
		seen |= 1 << i;
	}
	CHECK(seen == 15);
}

// These clients are closed before the full backlog takes them. The last has more bytes than it may send at once.
static void orphans(void) {
	address at = inet("127.0.0.1", 7000);
	int l = listener(SOCK_STREAM, inet("::", 7000)), c[4], seen = 0;
	in_port_t ports[4];
	set(l, SOL_TCP, TCP_DEFER_ACCEPT, 600);
	for (int i = 0; i < 4; i++) ports[i] = own(c[i] = dial(SOCK_STREAM, i == 2 ? inet("::1", 7000) : at)).v4.sin_port;
	CHECK(!listen(l, 0));
	put(c[0], "one"), await(l, POLLIN), put(c[1], "two"), put(c[2], "th"), put(c[2], "ree");
	CHECK(put_stream(c[3], 0, 60000) == 60000 && put_stream(c[3], 60000, 60000) == 60000);
	for (int i = 0; i < 4; i++) close(c[i]);
	hold();
	CHECK(!listen(l, 7));
	for (int n = 0; n < 4; n++) {
		int s = take(l), i = 0;
		while (peer(s).v4.sin_port != ports[i]) i++;
		CHECK(i == 3 ? drain(s) == 120000 : got(s, (const char *[]){"one", "two", "three"}[i]) && got(s, ""));
		seen |= 1 << i;
	}
	CHECK(seen == 15);
}

static int bounced(int fd, address to, const char *s) {
	char b[64], control[256];
	address a;
	struct msghdr m = {&a, sizeof a.un, &(struct iovec){b, sizeof b}, 1, control, sizeof control};
	ssize_t n = recvmsg(fd, &m, MSG_ERRQUEUE);
	a.len = m.msg_namelen;
	return n == (ssize_t)strlen(s) && !memcmp(b, s, n) && same(a, to) && *(uint32_t *)CMSG_DATA(CMSG_FIRSTHDR(&m)) == ECONNREFUSED;
}

static void unread_errors(void) {
	address nobody = inet("127.0.0.1", 7001), other = inet("127.0.0.9", 7002), nobody6 = inet("::1", 7001);
	int u = bound(SOCK_DGRAM, inet("0.0.0.0", 7000)), six = dial(SOCK_DGRAM, nobody6);
	set(u, SOL_IP, IP_RECVERR, 1), set(six, SOL_IPV6, IPV6_RECVERR, 1);
	put_to(u, inet("127.0.0.1", 7000), "data"), await(u, POLLIN);
	put_to(u, nobody, "one");
	while (!get(u, SOL_SOCKET, SO_ERROR)) {}
	put_to(u, other, "other");
	while (!get(u, SOL_SOCKET, SO_ERROR)) {}
	put(six, "six"), await(six, 0);
	hold();
	CHECK(got(u, "data") && bounced(u, nobody, "one") && bounced(u, other, "other") && !bounced(u, other, ""));
	CHECK(get(six, SOL_SOCKET, SO_ERROR) == ECONNREFUSED && bounced(six, nobody6, "six"));
}

// Each member has its own part of what was sent, and gets no more by a restore.
static void group_datagrams(void) {
	address group = inet("239.1.2.3", 7000);
	struct ip_mreqn join = {group.v4.sin_addr, .imr_ifindex = 1};
	int m[3], s = bound(SOCK_DGRAM, inet("127.0.0.1", 7001));
	CHECK(!setsockopt(s, SOL_IP, IP_MULTICAST_IF, &(struct ip_mreqn){.imr_address = own(s).v4.sin_addr}, sizeof join));
	for (int i = 0; i < 3; i++) {
		address at = i == 2 ? inet("0.0.0.0", 7000) : group;
		set(m[i] = socket(AF_INET, SOCK_DGRAM, 0), SOL_SOCKET, SO_REUSEADDR, 1);
		CHECK(!bind(m[i], &at.sa, at.len) && !setsockopt(m[i], SOL_IP, IP_ADD_MEMBERSHIP, &join, sizeof join));
	}
	put_to(s, group, "one"), put_to(s, group, "two");
	CHECK(got(m[1], "one") && got(m[2], "one") && got(m[2], "two"));
	hold();
	CHECK(got_from(m[0], own(s), "one") && got(m[0], "two") && got(m[1], "two") && empty(m[0]) && empty(m[1]) && empty(m[2]));
	put_to(s, group, "three");
	CHECK(got(m[0], "three") && got(m[2], "three"));
}

// Datagrams that the kernel has joined come back one by one, as they may always arrive.
static void joined_datagrams(void) {
	int r = bound(SOCK_DGRAM, inet("127.0.0.1", 7000)), s = dial(SOCK_DGRAM, own(r));
	set(r, SOL_UDP, UDP_GRO, 1), set(s, SOL_UDP, UDP_SEGMENT, 3);
	put(s, "onetwo3"), await(r, POLLIN);
	if (hold()) CHECK(got(r, "one") && got(r, "two") && got(r, "3") && empty(r));
}

static void half_a_datagram(void) {
	int r = bound(SOCK_DGRAM, inet("127.0.0.1", 7000)), s = dial(SOCK_DGRAM, own(r));
	CHECK(send(s, "half", 4, MSG_MORE) == 4);
	hold();
}

int main(int argc, char **argv) {
	if (argc == 4) crowd(atoi(argv[2]), argv[3]);
	SCENE(families) SCENE(full_buffers) SCENE(large_backlog) SCENE(corked) SCENE(closing) SCENE(unconnected)
	SCENE(accept_queue) SCENE(shared_port) SCENE(options) SCENE(datagrams) SCENE(multicast) SCENE(netlink)
	SCENE(outside) SCENE(server) SCENE(own_clients) SCENE(unaccepted_bytes) SCENE(closed_sender)
	SCENE(netlink_answers) SCENE(netlink_overrun) SCENE(urgent)
	SCENE(unaccepted_urgent) SCENE(one_process) SCENE(unaccepted_shared) SCENE(empty_udp) SCENE(carried)
	SCENE(fast_open) SCENE(unqueued) SCENE(unread_errors) SCENE(group_datagrams) SCENE(joined_datagrams) SCENE(half_a_datagram)
	SCENE(orphans) SCENE(dripping) SCENE(shared_queues)
	return 2;
}
