// The program that makes file calls inside an actor. Package fileop describes its arguments, output and exit codes.
// It uses no library, since the actor may have none. Functions return 0, or a negated errno, unless they say otherwise.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// Failures beyond the kernel's, whose numbers end at 4095.
enum { MISSING = 5000, IRREGULAR };
// A write that is called off ends with this code, and only if it has changed nothing.
enum { EXIT_CALLED_OFF = 128 + SIGTERM };
// MAX_DEPTH keeps a walk within the stack.
enum { MAX_DEPTH = 3000, MAX_LINKS = 40 };

// TRY returns from its function if a step has failed.
#define TRY(step)                    \
  do {                               \
    long result_ = (step);           \
    if (result_ < 0) return result_; \
  } while (0)

// SYS makes a system call with up to five arguments, and again if a signal has interrupted it.
#define SYS(name, ...) SYS_PADDED(SYS_##name, __VA_ARGS__, 0, 0, 0, 0, 0)
#define SYS_PADDED(n, a, b, c, d, e, ...) sys(n, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e))
long sys(long number, long a, long b, long c, long d, long e);

// A path has room for one that the kernel takes, and a further name.
typedef struct {
  size_t len;
  char text[2 * PATH_MAX];
} path;

size_t length(const char *s);
int equal(const char *a, const char *b);
// after returns what follows prefix in s, or NULL.
const char *after(const char *s, const char *prefix);
long append(path *p, const char *s);
long append_number(path *p, unsigned long n);
void shorten(path *p, size_t len);
// base returns the length of p's directory, with its last slash.
size_t base(const path *p);
// follow replaces p with the target of each link at its end. That need not exist.
long follow(path *p);
// find is lstat or, without AT_SYMLINK_NOFOLLOW, stat. It gives -MISSING for a path that leads nowhere.
long find(const char *name, struct stat *st, int flags);

long write_all(int fd, const void *data, size_t size);
// pour copies up to limit bytes, or until the end.
long pour(int from, int to, size_t limit);
// each_entry calls visit for all in a directory, and returns the first failure.
long each_entry(int dir, long (*visit)(int dir, const char *name, int depth), int depth);
// each_attribute calls visit for the extended attributes of a file, or of a link itself, that can be read.
void each_attribute(const char *file, void (*visit)(const char *name, const char *value, size_t size, const void *arg), const void *arg);

long op_read(path *p);
long op_stat(path *p);
long op_list(path *p, int depth);
long op_write(path *p, char *attributes);
long op_mkdir(path *p);
long op_remove(path *p);
long op_rename(path *from, path *to);
// temporary names a file beside p. Each call gives another name.
long temporary(path *name, const path *p);
