// The program in cut.zip. It uses no library and no newer instruction, so its cut runs on any host.
// Build: cc -O1 -static -nostdlib -fno-stack-protector -Wl,-z,max-page-size=4096 -s
#include <asm/unistd.h>

static long call(long n, long a, long b, long c, long d, long e, long f) {
  register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
  __asm__ volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return n;
}
#define SYS(name, a, b, c) call(__NR_##name, (long)(a), (long)(b), (long)(c), 0, 0, 0)

static char text[64];

static void show(int fd) { SYS(write, 1, text, SYS(read, fd, text, sizeof text)); }

static char *map(int flags, const char *content) {
  char *p = (char *)call(__NR_mmap, 0, 4096, 3, 0x20 | flags, -1, 0);
  for (int i = 0; i < 7; i++) p[i] = content[i];
  return p;
}

void _start(void) {
  int pipe[2], pair[2], status = 0;
  char *private = map(2, "memory "), *shared = map(1, "shared ");
  SYS(pipe, pipe, 0, 0);
  SYS(write, pipe[1], "pipe ", 5);
  call(__NR_socketpair, 1, 1, 0, (long)pair, 0, 0);
  SYS(write, pair[1], "socket ", 7);
  int file = SYS(open, "file", 0102, 0644);
  SYS(write, file, "a file ", 7);
  SYS(lseek, file, 2, 0);
  long child = SYS(fork, 0, 0, 0);
  if (child == 0) {
    SYS(read, pair[1], text, 1);
    SYS(write, 1, "child ", 6);
    SYS(exit, 0, 0, 0);
  }
  SYS(write, 1, "ready\n", 6);
  SYS(read, 0, text, 1); // The cut is here.
  SYS(write, 1, private, 7);
  SYS(write, 1, shared, 7);
  show(pipe[0]);
  show(pair[0]);
  show(file);
  SYS(write, pair[0], "x", 1);
  SYS(exit, SYS(wait4, child, &status, 0) != child || status, 0, 0);
}
