// The work passes from thread to thread and from parent to child, so one descendant always lives.
static void *work(void *arg) {
	for (unsigned n = (uintptr_t)arg;; n++) {
		if (n % 3) pthread_create(&(pthread_t){0}, 0, work, (void *)(uintptr_t)n + 1), syscall(SYS_exit, 0);
		if (fork()) _exit(0);
		usleep(n % 7 * 100);
	}
}

int main(void) {
	prctl(PR_SET_CHILD_SUBREAPER, 1);
	if (!fork()) work(0);
	dprintf(1, "running\n");
	while (wait(0) > 0) {}
	CHECK(!"a descendant is left");
}
