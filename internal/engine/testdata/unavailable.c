// Whatever a program is granted of these can be saved. None of them may be granted, then.
#include <pty.h>
#include <sys/shm.h>

int main(void) {
	enum { HUGE = 2 << 20, REQUEST = 0x1023, TILES = 18, TAG_ADDRESSES = 0x4002, SHADOW_STACK = 0x5001, N_NULL = 27 };
	int master, slave, discipline = N_NULL;
	// Without a reservation, these succeed on a host that has no huge pages.
	CHECK(mmap(0, HUGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_HUGETLB | MAP_NORESERVE, -1, 0) == MAP_FAILED && errno == ENOMEM);
	CHECK(shmget(IPC_PRIVATE, HUGE, SHM_HUGETLB | SHM_NORESERVE | 0600) < 0 && errno == ENOMEM);
	CHECK(memfd_create("huge", MFD_HUGETLB) < 0 && errno == EINVAL);
	CHECK(openpty(&master, &slave, 0, 0, 0) == 0 && ioctl(slave, TIOCSETD, &discipline) < 0 && errno == EINVAL);
	uint64_t scan[12] = {sizeof scan};
	int pagemap = open("/proc/self/pagemap", O_RDONLY);
	CHECK(ioctl(pagemap, _IOWR('f', 16, scan), scan) < 0 && errno == ENOTTY && close(pagemap) == 0);
	int stream = socket(AF_INET, SOCK_STREAM, 0);
	CHECK(setsockopt(stream, SOL_SOCKET, SO_ZEROCOPY, &(int){1}, sizeof(int)) < 0 && errno == ENOPROTOOPT);
	CHECK(syscall(SYS_arch_prctl, REQUEST, TILES) < 0 && errno == EINVAL);
	CHECK(syscall(SYS_arch_prctl, TAG_ADDRESSES, 6) < 0 && errno == EINVAL);
	CHECK(syscall(SYS_arch_prctl, SHADOW_STACK, 1) < 0 && errno == EINVAL);
	CHECK(shmget(IPC_PRIVATE, HUGE, 0600) >= 0 && memfd_create("plain", MFD_CLOEXEC) >= 0 && ioctl(slave, TIOCGETD, &discipline) == 0);
	checkpoint();
}
