// The entry point, which picks the operation and turns its result into an exit code.
#include "program.h"

// expand sets p to name, with a leading ~ replaced by the user's home.
static long expand(path *p, const char *name, char **env) {
  if (!equal(name, "~") && !after(name, "~/")) return append(p, name);
  for (const char *home; *env; env++) {
    if ((home = after(*env, "HOME=")) && *home) return append(p, home) ?: append(p, name + 1);
  }
  return -EINVAL;
}

static long run(const char *op, const char *name, char *extra, char **env) {
  static path p, to;
  TRY(expand(&p, name, env));
  if (equal(op, "read")) return op_read(&p);
  if (equal(op, "stat")) return op_stat(&p);
  if (equal(op, "write")) return op_write(&p, extra);
  if (equal(op, "mkdir")) return op_mkdir(&p);
  if (equal(op, "remove")) return op_remove(&p);
  if (equal(op, "rename")) return expand(&to, extra, env) ?: op_rename(&p, &to);
  if (!equal(op, "list")) return -ENOSYS;
  int depth = 0;
  while (*extra && depth < MAX_DEPTH) depth = 10 * depth + *extra++ - '0';
  return op_list(&p, depth);
}

// Codes 126 to 192 are left to shells and signals.
static int exit_code(long failure) {
  if (failure == 0) return 0;
  if (failure >= MISSING) return 44 + failure - MISSING;
  if (failure < 62) return 64 + failure;
  return failure < 125 ? 131 + failure : 64 + EIO;
}

__attribute__((used)) static void start(long *stack) {
  char **args = (char **)(stack + 1);
  struct rlimit files;
  SYS(prctl, PR_SET_NAME, "stet-files");
  if (SYS(getrlimit, RLIMIT_NOFILE, &files) == 0) {  // A walk holds each directory above it open.
    files.rlim_cur = files.rlim_max;
    SYS(setrlimit, RLIMIT_NOFILE, &files);
  }
  SYS(exit_group, exit_code(stack[0] == 4 ? -run(args[1], args[2], args[3], args + 5) : EINVAL));
}

__attribute__((naked)) void _start(void) { __asm__("mov %rsp, %rdi; call start; ud2"); }
