// Pipes and sockets, with bytes, messages and descriptors in flight. None of them blocks.

static void await_input(int fd) { must(poll(&(struct pollfd){fd, POLLIN}, 1, 30000) == 1); }

static int bound(int type, struct sockaddr_in *a) {
	int fd = socket(AF_INET, type, 0);
	*a = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
	must(bind(fd, (void *)a, sizeof *a) == 0 && getsockname(fd, (void *)a, &(socklen_t){sizeof *a}) == 0);
	return fd;
}

static void connect_ends(enum kind kind, int ends[2]) {
	struct sockaddr_in a, b;
	if (kind == PIPE) {
		must(pipe(ends) == 0);
	} else if (kind == TCP) {
		int listener = bound(SOCK_STREAM, &a);
		must(listen(listener, 1) == 0 && connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&a, sizeof a) == 0);
		must((ends[1] = accept(listener, 0, 0)) >= 0 && close(listener) == 0);
	} else if (kind == UDP) {
		ends[0] = bound(SOCK_DGRAM, &a), ends[1] = bound(SOCK_DGRAM, &b);
		must(connect(ends[0], (void *)&b, sizeof b) == 0 && connect(ends[1], (void *)&a, sizeof a) == 0);
	} else {
		must(socketpair(AF_UNIX, kind == UNIX_STREAM ? SOCK_STREAM : kind == UNIX_PACKETS ? SOCK_SEQPACKET : SOCK_DGRAM, 0, ends) == 0);
	}
}

static void open_channel(void) {
	enum kind kind = PIPE + draw(KINDS - PIPE);
	int ends[2], index = 1, slot = draw(FDS);
	while (m.channels[index].open[0] || m.channels[index].open[1])
		if (++index == CHANNELS) return;
	connect_ends(kind, ends);
	m.channels[index] = (struct channel){{1, 1}, {{.key = m.seed}, {.key = ~m.seed}}};
	for (int end = 0; end < 2; end++) {
		int flags = O_NONBLOCK | (kind != PIPE ? O_RDWR : end ? O_WRONLY : O_RDONLY);
		must(fcntl(ends[end], F_SETFL, flags) == 0);
		install((slot + end) % FDS, ends[end], describe((struct description){.kind = kind, .flags = flags, .object = index, .end = end}));
	}
}

union rights { struct cmsghdr header; char space[CMSG_SPACE(sizeof(int))]; };

static void send_message(int fd, enum kind kind, struct flow *f) {
	int n = 1 + draw(2000), slot = kind != UDP && draw(3) == 0 ? pick(REGULAR, COUNTER) : -1;
	if (f->sent - f->taken == QUEUE) return;
	union rights r = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
	memcpy(CMSG_DATA(&r.header), &(int){FIRST_FD + slot}, sizeof(int));
	fill(buffer, n, f->key + f->sent);
	must(sendmsg(fd, &(struct msghdr){0, 0, &(struct iovec){buffer, n}, 1, &r, slot < 0 ? 0 : sizeof r}, 0) == n);
	f->lengths[f->sent % QUEUE] = n, f->passed[f->sent++ % QUEUE] = slot < 0 ? 0 : m.fds[slot].description;
	if (slot >= 0) described(slot)->refs++;
}

// take reads some of what is in flight. It keeps a passed descriptor if keep names a slot.
static void take(int fd, enum kind kind, struct flow *f, int keep) {
	int messages = kind >= UNIX_PACKETS, passed = f->passed[f->taken % QUEUE], received;
	union rights r;
	struct msghdr h = {0, 0, &(struct iovec){buffer, sizeof buffer}, 1, &r, sizeof r};
	await_input(fd);
	int n = messages ? recvmsg(fd, &h, 0) : read(fd, buffer, 1 + draw(sizeof buffer >> draw(12)));
	must(messages ? n == f->lengths[f->taken % QUEUE] && !h.msg_controllen == !passed : n > 0 && f->taken + n <= f->sent);
	for (int i = 0; i < n; i++) must(buffer[i] == pattern(f->key + f->taken, i));
	f->taken += messages ? 1 : n;
	if (!passed) return;
	memcpy(&received, CMSG_DATA(&r.header), sizeof received);
	if (keep >= 0) install(keep, received, passed);
	else close(received), unref(passed);
}

static void drain(int slot) {
	struct description *d = described(slot);
	struct flow *f = &m.channels[d->object].flows[d->end];
	while (f->taken < f->sent) take(FIRST_FD + slot, d->kind, f, -1);
}

static void use_channel(void) {
	int slot = pick(PIPE, UDP), fd = FIRST_FD + slot, op = draw(40);
	if (slot < 0) return;
	struct description *d = described(slot);
	struct channel *c = &m.channels[d->object];
	struct flow *in = &c->flows[d->end], *out = &c->flows[!d->end];
	if (d->kind == PIPE ? !d->end : op >= 24) {
		if (in->taken < in->sent) return take(fd, d->kind, in, draw(FDS));
		int ended = d->kind < UNIX_DATAGRAMS && (in->shut || !c->open[!d->end]);
		if (ended) await_input(fd);
		must(ended ? read(fd, buffer, 1) == 0 : read(fd, buffer, 1) < 0 && errno == EAGAIN);
	} else if (!c->open[!d->end] || out->shut) {
		return;
	} else if (op == 0 && d->kind > PIPE && d->kind < UNIX_DATAGRAMS) {
		must(shutdown(fd, SHUT_WR) == 0);
		out->shut = 1;
	} else if (d->kind >= UNIX_PACKETS) {
		send_message(fd, d->kind, out);
	} else {
		int n = 1 + draw(sizeof buffer >> draw(12));
		fill(buffer, n, out->key + out->sent);
		must((n = write(fd, buffer, n)) > 0 || (errno == EAGAIN && out->sent > out->taken));
		out->sent += n > 0 ? n : 0;
	}
}
