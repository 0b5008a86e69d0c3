// A libcrypto.so that is cut while the loader relocates it, and with MAIN a program that calls it.
#ifdef MAIN
int draw(void);
int main(void) { CHECK(draw() > 0); }
#else
__asm__(".text; .fill 0x100000, 1, 0xcc"); // No smaller one is taken for OpenSSL.

static long raw(long nr, long fd, const void *bytes, long length) {
	__asm__ volatile("syscall" : "+a"(nr) : "D"(fd), "S"(bytes), "d"(length) : "rcx", "r11", "memory");
	return nr;
}

static void nothing(void) {}

// The loader runs this before it relocates the slot of getpid.
static void (*resolve(void))(void) {
	char c;
	raw(SYS_write, 1, "<<checkpoint>>\n", 15), raw(SYS_read, 0, &c, 1);
	return nothing;
}

static void chosen(void) __attribute__((ifunc("resolve")));
static void (*volatile early)(void) = chosen;

int draw(void) { return early(), getpid(); }
#endif
