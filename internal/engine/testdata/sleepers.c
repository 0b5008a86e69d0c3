// Sleeps for as many seconds as its argument says, in every way at once, and answers each line of input.
#include <linux/futex.h>
#include <sys/select.h>
#include <sys/timerfd.h>

static int seconds;

static void await_timer(clockid_t clock, int sig) {
	timer_t timer;
	CHECK(timer_create(clock, &(struct sigevent){.sigev_signo = sig}, &timer) == 0);
	CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {seconds}}, 0) == 0);
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, sig);
	CHECK(sigwaitinfo(&set, 0) == sig);
}

static void *sleeper(void *way) {
	struct timespec span = {seconds};
	sigset_t set;
	uint64_t word = 0;
	int fd;
	switch ((long)way) {
	case 0: CHECK(nanosleep(&span, 0) == 0); break;
	case 1: CHECK(poll(0, 0, seconds * 1000) == 0); break;
	case 2: CHECK(ppoll(0, 0, &span, 0) == 0); break;
	case 3: CHECK(select(0, 0, 0, 0, &(struct timeval){seconds}) == 0); break;
	case 4: CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, seconds * 1000) == 0); break;
	case 5: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT, 0, &span) == -1 && errno == ETIMEDOUT); break;
	case 6: await_timer(CLOCK_MONOTONIC, SIGRTMIN); break;
	case 7: await_timer(CLOCK_REALTIME, SIGRTMIN + 1); break;
	case 8:
		fd = timerfd_create(CLOCK_MONOTONIC, 0);
		CHECK(timerfd_settime(fd, 0, &(struct itimerspec){.it_value = span}, 0) == 0 && read(fd, &word, 8) == 8);
		break;
	case 9:
		alarm(seconds), sigemptyset(&set), sigaddset(&set, SIGALRM);
		CHECK(sigwaitinfo(&set, 0) == SIGALRM);
		break;
	}
	dprintf(1, "%ld woke\n", (long)way);
	return 0;
}

int main(int argc, char **argv) {
	seconds = atoi(argv[1]);
	sigset_t set;
	sigfillset(&set);
	sigprocmask(SIG_BLOCK, &set, 0);
	pthread_t t;
	for (long way = 0; way < 10; way++) pthread_create(&t, 0, sleeper, (void *)way);
	dprintf(1, "ready\n");
	for (char c; read(0, &c, 1) == 1;) if (c == '\n') dprintf(1, "heard\n");
}
