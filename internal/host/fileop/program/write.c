// The operations that make a file or a directory.
#include "program.h"

// make_directories makes the first len bytes of p a directory.
static long make_directories(path *p, size_t len) {
  for (size_t end = 1; end <= len; end++) {
    char next = p->text[end];
    if (end < len && next != '/') continue;
    struct stat st;
    p->text[end] = 0;
    long result = SYS(mkdir, p->text, 0777);
    if (result < 0 && find(p->text, &st, 0) == 0) result = S_ISDIR(st.st_mode) ? 0 : -ENOTDIR;
    p->text[end] = next;
    TRY(result);
  }
  return 0;
}

long op_mkdir(path *p) { return make_directories(p, p->len); }

// The new file is filled at this path. It is empty until the file is this process's.
static path filling;

static void call_off(int signal __attribute__((unused))) {
  SYS(unlink, filling.text);
  SYS(exit_group, EXIT_CALLED_OFF);
}

static void on_signal(int signal, void (*handler)(int)) {
  const unsigned long restorer = 0x04000000;  // The kernel insists on one, though the handler never returns.
  SYS(rt_sigaction, signal, ((unsigned long[]){(unsigned long)handler, restorer, 0, -1}), 0, 8);
}

// hold_signals keeps the write from being called off, or lets that happen again.
static void hold_signals(int how) { SYS(rt_sigprocmask, how, (unsigned long[]){1 << (SIGTERM - 1) | 1 << (SIGHUP - 1)}, 0, 8); }

static int hex_digit(char c) { return c <= '9' ? c - '0' : c - 'a' + 10; }

// set_attributes takes words of the form NAME= or NAME=0xHEX, and decodes them in place.
static long set_attributes(int fd, char *words) {
  while (*words) {
    char *name = words, *value;
    size_t size = 0;
    while (*words && *words != '=') words++;
    if (*words) *words++ = 0;
    value = words;
    if (after(words, "0x")) words += 2;
    for (; *words && *words != ' ' && words[1]; words += 2) value[size++] = hex_digit(words[0]) << 4 | hex_digit(words[1]);
    if (*words) words++;
    TRY(SYS(fsetxattr, fd, name, value, size, 0));
  }
  return 0;
}

// look sets old to the state of the file that is to be replaced, if there is one.
static long look(const path *p, struct stat *old) {
  long result = find(p->text, old, 0);
  if (result == 0 && !S_ISREG(old->st_mode)) return -IRREGULAR;
  return result == -MISSING ? 0 : result;
}

// inherit gives a file the owner and mode of old. Only root can keep another's file theirs, and set-id bits stay only with the owner.
static long inherit(int fd, const struct stat *old) {
  int owned = SYS(fchown, fd, old->st_uid, old->st_gid) == 0;
  return SYS(fchmod, fd, old->st_mode & (owned ? 07777 : 01777));
}

long op_write(path *p, char *attributes) {
  struct stat old = {.st_mode = 0};
  long fd;
  on_signal(SIGTERM, call_off);
  on_signal(SIGHUP, call_off);
  TRY(follow(p));
  if (base(p) == p->len) return -IRREGULAR;
  TRY(look(p, &old));
  TRY(make_directories(p, base(p)));
  hold_signals(SIG_BLOCK);
  do {
    TRY(temporary(&filling, p));
    fd = SYS(open, filling.text, O_WRONLY | O_CREAT | O_EXCL, old.st_mode ? 0600 : 0666);
  } while (fd == -EEXIST);
  TRY(fd);
  hold_signals(SIG_UNBLOCK);
  long result = pour(0, fd, SIZE_MAX) ?: set_attributes(fd, attributes) ?: look(p, &old);
  if (result == 0 && old.st_mode) result = inherit(fd, &old);
  hold_signals(SIG_BLOCK);  // From here on the exit code is that of the rename.
  result = result ?: SYS(close, fd) ?: SYS(rename, filling.text, p->text);
  if (result < 0) SYS(unlink, filling.text);
  return result == -EISDIR ? -IRREGULAR : result;
}
