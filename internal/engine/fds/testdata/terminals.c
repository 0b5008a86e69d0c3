#include "kinds.h"
#include <termios.h>

static int new_master(void) {
	int m = OK(posix_openpt(O_RDWR | O_NOCTTY));
	OK(unlockpt(m));
	return m;
}

static int open_slave(int m) { return OK(open(ptsname(m), O_RDWR | O_NOCTTY)); }

static void queues(void) {
	int gap = new_master(), m = new_master(), s = open_slave(m), packet = new_master(), ps = open_slave(packet), on = 1;
	char *name = strdup(ptsname(m));
	struct termios before = {0}, after = {0};
	struct winsize size = {31, 97};
	close(gap);
	tcgetattr(s, &before), before.c_lflag &= ~ECHO, before.c_cc[VERASE] = '#';
	CHECK(!tcsetattr(s, TCSANOW, &before) && !ioctl(m, TIOCSWINSZ, &size) && !fchown(s, 5, 6) && !ioctl(packet, TIOCPKT, &on));
	put(m, "one\rtwo\nunfinishef"), put(s, "out\n"), put(ps, "p");
	await_cuts();
	CHECK(!strcmp(ptsname(m), name) && shows(s, name) && status(s).st_uid == 5);
	CHECK(!tcgetattr(s, &after) && !memcmp(&before, &after, sizeof after) && !ioctl(s, TIOCGWINSZ, &size) && size.ws_col == 97);
	put(m, "#d\n");
	CHECK(gives(s, "one\n") && gives(s, "two\n") && gives(s, "unfinished\n") && gives(m, "out\r\n"));
	char b[8];
	CHECK(read(packet, b, 8) == 2 && !b[0] && b[1] == 'p');
}

// More is pasted than the line discipline holds. The rest is echoed and edited only as it gets in.
static void full_input(void) {
	int m = new_master(), s = open_slave(m), lines = 0;
	char echo[16];
	while (lines < 900) put(m, "pastex\x7f" "d\r"), lines++;
	await_cuts();
	for (int i = 0; i < lines; i++) CHECK(gives(s, "pasted\n"));
	for (int i = 0; i < lines; i++) {
		for (int n = 0; n < 12;) n += OK(read(m, echo + n, 12 - n));
		CHECK(!memcmp(echo, "pastex\b \bd\r\n", 12));
	}
}

// gives_all is like gives, for output that may come in pieces.
static int gives_all(int fd, const char *s) {
	char b[64];
	for (int n = 0; n < (int)strlen(s);) n += OK(read(fd, b + n, sizeof b - n));
	return !memcmp(b, s, strlen(s)) && !(events(fd) & POLLIN);
}

// A tab is expanded from the cursor, and erased back to where its line began.
static void columns(void) {
	int m = new_master(), s = open_slave(m);
	struct termios modes;
	tcgetattr(s, &modes), modes.c_oflag |= XTABS;
	OK(tcsetattr(s, TCSANOW, &modes));
	put(s, "$$ "), put(m, "ab");
	CHECK(gives_all(m, "$$ ab"));
	await_cuts();
	put(m, "\t\x7f\n");
	CHECK(gives_all(m, "   \b\b\b\r\n") && gives(s, "ab\n"));
}

// Bytes that wait are not announced again.
static void signalled(void) {
	int m = new_master(), s = open_slave(m);
	sigset_t set;
	struct termios modes;
	tcgetattr(s, &modes), modes.c_cc[VEOL] = ';';
	OK(tcsetattr(s, TCSANOW, &modes));
	put(m, "one\nodd;tw"), put(s, "out");
	for (int n = 0; n < 14;) OK(ioctl(m, FIONREAD, &n));
	sigemptyset(&set), sigaddset(&set, SIGIO), sigprocmask(SIG_BLOCK, &set, 0);
	for (int i = 0; i < 2; i++) CHECK(!fcntl(i ? m : s, F_SETOWN, getpid()) && !fcntl(i ? m : s, F_SETFL, O_ASYNC));
	sigtimedwait(&set, 0, &(struct timespec){0, 100000000}); // The kernel may still be announcing them.
	await_cuts();
	FAILS(sigtimedwait(&set, 0, &(struct timespec){0}), EAGAIN);
	CHECK(gives(s, "one\n") && gives(s, "odd;") && read(m, (char[32]){0}, 32) == 14);
	put(m, "o\n");
	CHECK(gives(s, "two\n") && sigwaitinfo(&set, 0) == SIGIO);
}

static void closed_ends(void) {
	char c;
	int fresh = OK(posix_openpt(O_RDWR | O_NOCTTY)), left = new_master(), s = open_slave(left), m = new_master(), orphan = open_slave(m);
	put(s, "bye"), close(s), close(m);
	await_cuts();
	CHECK(events(fresh) == POLLOUT && events(left) & POLLHUP && gives(left, "bye") && gives(orphan, ""));
	FAILS(open(ptsname(fresh), O_RDWR), EIO);
	FAILS(read(left, &c, 1), EIO);
	FAILS(write(orphan, "x", 1), EIO);
}

// A shell with a job in the foreground, and a process that gave up the terminal.
static void job_control(void) {
	int m = new_master();
	child shell = fork_child();
	if (!shell.pid) {
		OK(setsid());
		int s = OK(open(ptsname(m), O_RDWR)), own = OK(open("/dev/tty", O_RDWR)), how;
		close(m);
		child daemon = fork_child();
		if (!daemon.pid) OK(ioctl(s, TIOCNOTTY)), pause_child(daemon), _exit(open("/dev/tty", O_RDWR) != -1);
		child job = fork_child();
		if (!job.pid) setpgid(0, 0), pause_child(job), OK(open("/dev/tty", O_RDWR)), put(own, "up"), pause(), _exit(1);
		OK(tcsetpgrp(s, job.pid));
		pause_child(shell);
		CHECK(tcgetpgrp(own) == job.pid && tcgetsid(s) == getpid() && shows(own, "/dev/tty"));
		join_child(daemon);
		put(job.link, "x");
		CHECK(waitpid(job.pid, &how, 0) == job.pid && WTERMSIG(how) == SIGINT);
		_exit(0);
	}
	await_cuts();
	int how;
	put(shell.link, "x");
	CHECK(gives(m, "up"));
	put(m, "\3");
	CHECK(wait(&how) == shell.pid && how == 0);
}

// Numbered lines go round a terminal, in bursts that fill its queues, until there is input.
static void busy_terminal(void) {
	int m = new_master(), s = open_slave(m);
	struct termios modes;
	tcgetattr(s, &modes), modes.c_lflag &= ~ECHO, tcsetattr(s, TCSANOW, &modes);
	if (!OK(fork())) {
		close(m);
		FILE *in = fdopen(s, "r"), *out = fdopen(dup(s), "w");
		for (int first, count; fscanf(in, "%d %d", &first, &count) == 2; fflush(out))
			for (int i = 0; i < count; i++) fprintf(out, "%d\n", first + i);
		_exit(0);
	}
	FILE *in = fdopen(m, "r");
	char got[32], want[32];
	dprintf(1, "ready\n");
	for (int n = 0; !(events(0) & POLLIN);) {
		int count = 1 + rand() % 8000;
		dprintf(m, "%d ", n), usleep(rand() % 2000), dprintf(m, "%d\r", count), usleep(rand() % 5000);
		while (count--) {
			sprintf(want, "%d\r\n", n++);
			CHECK(fgets(got, sizeof got, in) && !strcmp(got, want));
		}
	}
}

// Each terminal of a pair does the same. One's status is read at once, and the other's after the cuts.
static void unread_status(void) {
	enum { ways = 13, much = 6000 };
	static char more[much];
	int m[ways][2], s[ways][2];
	char want[ways][8], got[8];
	for (int way = 0; way < ways; way++) {
		for (int i = 0; i < 2; i++) {
			int master = m[way][i] = new_master(), slave = s[way][i] = open_slave(master);
			struct termios t;
			tcgetattr(slave, &t), t.c_lflag &= ~ECHO;
			if (way == 4) t.c_iflag &= ~IXON;
			if (way == 8) t.c_lflag |= EXTPROC;
			CHECK(!tcsetattr(slave, TCSANOW, &t) && !ioctl(master, TIOCPKT, &(int){1}));
			if (way == 0 || way == 9 || way == 12) OK(tcflush(slave, TCIOFLUSH));
			put(slave, "out"), put(master, "in\n");
			CHECK(poll(&(struct pollfd){slave, POLLIN}, 1, -1) == 1);
			for (int n = 0; n < 3;) OK(ioctl(master, FIONREAD, &n));
			if (way == 12) CHECK(write(slave, more, much) == much);
			if (way == 0) CHECK(gives(slave, "in\n"));
			if (way == 1 || way == 2 || way == 10) OK(tcflow(slave, TCOOFF));
			if (way == 2) OK(tcflow(slave, TCOON));
			if (way == 3 || way == 4) t.c_iflag ^= IXON, OK(tcsetattr(slave, TCSANOW, &t));
			if (way == 5) put(master, "\x13");
			if (way == 6) OK(tcflush(slave, TCOFLUSH));
			if (way == 7) t.c_lflag |= EXTPROC;
			if (way == 7 || way == 8) OK(tcsetattr(slave, TCSANOW, &t));
			if (way == 10) CHECK(read(master, got, sizeof got) == 1 && !tcflush(slave, TCOFLUSH));
			if (way == 11) CHECK(gives(slave, "in\n") && !tcflush(slave, TCIFLUSH) && !close(slave));
			while (!poll(&(struct pollfd){master, POLLPRI}, 1, 1)) {} // A stop by a key wakes no such poll.
		}
		CHECK(read(m[way][0], want[way], sizeof got) == 1);
	}
	await_cuts();
	for (int way = 0; way < ways; way++) {
		int notice = way == 9 || way == 12 ? TIOCPKT_DOSTOP : way == 10 ? TIOCPKT_STOP : 0; // These are true, and may be added.
		CHECK(read(m[way][1], got, sizeof got) == 1 && (*got | notice) == (*want[way] | notice));
		CHECK(read(m[way][1], got, 4) == 4 && !memcmp(got, "\0out", 4));
		for (int left = much; way == 12 && left > 0;) left -= OK(read(m[way][1], more, much)) - 1;
		CHECK(!(events(m[way][1]) & POLLIN));
		if (way == 11) continue;
		CHECK(events(s[way][0]) == events(s[way][1]) && (way == 0 || gives(s[way][1], "in\n")));
	}
}

SCENARIOS(S(unread_status), S(busy_terminal), S(queues), S(full_input), S(closed_ends), S(job_control), S(columns), S(signalled))
