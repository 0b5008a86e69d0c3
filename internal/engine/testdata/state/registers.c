// General, flag, x87 and vector registers keep their values in a thread that never sleeps.
static atomic_int stop, started;
static __thread int local = 5;

static void *spin(void *arg) {
	unsigned char in[64], out[64] = {0};
	uint64_t regs[6], carry = 0;
	long double x87 = 0, pi = 3.14159265358979323846L;
	unsigned mxcsr = 0x7f80, mxcsr2;
	for (int i = 0; i < 64; i++) in[i] = i * 7 + 1;
	local = 6;
	int wide = __builtin_cpu_supports("avx512f") ? 2 : __builtin_cpu_supports("avx") ? 1 : 0;
	__asm__ volatile("ldmxcsr %0; movups %1, %%xmm15" ::"m"(mxcsr), "m"(in) : "xmm15");
	if (wide == 1) __asm__ volatile("vmovdqu %0, %%ymm15" ::"m"(in));
	if (wide == 2) __asm__ volatile("vmovdqu64 %0, %%zmm31" ::"m"(in));
	started = 1;
	__asm__ volatile("fldt %[pi]; mov $11, %%eax; mov $12, %%edx; mov $13, %%edi; mov $14, %%r10d; mov $15, %%r11d; mov $16, %%r9d; stc\n"
		"1: mov %[stop], %%ecx; jrcxz 1b\n"
		"setc %[carry]; fstpt %[x87]; mov %%rax, (%[r]); mov %%rdx, 8(%[r]); mov %%rdi, 16(%[r]); mov %%r10, 24(%[r]); mov %%r11, 32(%[r]); mov %%r9, 40(%[r])"
		: [carry] "+m"(carry), [x87] "=m"(x87) : [r] "b"(regs), [stop] "m"(stop), [pi] "m"(pi)
		: "rax", "rcx", "rdx", "rdi", "r9", "r10", "r11", "memory", "cc");
	__asm__ volatile("stmxcsr %0; movups %%xmm15, %1" : "=m"(mxcsr2), "=m"(out));
	if (wide == 1) __asm__ volatile("vmovdqu %%ymm15, %0" : "=m"(out));
	if (wide == 2) __asm__ volatile("vmovdqu64 %%zmm31, %0" : "=m"(out));
	for (int i = 0; i < 6; i++) CHECK(regs[i] == 11 + i);
	CHECK(carry == 1 && x87 == pi && mxcsr2 == mxcsr && local == 6);
	CHECK(memcmp(in, out, 16 << wide) == 0);
	return 0;
}

int main(void) {
	pthread_t t;
	CHECK(pthread_create(&t, 0, spin, 0) == 0);
	while (!started) sched_yield();
	checkpoint();
	checkpoint();
	stop = 1;
	CHECK(pthread_join(t, 0) == 0 && local == 5);
}
