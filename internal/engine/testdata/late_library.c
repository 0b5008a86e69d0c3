// Built as a library, it makes the first call of a function with every vector register in use.
// Built as a program, it loads that library once it has read a line.
#ifdef LIBRARY
int first_call(void) {
	volatile char frame[4096];
	for (size_t i = 0; i < sizeof frame; i++) frame[i] = 1;
	__asm__ volatile("vpternlogd $0xff, %zmm31, %zmm31, %zmm31; vmovdqa64 %zmm31, %zmm15");
	getpgrp();
	for (size_t i = 0; i < sizeof frame; i++) CHECK(frame[i] == 1);
	return 1;
}

__attribute__((constructor)) static void loaded(void) { CHECK(first_call()); }
#else
#include <dlfcn.h>

int main(void) {
	char c;
	CHECK(write(1, "ready\n", 6) == 6 && read(0, &c, 1) == 1);
	CHECK(dlopen("/app/late.so", RTLD_LAZY) != NULL);
	CHECK(write(1, "survived\n", 9) == 9);
}
#endif
