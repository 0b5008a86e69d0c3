// Starts the given numbers of processes and of threads in each, which all sleep.
static void *idle(void *arg) { for (;;) pause(); }

int main(int argc, char **argv) {
	int ready[2];
	char c;
	CHECK(pipe(ready) == 0);
	for (int p = 0; p < atoi(argv[1]); p++)
		if (!fork()) {
			pthread_attr_t small;
			pthread_attr_init(&small);
			pthread_attr_setstacksize(&small, 65536);
			for (int i = 1; i < atoi(argv[2]); i++) CHECK(pthread_create(&(pthread_t){0}, &small, idle, 0) == 0);
			CHECK(write(ready[1], "", 1) == 1);
			idle(0);
		} else {
			CHECK(read(ready[0], &c, 1) == 1);
		}
	dprintf(1, "ready\n");
	idle(0);
}
