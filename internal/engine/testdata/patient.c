// Waits in epoll for an hour, with SIGUSR1 blocked.
int main(void) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, 0);
	int poller = epoll_create1(0);
	dprintf(1, "waiting\n");
	epoll_wait(poller, &(struct epoll_event){0}, 1, 3600000);
}
