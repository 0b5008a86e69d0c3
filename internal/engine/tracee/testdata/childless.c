// Answers each line of input if it has no child, not even a hidden one.
static void *idle(void *unused) { for (;;) pause(); }

int main(void) {
	pthread_create(&(pthread_t){0}, 0, idle, 0);
	for (char c; dprintf(1, "intact\n"), read(0, &c, 1) == 1;)
		CHECK(waitpid(-1, 0, __WALL | WNOHANG) < 0 && errno == ECHILD);
}
