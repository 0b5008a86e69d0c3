#include "scene.h"
#include <sys/statvfs.h>

static void pair(int type, int s[2]) { CHECK(!socketpair(AF_UNIX, type, 0, s)); }

static void put_fd(int via, const char *s, int fd) {
	union { struct cmsghdr h; char b[CMSG_SPACE(sizeof fd)]; } c = {.h = {CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
	memcpy(CMSG_DATA(&c.h), &fd, sizeof fd);
	struct iovec v = {(void *)s, strlen(s)};
	CHECK(sendmsg(via, &(struct msghdr){0, 0, &v, 1, &c, sizeof c}, 0) == (ssize_t)strlen(s));
}

// got_with reads exactly s, and returns the control message of the type, or NULL.
static void *got_with(int via, const char *s, int type) {
	static union { struct cmsghdr h; char b[256]; } c;
	char b[64];
	struct iovec v = {b, strlen(s)};
	struct msghdr m = {0, 0, &v, 1, &c, sizeof c};
	CHECK(recvmsg(via, &m, MSG_DONTWAIT) == (ssize_t)strlen(s) && !memcmp(b, s, strlen(s)));
	for (struct cmsghdr *h = CMSG_FIRSTHDR(&m); h; h = CMSG_NXTHDR(&m, h))
		if (h->cmsg_type == type) return CMSG_DATA(h);
	return NULL;
}

static int got_fd(int via, const char *s) { int *fd = got_with(via, s, SCM_RIGHTS); return fd ? *fd : -1; }

static int peer_is(int fd, pid_t pid, uid_t uid, gid_t gid) {
	struct ucred c;
	CHECK(!getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &c, &(socklen_t){sizeof c}));
	return c.pid == pid && c.uid == uid && c.gid == gid;
}

static void full_stream(void) {
	int s[2];
	pair(SOCK_STREAM, s);
	uint64_t there = flood(s[0], 50000), back = flood(s[1], 7);
	hold();
	CHECK(!shutdown(s[0], SHUT_WR) && !shutdown(s[1], SHUT_WR));
	CHECK(drain(s[1]) == there && drain(s[0]) == back);
}

static void boundaries(void) {
	int s[2][2];
	for (int i = 0; i < 2; i++) {
		pair(i ? SOCK_DGRAM : SOCK_SEQPACKET, s[i]);
		put(s[i][0], "");
		for (int n = 0; n < 50; n++) CHECK(put_stream(s[i][0], n, n + 1) == n + 1);
		CHECK(put_stream(s[i][0], 0, 65536) == 65536 && put_stream(s[i][0], 0, 16384) == 16384);
		put(s[i][0], "last");
	}
	hold();
	for (int i = 0; i < 2; i++) {
		CHECK(got(s[i][1], ""));
		for (int n = 0; n < 50; n++) CHECK(got_stream(s[i][1], n, 65536, 0) == n + 1);
		CHECK(got_stream(s[i][1], 0, 65536, 0) == 65536 && got_stream(s[i][1], 0, 65536, 0) == 16384);
		CHECK(got(s[i][1], "last") && empty(s[i][1]) && talk(s[i][0], s[i][1]));
		CHECK(get(s[i][1], SOL_SOCKET, SO_PEEK_OFF) == -1);
	}
}

static void peek_offset(void) {
	int s[2];
	char b[3];
	pair(SOCK_STREAM, s);
	put(s[0], "abcdef");
	set(s[1], SOL_SOCKET, SO_PEEK_OFF, 0);
	CHECK(recv(s[1], b, 2, MSG_PEEK) == 2);
	hold();
	CHECK(recv(s[1], b, 3, MSG_PEEK) == 3 && !memcmp(b, "cde", 3) && got(s[1], "abcdef"));
}

static void names(void) {
	CHECK(!mkdir("a", 0777) && !mkdir("a/b", 0777) && !chdir("a/b"));
	const char *name[] = {"@abstract", "/tmp/absolute", "../b/relative", "renamed", "deleted", "replaced"};
	int l[6], c[6], s[6];
	for (int i = 0; i < 6; i++) {
		l[i] = listener(SOCK_STREAM, local(name[i]));
		c[i] = dial(SOCK_STREAM, local(name[i])), s[i] = take(l[i]);
	}
	CHECK(!rename("renamed", "../moved") && !unlink("deleted") && !unlink("replaced"));
	int second = listener(SOCK_STREAM, local("replaced"));
	struct stat before, st;
	CHECK(!chmod("relative", 0640) && !chown("relative", 12, 34) && !chdir("..") && !stat("b", &before));
	hold();
	for (int i = 0; i < 6; i++) {
		address a = local(name[i]);
		CHECK(same(own(l[i]), a) && same(own(s[i]), a) && same(peer(c[i]), a) && talk(c[i], s[i]));
	}
	const char *now[] = {"@abstract", "/tmp/absolute", "b/relative", "moved", NULL, "b/replaced"};
	for (int i = 0; i < 6; i++) {
		if (!now[i]) continue;
		int fd = dial(SOCK_STREAM, local(now[i]));
		CHECK(talk(fd, take(i == 5 ? second : l[i])));
	}
	CHECK(!stat("b/relative", &st) && st.st_mode == (S_IFSOCK | 0640) && st.st_uid == 12 && st.st_gid == 34);
	CHECK(!stat("b", &st) && st.st_mtim.tv_nsec == before.st_mtim.tv_nsec);
	CHECK(!unlink("b/relative") && !unlink("b/replaced") && !rmdir("b")); // nothing else is left there
}

static void accept_queue(void) {
	int l = listener(SOCK_SEQPACKET, local("queue")), c[5];
	for (int i = 0; i < 5; i++) c[i] = dial(SOCK_SEQPACKET, local("queue"));
	CHECK(!shutdown(c[4], SHUT_WR));
	hold();
	for (int i = 0; i < 4; i++) CHECK(talk(c[i], take(l)));
	CHECK(got(take(l), ""));
}

static void senders(void) {
	int r = bound(SOCK_DGRAM, local("log")), a = bound(SOCK_DGRAM, local("@a")), gone = bound(SOCK_DGRAM, local("gone"));
	int follower = dial(SOCK_DGRAM, local("log"));
	put_to(gone, local("log"), "one");
	put(follower, "two");
	put_to(a, local("log"), "three");
	close(gone);
	address to = local("@a");
	CHECK(!connect(r, &to.sa, to.len));
	hold();
	CHECK(got_from(r, local("gone"), "one") && got_from(r, (address){}, "two") && got_from(r, local("@a"), "three"));
	put(r, "back");
	CHECK(got_from(a, local("log"), "back") && same(peer(follower), local("log")));
}

static void credentials(void) {
	int l = listener(SOCK_STREAM, local("@creds"));
	set(l, SOL_SOCKET, SO_PASSCRED, 1);
	pid_t child = fork();
	if (!child) {
		CHECK(!setgid(34) && !setuid(12));
		int fd = dial(SOCK_STREAM, local("@creds"));
		CHECK(got(fd, "accepted"));
		put(fd, "child");
		CHECK(got(fd, "go") && peer_is(fd, getppid(), 0, 0));
		_exit(0);
	}
	int s = take(l), status;
	put(s, "accepted");
	await(s, POLLIN);
	hold();
	struct ucred *c = got_with(s, "child", SCM_CREDENTIALS);
	CHECK(c && c->pid == child && c->uid == 12 && c->gid == 34 && peer_is(s, child, 12, 34));
	put(s, "go");
	CHECK(wait(&status) == child && status == 0);
}

static void in_flight(void) {
	int s[2], p[2], inner[2];
	pair(SOCK_STREAM, s);
	pair(SOCK_DGRAM | SOCK_NONBLOCK, inner);
	CHECK(!pipe(p));
	put(p[1], "piped");
	put_fd(inner[0], "deep", p[0]);
	put(s[0], "head");
	put_fd(s[0], "first", inner[1]);
	put_fd(s[0], "2", s[1]); // its own receiver
	put(s[0], "tail");
	close(p[0]), close(inner[1]);
	hold();
	CHECK(got_fd(s[1], "head") == -1);
	int fd = got_fd(s[1], "first");
	CHECK(fcntl(fd, F_GETFL) & O_NONBLOCK && got(got_fd(fd, "deep"), "piped") && talk(fd, inner[0]));
	CHECK(got(got_fd(s[1], "2"), "tail"));
}

static void closed_peers(void) {
	int clean[2], reset[2], half[2], packet[2], dgram[2];
	pair(SOCK_STREAM, clean), pair(SOCK_STREAM, reset), pair(SOCK_STREAM, half);
	pair(SOCK_SEQPACKET, packet), pair(SOCK_DGRAM, dgram);
	put(clean[0], "bye"), put(reset[0], "bye"), put(half[0], "bye"), put(packet[0], "bye"), put(dgram[0], "bye");
	put(reset[1], "unread");
	close(clean[0]), close(reset[0]), close(packet[0]), close(dgram[0]);
	CHECK(!shutdown(half[0], SHUT_WR));
	hold();
	CHECK(got(clean[1], "bye") && got(clean[1], "") && got(packet[1], "bye") && got(packet[1], ""));
	FAILS(write(clean[1], "x", 1), EPIPE);
	CHECK(got(reset[1], "bye") && get(reset[1], SOL_SOCKET, SO_ERROR) == ECONNRESET);
	CHECK(got(half[1], "bye") && got(half[1], ""));
	put(half[1], "still");
	CHECK(got(half[0], "still") && got(dgram[1], "bye"));
	FAILS(write(dgram[1], "x", 1), ECONNREFUSED);
}

static void unaccepted_bytes(void) {
	int l = listener(SOCK_STREAM, local("@late"));
	put(dial(SOCK_STREAM, local("@late")), "early");
	hold();
	int s = take(l);
	hold();
	CHECK(got(s, "early"));
}

// Clients of every kind, at servers that have accepted none.
static void unaccepted_kinds(void) {
	int l = listener(SOCK_STREAM, local("door")), packets = listener(SOCK_SEQPACKET, local("@packets")), p[2], status;
	address door = local("door");
	CHECK(!pipe(p));
	set(l, SOL_SOCKET, SO_PASSCRED, 1);
	int large = dial(SOCK_STREAM, door), named = bound(SOCK_STREAM, local("@caller"));
	uint64_t total = flood(large, 50000);
	CHECK(!connect(named, &door.sa, door.len));
	put(named, "gone"), close(named);
	close(dial(SOCK_STREAM, door));
	int passer = dial(SOCK_STREAM, door);
	put(passer, "head"), put_fd(passer, "pipe", p[0]);
	CHECK(!shutdown(passer, SHUT_WR) && !chmod("door", 0777));
	if (!fork()) {
		CHECK(!setgid(34) && !setuid(12));
		put(dial(SOCK_STREAM, door), "child");
		_exit(0);
	}
	CHECK(wait(&status) > 0 && status == 0);
	int c = dial(SOCK_SEQPACKET, local("@packets"));
	put(c, "one"), put(c, ""), put(c, "three");
	hold();
	CHECK(!shutdown(large, SHUT_WR) && drain(take(l)) == total);
	int s = take(l);
	CHECK(same(peer(s), local("@caller")) && got(s, "gone") && got(s, "") && got(take(l), ""));
	CHECK(got_fd(s = take(l), "head") == -1 && peer_is(s, getpid(), 0, 0));
	put(p[1], "piped"), put(s, "back");
	CHECK(got(got_fd(s, "pipe"), "piped") && got(s, "") && got(passer, "back"));
	struct ucred *sender = got_with(take(l), "child", SCM_CREDENTIALS);
	CHECK(sender && sender->uid == 12 && sender->gid == 34);
	CHECK(got(s = take(packets), "one") && got(s, "") && got(s, "three") && talk(c, s));
}

// As a client of Python's forkserver does: it passes one end of each of two pipes, and closes those.
static void unaccepted_pipes(void) {
	int l = listener(SOCK_STREAM, local("@server")), c = dial(SOCK_STREAM, local("@server")), in[2], out[2];
	CHECK(!pipe(in) && !pipe(out) && !fcntl(out[1], F_SETFL, O_NONBLOCK));
	put(in[1], "task"), put_fd(c, "i", in[0]), put_fd(c, "o", out[1]);
	close(in[0]), close(out[1]), close(c);
	hold();
	int s = take(l), reader = got_fd(s, "i"), writer = got_fd(s, "o");
	CHECK(!(fcntl(reader, F_GETFL) & O_NONBLOCK) && fcntl(writer, F_GETFL) & O_NONBLOCK && got(reader, "task"));
	put(writer, "result"), close(writer), close(in[1]);
	CHECK(got(out[0], "result") && got(out[0], "") && got(reader, ""));
}

static void empty_datagram(void) {
	int s[2];
	pair(SOCK_DGRAM, s);
	put(s[0], "a"), put(s[0], ""), put(s[0], "b");
	hold();
	CHECK(got(s[1], "a") && got(s[1], "") && got(s[1], "b"));
	hold();
	put(s[0], "c"), put(s[0], "d");
	hold();
	CHECK(got(s[1], "c") && got(s[1], "d"));
}

// The same, in a socket that is nowhere but in flight.
static void empty_in_flight(void) {
	int s[2], via[2];
	pair(SOCK_SEQPACKET, s), pair(SOCK_STREAM, via);
	put(s[0], "a"), put(s[0], ""), put(s[0], "b"), put_fd(via[0], "x", s[1]);
	close(s[1]);
	hold();
	s[1] = got_fd(via[1], "x");
	CHECK(got(s[1], "a") && got(s[1], "") && got(s[1], "b"));
	hold();
	hold();
}

// New sockets take the memory of closed ones that a cut has marked, and with it their times.
static void inherited_mark(void) {
	int s[2];
	struct stat marked;
	pair(SOCK_DGRAM, s);
	put(s[0], "a"), put(s[0], "");
	hold();
	CHECK(!fstat(s[1], &marked) && marked.st_mtim.tv_sec);
	close(s[0]), close(s[1]), pair(SOCK_DGRAM, s);
	CHECK(!futimens(s[1], (struct timespec[]){marked.st_atim, marked.st_mtim})); // not left to chance
	put(s[0], "c"), put(s[0], "d");
	hold();
	CHECK(got(s[1], "c") && got(s[1], "d"));
}

// A socket as the first release leaves it after a cut.
static void released_mark(void) {
	int s[2];
	pair(SOCK_DGRAM, s);
	put(s[0], "a"), put(s[0], "");
	CHECK(!futimens(s[1], (struct timespec[]){{0, 0}, {1, 0x57e7}}));
	hold();
	CHECK(got(s[1], "a") && got(s[1], ""));
	hold();
}

static void own_peeks(void) {
	int s[2];
	char c;
	pair(SOCK_DGRAM, s);
	put(s[0], "a"), put(s[0], ""), set(s[1], SOL_SOCKET, SO_PEEK_OFF, 1);
	CHECK(recv(s[1], &c, 1, MSG_PEEK) == 0);
	hold();
	CHECK(got(s[1], "a") && got(s[1], ""));
	hold();
}

static void last_rights(void) {
	int s[2];
	pair(SOCK_SEQPACKET, s);
	put(s[0], "a"), put_fd(s[0], "", 0), close(s[0]);
	hold();
	CHECK(got(s[1], "a") && got_fd(s[1], "") > 0);
	hold();
}

static long free_inodes(void) {
	struct statvfs s;
	CHECK(!statvfs("/tmp", &s));
	return s.f_ffree;
}

// A deleted name gives its inode back with the last socket that has it.
static void deleted_names(void) {
	long before = free_inodes();
	CHECK(!mkdir("/tmp/gone", 0700));
	int d = bound(SOCK_DGRAM, local("/tmp/gone/d")), l = listener(SOCK_STREAM, local("/tmp/l"));
	int c = dial(SOCK_STREAM, own(l)), s = take(l);
	CHECK(!unlink("/tmp/gone/d") && !rmdir("/tmp/gone") && !unlink("/tmp/l") && !close(l));
	hold();
	hold();
	CHECK(talk(c, s) && !close(d) && !close(s));
	while (free_inodes() < before) usleep(1000);
}

static int peer_has(int fd, gid_t first, int count) {
	gid_t groups[8];
	socklen_t size = sizeof groups;
	return !getsockopt(fd, SOL_SOCKET, SO_PEERGROUPS, groups, &size) && size == count * sizeof *groups && (!count || groups[0] == first);
}

// Each end has the groups that the other had when it connected or listened.
static void peer_groups(void) {
	int bare[2], pair[2];
	CHECK(!syscall(SYS_setgroups, 0, 0) && !socketpair(AF_UNIX, SOCK_STREAM, 0, bare));
	CHECK(!syscall(SYS_setgroups, 2, (gid_t[]){5, 6}) && !socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
	int l = listener(SOCK_STREAM, local("@groups"));
	CHECK(!syscall(SYS_setgroups, 1, (gid_t[]){7}));
	int client = dial(SOCK_STREAM, local("@groups")), server = take(l);
	CHECK(!syscall(SYS_setgroups, 3, (gid_t[]){8, 9, 10}));
	int waiting = dial(SOCK_STREAM, local("@groups"));
	CHECK(!syscall(SYS_setgroups, 1, (gid_t[]){11}));
	int restored = hold();
	CHECK(peer_has(bare[0], 0, 0) && peer_has(pair[0], 5, 2) && peer_has(pair[1], 5, 2));
	CHECK(peer_has(client, 5, 2) && peer_has(server, 7, 1) && peer_has(waiting, 5, 2) && getgroups(0, 0) == 1);
	if (restored) CHECK(peer_has(take(l), 8, 3));
}

static ino_t number(const char *name) {
	struct stat st;
	CHECK(!stat(name, &st));
	return st.st_ino;
}

static void file_numbers(void) {
	const char *names[] = {"plain", "d/linked", "other", "/tmp/datagrams", "/dev/shm/s", "/etc/s", "held"};
	CHECK(!mkdir("d", 0755) && !close(creat("gap", 0644)));
	listener(SOCK_STREAM, local("plain")), listener(SOCK_STREAM, local("d/linked")), bound(SOCK_DGRAM, local("/tmp/datagrams"));
	listener(SOCK_STREAM, local("/dev/shm/s")), listener(SOCK_STREAM, local("/etc/s")), listener(SOCK_STREAM, local("held"));
	CHECK(!link("d/linked", "other") && !unlink("gap") && open("held", O_PATH) > 0);
	ino_t was[7];
	for (int i = 0; i < 7; i++) was[i] = number(names[i]);
	hold();
	for (int i = 0; i < 7; i++)
		if (number(names[i]) != was[i]) say(names[i]), exit(1);
	dial(SOCK_STREAM, local("other"));
}

int main(int argc, char **argv) {
	CHECK(!chdir("/tmp"));
	SCENE(full_stream) SCENE(boundaries) SCENE(peek_offset) SCENE(names) SCENE(accept_queue)
	SCENE(senders) SCENE(credentials) SCENE(in_flight) SCENE(closed_peers) SCENE(unaccepted_bytes) SCENE(empty_datagram)
	SCENE(empty_in_flight) SCENE(own_peeks) SCENE(last_rights) SCENE(inherited_mark) SCENE(released_mark) SCENE(unaccepted_kinds) SCENE(unaccepted_pipes)
	SCENE(deleted_names) SCENE(peer_groups) SCENE(file_numbers)
	return 2;
}
