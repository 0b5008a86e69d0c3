// Has a second thread, and executes itself again at SIGUSR1.
static void *idle(void *unused) { for (;;) pause(); }

int main(int argc, char **argv) {
	sigset_t wanted;
	pthread_t thread;
	sigemptyset(&wanted), sigaddset(&wanted, SIGUSR1);
	CHECK(!sigprocmask(SIG_BLOCK, &wanted, 0) && !pthread_create(&thread, 0, idle, 0) && dprintf(1, "intact\n") > 0);
	while (sigwaitinfo(&wanted, 0) < 0) {}
	CHECK(!execv("/proc/self/exe", argv));
}
