// Built as a library, it waits for a line in the middle of a function's first call, with the
// registers saved as a processor with MPX saves them. Built as a program, it loads that library.
static void await(const char *word) {
	char c;
	CHECK(dprintf(1, "%s\n", word) > 0 && read(0, &c, 1) == 1);
}

#ifdef LIBRARY
enum { HEADER = 512, BOUNDS = 832, BOUNDS_SIZE = 64, AVX512_SIZE = 1600, BOUNDS_BIT = 1 << 3, AVX512_BIT = 1 << 5 };

static void nothing(uint64_t mark) {}

static void *choose(void) {
	char *area = (char *)((uintptr_t)__builtin_frame_address(0) & -64);
	volatile uint64_t *header;
	// The trampoline has put the first arguments just before its area.
	while (((uint64_t *)area)[-4] != 0x5eed5eed5eed) area += 64;
	header = (uint64_t *)(area + HEADER);
	CHECK(header[1] >> 63);
	if (header[1] & AVX512_BIT) {
		memmove(area + BOUNDS + BOUNDS_SIZE, area + BOUNDS, AVX512_SIZE);
		memset(area + BOUNDS, 0, BOUNDS_SIZE);
	}
	header[1] |= BOUNDS_BIT;
	await("binding");
	return nothing;
}

void chosen(uint64_t) __attribute__((ifunc("choose")));

void first_call(int wide) {
	static uint64_t in[8] = {1, 2, 3, 4, 5, 6, 7, 8}, out[8];
	if (wide) __asm__ volatile("vmovdqu64 %0, %%zmm1" : : "m"(in));
	else __asm__ volatile("movdqu %0, %%xmm1" : : "m"(in));
	chosen(0x5eed5eed5eed);
	if (wide) __asm__ volatile("vmovdqu64 %%zmm1, %0" : "=m"(out));
	else __asm__ volatile("movdqu %%xmm1, %0" : "=m"(out));
	CHECK(!memcmp(in, out, wide ? 64 : 16));
}
#else
#include <dlfcn.h>
#include <sys/auxv.h>

// fill_padding makes the loader's code reach the end of its last page.
static void fill_padding(void) {
	Elf64_Ehdr *loader = (void *)getauxval(AT_BASE);
	Elf64_Phdr *text = (void *)((char *)loader + loader->e_phoff);
	while (!(text->p_flags & PF_X)) text++;
	CHECK(pwrite(open("/proc/self/mem", O_WRONLY), "\xc3", 1, ((off_t)loader + text->p_vaddr + text->p_memsz - 1) | 4095) == 1);
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "full")) fill_padding();
	await("ready");
	void (*first_call)(int) = dlsym(dlopen("/app/bound.so", RTLD_LAZY), "first_call");
	CHECK(first_call != NULL);
	first_call(__builtin_cpu_supports("avx512f"));
	CHECK(dprintf(1, "survived\n") > 0);
}
#endif
