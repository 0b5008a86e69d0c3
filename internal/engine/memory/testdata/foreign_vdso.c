// A vDSO of another build: its functions lie elsewhere, and give answers that no host does.
long __vdso_time(long *t) { return -1; }
long __vdso_getcpu(unsigned *cpu, unsigned *node, void *unused) { return -1; }
long __vdso_clock_gettime(int clock, struct timespec *t) { return -1; }
long __vdso_gettimeofday(struct timeval *t, void *zone) { return -1; }
long __vdso_getrandom(void *buf, size_t n, unsigned flags, void *state, size_t size) { return -1; }
