// The vDSO's getrandom gives random bytes although a restore finds it at whichever instruction. The argument is the holder.
#include <dlfcn.h>

#include "stepped.h"

static long (*draw)(void *buffer, size_t size, unsigned flags, void *state, size_t state_size);

static void child(void) {
	struct { uint32_t size, prot, flags, reserved[13]; } wants;
	uint64_t n[2];
	CHECK(draw(0, 0, 0, &wants, ~0UL) == 0);
	void *state = mmap(0, 4096, wants.prot, wants.flags, -1, 0);
	CHECK(draw(n, sizeof n, 0, state, wants.size) == sizeof n);
	begin_steps();
	long drawn = draw(n, sizeof n, 0, state, wants.size);
	end_steps();
	// A state that has been wiped gives zeros, or what ChaCha20 makes of a key of zeros.
	CHECK(drawn == sizeof n && n[0] && n[1] && n[0] != 0x903df1a0ade0b876);
}

int main(int argc, char **argv) {
	if ((draw = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_getrandom"))) stop_at_each_step(argv[1], child);
	else ask("stopped");
}
