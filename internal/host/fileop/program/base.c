// What a C library would provide.
#include "program.h"

long sys(long number, long a, long b, long c, long d, long e) {
  long result;
  do {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8) : "rcx", "r11", "memory");
  } while (result == -EINTR && number != SYS_close);
  return result;
}

size_t length(const char *s) {
  size_t n = 0;
  while (s[n]) n++;
  return n;
}

const char *after(const char *s, const char *prefix) {
  while (*prefix) {
    if (*s++ != *prefix++) return NULL;
  }
  return s;
}

int equal(const char *a, const char *b) { return (a = after(a, b)) && !*a; }

void shorten(path *p, size_t len) { p->text[p->len = len] = 0; }

long append(path *p, const char *s) {
  if (p->len + length(s) >= sizeof p->text) return -ENAMETOOLONG;
  while ((p->text[p->len] = *s++)) p->len++;
  return 0;
}

long append_number(path *p, unsigned long n) {
  if (n >= 10) TRY(append_number(p, n / 10));
  return append(p, (char[]){'0' + n % 10, 0});
}

size_t base(const path *p) {
  size_t n = p->len;
  while (n > 0 && p->text[n - 1] != '/') n--;
  return n;
}

long follow(path *p) {
  static char target[PATH_MAX + 1];
  for (int links = 0; links < MAX_LINKS; links++) {
    long n = SYS(readlink, p->text, target, PATH_MAX);
    if (n < 0) return 0;
    target[n] = 0;
    shorten(p, target[0] == '/' ? 0 : base(p));
    TRY(append(p, target));
  }
  return -ELOOP;
}

long find(const char *name, struct stat *st, int flags) {
  long result = SYS(newfstatat, AT_FDCWD, name, st, flags);
  return result == -ENOENT || result == -ENOTDIR || result == -ELOOP || result == -ENAMETOOLONG ? -MISSING : result;
}

long write_all(int fd, const void *data, size_t size) {
  for (long n; size > 0; data += n, size -= n) TRY(n = SYS(write, fd, data, size));
  return 0;
}

long pour(int from, int to, size_t limit) {
  static char buffer[128 << 10];
  for (long n = 1; n > 0 && limit > 0; limit -= n) {
    TRY(n = SYS(read, from, buffer, limit < sizeof buffer ? limit : sizeof buffer));
    TRY(write_all(to, buffer, n));
  }
  return 0;
}

long each_entry(int dir, long (*visit)(int dir, const char *name, int depth), int depth) {
  _Alignas(struct dirent64) char entries[2048];
  long size, failure = 0;
  if (depth > MAX_DEPTH) return -ELOOP;
  while ((size = SYS(getdents64, dir, entries, sizeof entries)) > 0) {
    for (struct dirent64 *e = (void *)entries; (char *)e < entries + size; e = (void *)e + e->d_reclen) {
      long result = equal(e->d_name, ".") || equal(e->d_name, "..") ? 0 : visit(dir, e->d_name, depth);
      failure = failure ?: result;
    }
  }
  return failure ?: size == -ENOENT ? 0 : size;  // It may have been removed meanwhile.
}

void each_attribute(const char *file, void (*visit)(const char *name, const char *value, size_t size, const void *arg), const void *arg) {
  static char names[XATTR_LIST_MAX], value[XATTR_SIZE_MAX];
  long all = SYS(llistxattr, file, names, sizeof names);
  for (long at = 0; at < all; at += length(names + at) + 1) {
    long size = SYS(lgetxattr, file, names + at, value, sizeof value);
    if (size >= 0) visit(names + at, value, size, arg);
  }
}

long temporary(path *name, const path *p) {
  static unsigned long made;
  shorten(name, 0);
  TRY(append(name, p->text));
  shorten(name, base(p));
  return append(name, ".stet-write-") ?: append_number(name, SYS(getpid, 0) + (made++ << 22));
}
