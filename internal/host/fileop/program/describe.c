// The operations that change nothing.
#include "program.h"

long op_read(path *p) {
  struct stat st;
  TRY(find(p->text, &st, 0));
  if (!S_ISREG(st.st_mode)) return -IRREGULAR;
  long fd = SYS(open, p->text, O_RDONLY | O_NOCTTY);
  return fd < 0 ? fd : pour(fd, 1, SIZE_MAX);
}

static struct {
  size_t len;
  long failure;
  char data[64 << 10];
} out;

static long flush(void) {
  out.failure = out.failure ?: write_all(1, out.data, out.len);
  out.len = 0;
  return out.failure;
}

static void put(const void *data, size_t size) {
  for (const char *c = data; size-- > 0; out.data[out.len++] = *c++) {
    if (out.len == sizeof out.data) flush();
  }
}

static void put_field(const void *data, uint32_t size) {
  put(&size, sizeof size);
  put(data, size);
}

static void put_text(const char *s) { put_field(s, length(s)); }

// A names holds /etc/passwd or /etc/group, and the last name that was looked up there.
typedef struct {
  int loaded;
  unsigned id;
  const char *name;
  size_t name_len;
  char text[4 << 20];
} names;

// put_name puts the name of an id, which is empty if it has none.
static void put_name(names *n, const char *file, unsigned id) {
  struct stat st;
  if (!n->loaded && find(file, &st, 0) == 0 && S_ISREG(st.st_mode)) {
    long fd = SYS(open, file, O_RDONLY | O_NONBLOCK);
    SYS(read, fd, n->text, sizeof n->text - 1);
    SYS(close, fd);
  }
  if (!n->loaded || n->id != id) {
    n->loaded = 1, n->id = id, n->name_len = 0;
    for (const char *line = n->text, *c = line; *line && !n->name_len; line = c += *c != 0) {
      size_t len = 0, digits = 0;
      unsigned long number = 0;
      for (int field = 0; *c && *c != '\n'; c++) {
        if (*c == ':') {
          field++;
        } else if (field == 0) {
          len++;
        } else if (field == 2) {
          number = 10 * number + *c - '0', digits++;
        }
      }
      if (digits > 0 && number == id) n->name = line, n->name_len = len;
    }
  }
  put_field(n->name, n->name_len);
}

static void put_attribute(const char *name, const char *value, size_t size, const void *prefix) {
  if (after(name, prefix)) {
    put_text(name);
    put_field(value, size);
  }
}

// put_file describes the file at here, under that name.
static void put_file(const char *name, const char *here, const struct stat *st) {
  static names users, groups;
  uint64_t numbers[] = {st->st_mode, st->st_size, st->st_ino, st->st_uid, st->st_gid, st->st_mtim.tv_sec, st->st_mtim.tv_nsec};
  put_field(numbers, sizeof numbers);
  put_text(name);
  put_name(&users, "/etc/passwd", st->st_uid);
  put_name(&groups, "/etc/group", st->st_gid);
  each_attribute(here, put_attribute, "user.stet.");
  put_text("");
}

static long working_directory(path *p) {
  long size = SYS(getcwd, p->text, sizeof p->text);
  shorten(p, size > 0 ? size - 1 : 0);
  return size < 0 ? size : 0;
}

// put_absolute puts p, after the working directory if it begins there.
static long put_absolute(const path *p) {
  static path whole;
  shorten(&whole, 0);
  if (p->text[0] != '/') TRY(working_directory(&whole) ?: append(&whole, whole.len > 1 ? "/" : ""));
  TRY(append(&whole, p->text));
  put_text(whole.text);
  return 0;
}

// put_target puts the absolute path, free of links, at which a link ends. It changes the working directory.
static long put_target(path *p) {
  static path name;
  TRY(follow(p));
  if (SYS(chdir, p->text) < 0) {
    TRY(append(&name, p->text + base(p)));
    shorten(p, base(p));
    if (p->len > 0) TRY(SYS(chdir, p->text));
    return put_absolute(&name);
  }
  TRY(working_directory(&name));
  return put_absolute(&name);
}

long op_stat(path *p) {
  struct stat st;
  TRY(find(p->text, &st, AT_SYMLINK_NOFOLLOW));
  TRY(put_absolute(p));
  int link = S_ISLNK(st.st_mode);
  if (!link || put_target(p) < 0) put_text("");
  put_file("", link ? "" : p->text, &st);  // A link has no attributes of users'.
  return flush();
}

// below is the path of an entry from the directory that is listed.
static path below;
static int max_depth;

// list_entry needs dir as the working directory, and leaves out a file that has gone.
static long list_entry(int dir, const char *name, int depth) {
  struct stat st;
  size_t above = below.len;
  long result = find(name, &st, AT_SYMLINK_NOFOLLOW) ?: append(&below, "/") ?: append(&below, name);
  if (result == 0) put_file(below.text, name, &st);
  if (result == 0 && S_ISDIR(st.st_mode) && depth < max_depth) {
    long inner = result = SYS(open, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
    if (inner >= 0) {
      result = SYS(fchdir, inner) ?: each_entry(inner, list_entry, depth + 1);
      SYS(close, inner);
      TRY(SYS(fchdir, dir));
    }
  }
  shorten(&below, above);
  return result == -MISSING || result == -ENOENT ? 0 : result;
}

long op_list(path *p, int depth) {
  struct stat st;
  long dir;
  TRY(find(p->text, &st, AT_SYMLINK_NOFOLLOW));
  dir = SYS(open, p->text, O_RDONLY | O_DIRECTORY);
  TRY(dir == -ENOENT ? -ENOTDIR : dir);
  TRY(put_absolute(p));
  put_text("");
  max_depth = depth;
  return SYS(fchdir, dir) ?: each_entry(dir, list_entry, 1) ?: flush();
}
