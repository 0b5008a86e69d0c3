// The operations that remove or rename a tree.
#include "program.h"

// remove_entry goes on past what it cannot remove. Depth only bounds its walk.
static long remove_entry(int dir, const char *name, int depth) {
  long result = SYS(unlinkat, dir, name, 0);
  if (result == 0 || result == -ENOENT) return 0;
  long inner = SYS(openat, dir, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW), emptied = inner;
  if (inner == -ENOTDIR || inner == -ELOOP) return result;
  if (inner >= 0) {
    emptied = each_entry(inner, remove_entry, depth + 1);
    SYS(close, inner);
  }
  result = SYS(unlinkat, dir, name, AT_REMOVEDIR);
  return result == 0 || result == -ENOENT ? 0 : emptied ?: result;
}

static void trim_slashes(path *p) {
  while (p->len > 0 && p->text[p->len - 1] == '/') shorten(p, p->len - 1);
}

// names_no_entry reports whether a path without a slash at its end is the root, or ends in . or ..
static int names_no_entry(const path *p) {
  const char *name = p->text + base(p);
  return equal(name, "") || equal(name, ".") || equal(name, "..");
}

long op_remove(path *p) {
  struct stat st;
  size_t given = p->len;
  trim_slashes(p);  // With them, the target of a link would be emptied.
  if (names_no_entry(p)) return -EINVAL;
  TRY(find(p->text, &st, AT_SYMLINK_NOFOLLOW));
  if (p->len < given && !S_ISDIR(st.st_mode) && !S_ISLNK(st.st_mode)) return -MISSING;
  return remove_entry(AT_FDCWD, p->text, 0);
}

// A tree is copied from source to copy, both of which grow as the walk goes down. Top is the copy's root, once it exists.
static path source, copy;
static struct stat top;

// A linked is the copy of a file that has several names.
typedef struct linked {
  struct linked *next;
  dev_t device;
  ino_t inode;
  char name[];
} linked;

// earlier_copy sets *name to that of the file's first copy, or else notes this one as that.
static long earlier_copy(const struct stat *st, const char **name) {
  static linked *buckets[4096];
  static char *end;
  linked **bucket = &buckets[st->st_ino % 4096];
  for (linked *l = *bucket; l; l = l->next) {
    if (l->inode == st->st_ino && l->device == st->st_dev) return *name = l->name, 0;
  }
  linked *l = (void *)(end = end ?: (char *)SYS(brk, 0));
  end += (sizeof *l + copy.len + 8) & ~7UL;
  if ((char *)SYS(brk, end) != end) return -ENOMEM;
  l->next = *bucket, l->device = st->st_dev, l->inode = st->st_ino, *bucket = l;
  for (size_t i = 0; i <= copy.len; i++) l->name[i] = copy.text[i];
  return 0;
}

// copy_data keeps holes.
static long copy_data(int from, int to, off_t size) {
  for (long start, end = 0; (start = SYS(lseek, from, end, SEEK_DATA)) != -ENXIO;) {
    TRY(start);
    TRY(end = SYS(lseek, from, start, SEEK_HOLE));
    TRY(SYS(lseek, from, start, SEEK_SET));
    TRY(SYS(lseek, to, start, SEEK_SET));
    TRY(pour(from, to, end - start));
    size = end > size ? end : size;
  }
  return SYS(ftruncate, to, size);
}

static long copy_entry(int dir, const char *name, int depth);

// copy_contents makes the copy, for its owner alone.
static long copy_contents(const struct stat *st, int depth) {
  static char target[PATH_MAX + 1];
  long from, result;
  if (S_ISLNK(st->st_mode)) {
    TRY(result = SYS(readlink, source.text, target, PATH_MAX));
    target[result] = 0;
    return SYS(symlink, target, copy.text);
  }
  if (!S_ISREG(st->st_mode) && !S_ISDIR(st->st_mode)) return SYS(mknod, copy.text, (st->st_mode & S_IFMT) | 0600, st->st_rdev);
  TRY(from = SYS(open, source.text, O_RDONLY | O_NOFOLLOW));
  if (S_ISDIR(st->st_mode)) {
    result = SYS(mkdir, copy.text, 0700) ?: depth == 0 ? find(copy.text, &top, 0) : 0;
    result = result ?: each_entry(from, copy_entry, depth + 1);
  } else {
    long to = SYS(open, copy.text, O_WRONLY | O_CREAT | O_EXCL, 0600);
    result = to < 0 ? to : copy_data(from, to, st->st_size);
    SYS(close, to);
  }
  SYS(close, from);
  return result;
}

static void copy_attribute(const char *name, const char *value, size_t size, const void *file) { SYS(lsetxattr, file, name, value, size, 0); }

// copy_tree keeps what mv does: owners and attributes as far as it may, modes, times and hard links.
static long copy_tree(int depth) {
  struct stat st;
  const char *first = NULL;
  TRY(SYS(lstat, source.text, &st));
  if (st.st_ino == top.st_ino && st.st_dev == top.st_dev) return -EINVAL;  // It would go into itself.
  if (st.st_nlink > 1 && !S_ISDIR(st.st_mode)) TRY(earlier_copy(&st, &first));
  if (first) return SYS(link, first, copy.text);
  TRY(copy_contents(&st, depth));
  int owned = SYS(lchown, copy.text, st.st_uid, st.st_gid) == 0;
  each_attribute(source.text, copy_attribute, copy.text);
  if (!S_ISLNK(st.st_mode)) TRY(SYS(chmod, copy.text, st.st_mode & (owned ? 07777 : 01777)));
  return SYS(utimensat, AT_FDCWD, copy.text, ((struct timespec[]){st.st_atim, st.st_mtim}), AT_SYMLINK_NOFOLLOW);
}

static long copy_entry(int dir __attribute__((unused)), const char *name, int depth) {
  size_t source_len = source.len, copy_len = copy.len;
  long result = append(&source, "/") ?: append(&source, name) ?: append(&copy, "/") ?: append(&copy, name) ?: copy_tree(depth);
  shorten(&source, source_len);
  shorten(&copy, copy_len);
  return result;
}

long op_rename(path *from, path *to) {
  struct stat st, there;
  TRY(find(from->text, &st, AT_SYMLINK_NOFOLLOW));
  if (find(to->text, &there, AT_SYMLINK_NOFOLLOW) == 0 && there.st_ino == st.st_ino && there.st_dev == st.st_dev) {
    return -EEXIST;  // The kernel would leave both names, and report success.
  }
  long result = SYS(rename, from->text, to->text);
  if (result != -EXDEV) return result;

  // They lie on two mounts. The source goes only once a whole copy has the new name.
  size_t from_len = from->len, to_len = to->len;
  trim_slashes(from);
  trim_slashes(to);
  if (names_no_entry(from) || names_no_entry(to)) return -EBUSY;
  TRY(find(from->text, &st, AT_SYMLINK_NOFOLLOW));
  if ((from->len < from_len || to->len < to_len) && !S_ISDIR(st.st_mode)) return -ENOTDIR;
  do TRY(temporary(&copy, to));
  while (find(copy.text, &there, AT_SYMLINK_NOFOLLOW) == 0);
  result = append(&source, from->text) ?: copy_tree(0) ?: SYS(rename, copy.text, to->text);
  long removed = remove_entry(AT_FDCWD, result < 0 ? copy.text : from->text, 0);
  return result ?: removed;
}
