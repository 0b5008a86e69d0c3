// attached WHAT attaches a System V segment, which is "plain", "grown" or "vast", and waits.
#include <sys/shm.h>

int main(int argc, char **argv) {
	int segment = shmget(IPC_PRIVATE, strcmp(argv[1], "vast") ? 5000 : 60L << 40, SHM_NORESERVE | 0600);
	char *p = shmat(segment, 0, 0);
	CHECK(p != MAP_FAILED && shmctl(segment, IPC_RMID, 0) == 0);
	if (!strcmp(argv[1], "grown")) CHECK(mremap(p, 2 * 4096, 3 * 4096, MREMAP_MAYMOVE) != MAP_FAILED);
	dprintf(1, "ready\n");
	pause();
}
