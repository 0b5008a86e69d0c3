// It has a generator's flag, which is set up as BoringSSL and AWS-LC do it, and an equal one of its own. For each line it prints both.
// With BORROWED it has nothing else of those libraries. With ACCESSOR the pointer is reached through a function, as in their FIPS builds.
static volatile char *generators, *own;

#ifndef BORROWED
const char *message = "entropy fill failed";
#endif

#ifdef ACCESSOR
__attribute__((noipa)) static volatile char **accessor(void) { return &generators; }
#else
#define accessor() &generators
#endif

static char *new_page(void) { return (char *)mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096; }

__attribute__((noipa)) static void set_up_generator(char *page) {
	if (madvise(page, 4096, -1) == 0 || madvise(page, 4096, MADV_WIPEONFORK) != 0) return;
	*page = 1;
	*(accessor()) = page;
}

int main(void) {
	set_up_generator(new_page());
	CHECK(!madvise((void *)(own = new_page()), 4096, MADV_WIPEONFORK));
	*own = 1;
	for (dprintf(1, "ready\n"); read(0, &(char){0}, 1) == 1;) {
		int was = *generators;
		*generators = 1; // A cut may follow the line at once.
		dprintf(1, "%d %d\n", was, *own);
	}
}
