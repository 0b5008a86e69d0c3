// beyond makes a few objects. For each line "FILE VALUE" it then writes that limit under /proc/sys, and says "set".
#include <mqueue.h>
#include <sys/msg.h>
#include <sys/sem.h>

int main(void) {
	struct { long type; char text[100]; } m = {1, "text"};
	int queue = msgget(IPC_PRIVATE, 0600);
	CHECK(!msgsnd(queue, &m, 100, 0) && !msgsnd(queue, &m, 50, 0) && semget(IPC_PRIVATE, 3, 0600) >= 0);
	CHECK(!semop(semget(IPC_PRIVATE, 5, 0600), &(struct sembuf){4, 3, SEM_UNDO}, 1));
	CHECK(mq_open("/gone", O_RDWR | O_CREAT, 0600, NULL) >= 0 && !mq_unlink("/gone") && mq_open("/a", O_CREAT, 0600, NULL) >= 0);
	CHECK(!chdir("/proc/sys"));
	for (char name[64], value[64]; scanf("%63s %63[^\n]", name, value) == 2; dprintf(1, "set\n")) {
		int fd = open(name, O_WRONLY);
		CHECK(write(fd, value, strlen(value)) > 0 && !close(fd));
	}
}
