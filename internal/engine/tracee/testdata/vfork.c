// Stays in a vfork until a line of input comes, while another thread sleeps in epoll_wait.
static void *wait_in_epoll(void *arg) {
	CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1) == 1);
	return 0;
}

int main(void) {
	char c;
	pthread_create(&(pthread_t){0}, 0, wait_in_epoll, 0);
	if (!vfork()) _exit(write(1, "intact\n", 7) != 7 || read(0, &c, 1) != 1);
	while (dprintf(1, "intact\n"), read(0, &c, 1) == 1) {}
}
