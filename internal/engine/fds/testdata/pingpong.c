// Pairs of processes pass numbered bytes through a terminal and back, each pair waiting in its own way.
// It prints "lap" whenever every pair has had some more back, so a lost byte or wake-up silences it.
#include <termios.h>

enum { BLOCK, POLL, SELECT, EDGE, LINES, WAYS };

// An end counts the bytes that it has read and written.
struct end { int fd, way, epoll; unsigned got, sent; };

static unsigned char numbered(unsigned n) { return 32 + n % 89; }

static struct end open_end(int fd, int way) {
	struct end e = {fd, way, epoll_create1(0)};
	if (way != BLOCK && way != LINES) CHECK(fcntl(fd, F_SETFL, O_NONBLOCK) == 0);
	if (way == EDGE) CHECK(epoll_ctl(e.epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET}) == 0);
	return e;
}

static void await(struct end *e) {
	fd_set set = {0};
	FD_SET(e->fd, &set);
	if (e->way == POLL) CHECK(poll(&(struct pollfd){e->fd, POLLIN}, 1, -1) == 1);
	if (e->way == SELECT) CHECK(select(e->fd + 1, &set, NULL, NULL, &(struct timeval){3600}) == 1);
	if (e->way == EDGE) CHECK(epoll_wait(e->epoll, &(struct epoll_event){0}, 1, -1) == 1);
}

static void receive(struct end *e, unsigned count) {
	for (unsigned all = e->got + count; e->got != all;) {
		unsigned char bytes[64];
		await(e);
		int n = read(e->fd, bytes, sizeof bytes);
		CHECK(n > 0 && n <= all - e->got);
		for (int i = 0; i < n; i++) CHECK(bytes[i] == numbered(e->got++));
	}
}

static void type(struct end *e, unsigned count) {
	while (count--) CHECK(write(e->fd, &(unsigned char){numbered(e->sent++)}, 1) == 1);
}

static void play(struct end e, atomic_int *returns) {
	for (unsigned round = 0;; round++) {
		unsigned count = 1 + round % 13;
		if (returns) type(&e, count);
		if (returns && e.way == LINES) CHECK(write(e.fd, "\4", 1) == 1);
		receive(&e, count);
		if (!returns) type(&e, count);
		else if (++*returns % 16 == 0) usleep(round % 1000); // Some cuts are to find the terminal empty.
	}
}

int main(void) {
	atomic_int *returns = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	for (int way = 0; way < WAYS; way++) {
		int master = posix_openpt(O_RDWR | O_NOCTTY);
		CHECK(unlockpt(master) == 0);
		int slave = open(ptsname(master), O_RDWR | O_NOCTTY);
		struct termios modes;
		CHECK(tcgetattr(slave, &modes) == 0);
		cfmakeraw(&modes);
		if (way == LINES) modes.c_lflag |= ICANON;
		CHECK(tcsetattr(slave, TCSANOW, &modes) == 0);
		if (!fork()) play(open_end(master, way), &returns[way]);
		if (!fork()) play(open_end(slave, way), NULL);
	}
	for (;;) {
		for (int way = 0; way < WAYS; way++)
			for (int before = returns[way]; returns[way] < before + 2; usleep(2000)) CHECK(waitpid(-1, NULL, WNOHANG) == 0);
		dprintf(1, "lap\n");
	}
}
