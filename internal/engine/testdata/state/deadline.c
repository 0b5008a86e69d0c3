// A timeout ends on time even when the only cut comes late in it. The clocks are compared
// through the order of two timeouts, so a slow machine cannot fail the test.
static atomic_int ended;

static void *wait_in_epoll(void *arg) {
	CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 4000) == 0);
	ended = 1;
	return 0;
}

int main(void) {
	pthread_t t;
	pthread_create(&t, 0, wait_in_epoll, 0);
	sleep(3);
	cut();
	sleep(3); // A timeout that had started afresh would have a second left after this.
	CHECK(ended);
}
