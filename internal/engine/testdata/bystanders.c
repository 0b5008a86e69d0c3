// The first thread has a child and never sleeps. The others wait in calls that any wake would make fail.
static void *bystander(void *arg) {
	sigset_t none;
	sigemptyset(&none);
	CHECK((arg ? epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1) : sigwaitinfo(&none, 0)) >= 0);
	return 0;
}

int main(int argc, char **argv) {
	if (!fork()) for (;;) pause();
	for (long i = 0; i < atoi(argv[1]); i++) CHECK(pthread_create(&(pthread_t){0}, 0, bystander, (void *)i) == 0);
	dprintf(1, "running\n");
	while (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0) sched_yield();
	_exit(0);
}
