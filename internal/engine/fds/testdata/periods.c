// A repeating timerfd that is an hour overdue at its restore counts those periods, and keeps its phase.
#include <sys/timerfd.h>

enum { PERIOD = 1000 };

int main(void) {
	uint64_t periods;
	struct itimerspec left;
	int fd = timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK);
	CHECK(timerfd_settime(fd, 0, &(struct itimerspec){{PERIOD}, {PERIOD}}, 0) == 0);
	ask("ready");
	CHECK(read(fd, &periods, 8) == 8 && periods == 3);
	CHECK(timerfd_gettime(fd, &left) == 0 && left.it_value.tv_sec <= 400 && left.it_interval.tv_sec == PERIOD);
}
