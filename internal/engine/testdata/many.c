// Makes as many things of one kind as its arguments say, and sleeps.
#include <sys/msg.h>
#include <sys/sem.h>

static void *idle(void *arg) { for (;;) pause(); }

int main(int argc, char **argv) {
	pthread_attr_t small;
	pthread_attr_init(&small);
	pthread_attr_setstacksize(&small, 65536);
	const char *kind = argv[1];
	for (int i = 0; i < atoi(argv[2]); i++) {
		timer_t timer;
		if (!strcmp(kind, "threads")) CHECK(pthread_create(&(pthread_t){0}, &small, idle, 0) == 0);
		if (!strcmp(kind, "processes") && !fork()) idle(0);
		if (!strcmp(kind, "sessions") && !fork()) setsid(), idle(0);
		if (!strcmp(kind, "programs") && !fork()) execlp("sleep", "sleep", "9999", NULL);
		if (!strcmp(kind, "zombies") && !fork()) _exit(0);
		if (!strcmp(kind, "queues")) CHECK(msgsnd(msgget(IPC_PRIVATE, 0600), (long[]){1, 2}, 8, 0) == 0);
		if (!strcmp(kind, "timers"))
			CHECK(timer_create(CLOCK_REALTIME, 0, &timer) == 0 && timer_settime(timer, 0, &(struct itimerspec){.it_value = {9999}}, 0) == 0);
		if (!strcmp(kind, "semaphores")) { // As a database has them: each of its processes uses a set.
			int id = semget(IPC_PRIVATE, 17, 0600);
			CHECK(semop(id, &(struct sembuf){0, 1, 0}, 1) == 0);
			if (!fork()) idle(0);
		}
	}
	usleep(200000);
	dprintf(1, "ready\n");
	idle(0);
}
