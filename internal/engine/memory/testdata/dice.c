// Prints a random number once it gets a line. Where the vDSO has getrandom, a C library keeps
// that generator's state in droppable memory, which must come back empty.
#include <sys/random.h>

int main(void) {
	enum { droppable = 8 };
	uint64_t n, *state = mmap(0, 4096, PROT_READ | PROT_WRITE, droppable | MAP_ANONYMOUS, -1, 0);
	CHECK(getrandom(&n, sizeof n, 0) == sizeof n);
	if (state != MAP_FAILED) *state = 1;
	dprintf(1, "ready\n");
	CHECK(read(0, &n, 1) == 1 && getrandom(&n, sizeof n, 0) == sizeof n && (state == MAP_FAILED || !*state));
	dprintf(1, "%lx\n", n);
}
