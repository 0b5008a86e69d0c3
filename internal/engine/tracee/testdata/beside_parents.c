// The first thread waits for input. The others have children, and keep looking for signals, so they take one that it was woken for.
static atomic_int parents;

static void *parent(void *unused) {
	sigset_t all, none;
	sigfillset(&all), sigemptyset(&none);
	if (!fork()) pause();
	for (parents++;;) sigprocmask(SIG_SETMASK, &all, 0), sigprocmask(SIG_SETMASK, &none, 0);
}

int main(void) {
	enum { threads = 4 };
	int epoll = epoll_create1(0);
	for (int i = 0; i < threads; i++) CHECK(!pthread_create(&(pthread_t){0}, 0, parent, 0));
	while (parents < threads) usleep(1000);
	dprintf(1, "running\n");
	CHECK(!epoll_ctl(epoll, EPOLL_CTL_ADD, 0, &(struct epoll_event){EPOLLIN}) && epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) == 1);
}
