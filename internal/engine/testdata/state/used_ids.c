// The id of a removed timer or System V object does not come to name a later one.
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

static int create(int kind) {
	int id = -1;
	if (kind == 0) id = semget(IPC_PRIVATE, 1, 0600);
	if (kind == 1) id = msgget(IPC_PRIVATE, 0600);
	if (kind == 2) id = shmget(IPC_PRIVATE, 1, 0600);
	if (kind == 3) CHECK(syscall(SYS_timer_create, CLOCK_MONOTONIC, NULL, &id) == 0);
	CHECK(id >= 0);
	return id;
}

static int use_up(int kind) {
	int id = create(kind);
	CHECK((kind == 0 ? semctl(id, 0, IPC_RMID) : kind == 1 ? msgctl(id, IPC_RMID, NULL) : kind == 2 ? shmctl(id, IPC_RMID, NULL) : syscall(SYS_timer_delete, id)) == 0);
	return id;
}

int main(void) {
	// With no object left; with the last one left; beyond the 64 at which the kernel wraps when there are few; and after many wraps.
	for (int round = 0; round < 4; round++) {
		int last[4];
		for (int kind = 0; kind < 4; kind++)
			for (int i = 0; i < (int[]){1, 1, 100, 20000}[round]; i++) last[kind] = round % 3 ? create(kind) : use_up(kind);
		checkpoint();
		checkpoint();
		for (int kind = 0; kind < 4; kind++) CHECK(use_up(kind) > last[kind]);
	}
}
