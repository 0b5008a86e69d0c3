// inodes SEED HOME HOST changes at random what it holds, maps and watches: the files in the host's directory HOST, and
// directories and sockets of its own in HOME. At each line on its input it checks them all, takes more steps, and answers "ok".
#include <sys/inotify.h>
#include <sys/un.h>

#include "../../../../internal/engine/fds/testdata/kinds.h"
#include "../../../../internal/engine/memory/testdata/rest.h"

enum { SLOTS = 5, HOST_FILES = 256, STEPS = 12 };

static const char *host;
static int taken, names;

static struct file {
	int fd, watcher, changed, deleted, relinked; // The last is held under a deleted name, and keeps no number.
	char name[256], *mapped, original, first; // A mapping is made before any change.
	ino_t number;
	int alike; // Its name shows that number too. Most kernels give a link to a changed host file another.
} files[SLOTS];

// Each had the path "d", and only the newest may still have it.
static struct directory { int log, listing, watcher; } dirs[SLOTS], *newest;

static struct server { int fd, watcher; struct sockaddr_un name; } servers[SLOTS];

static struct zombie { int pid, entry; } zombies[SLOTS];

static int watch(const char *name, int mask) {
	int fd = OK(inotify_init1(IN_NONBLOCK));
	OK(inotify_add_watch(fd, name, mask));
	return fd;
}

// heard takes a watcher's events, and returns their kinds.
static int heard(int fd) {
	char b[4096];
	int mask = 0;
	for (long n; (n = read(fd, b, sizeof b)) > 0;)
		for (struct inotify_event *e = (void *)b; (char *)e < b + n; e = (void *)(e->name + e->len)) mask |= e->mask;
	return mask;
}

static void take_file(struct file *f) {
	if (f->fd) CHECK(!close(f->fd) && !close(f->watcher) && (!f->mapped || !munmap(f->mapped, 1)));
	*f = (struct file){.original = taken, .first = taken};
	sprintf(f->name, "%s/%d", host, taken++);
	f->fd = OK(open(f->name, O_RDONLY | rand() % 2 * O_NOATIME)), f->watcher = watch(f->name, IN_MODIFY);
	if (rand() % 2) CHECK((f->mapped = mmap(0, 1, PROT_READ, rand() % 2 ? MAP_SHARED : MAP_PRIVATE, f->fd, 0)) != MAP_FAILED);
}

static void write_file(struct file *f, int flags) {
	int fd = OK(open(self(f->fd), O_WRONLY | flags));
	f->first++;
	CHECK(write(fd, &f->first, 1) == 1 && !close(fd) && heard(f->watcher) == IN_MODIFY);
}

static void change_file(struct file *f) {
	char other[256];
	if (taken < HOST_FILES && (!f->fd || rand() % 5 == 0)) return take_file(f);
	if (f->deleted) return;
	sprintf(other, "%s/n%d", host, names++);
	switch (rand() % 12) {
	case 0:
		OK(unlink(f->name));
		f->deleted = 1;
		return;
	case 1:
		if (rand() % 2) OK(rename(f->name, other));
		else CHECK(f->relinked = !link(f->name, other) && !unlink(f->name));
		strcpy(f->name, other);
		break;
	case 2:
		OK(chmod(f->name, 0600));
		break;
	default:
		write_file(f, rand() % 2 * O_TRUNC);
	}
	f->changed = 1;
}

static void check_file(struct file *f) {
	struct stat named;
	char c;
	CHECK(pread(f->fd, &c, 1, 0) == 1 && c == f->first && (!f->mapped || *f->mapped == f->original));
	if (f->deleted) return;
	CHECK(!stat(f->name, &named) && (!f->alike || named.st_ino == status(f->fd).st_ino) && !heard(f->watcher));
	CHECK(named.st_nlink == status(f->fd).st_nlink && !memcmp(&named.st_ctim, &(struct stat[]){status(f->fd)}->st_ctim, sizeof named.st_ctim));
	if (!f->changed) return;
	CHECK(f->relinked || named.st_ino == f->number);
	write_file(f, 0);
}

static void change_directory(struct directory *d) {
	char b[32];
	if (newest) CHECK(!unlink("d/kept") && !rmdir("d"));
	newest = 0;
	if (rand() % 4 == 0) return;
	if (d->log) CHECK(!close(d->log) && !close(d->watcher) && (!d->listing || !close(d->listing)));
	CHECK(!mkdir("d", 0755) && !close(create("d/kept", "")));
	*(newest = d) = (struct directory){.log = create("d/log", ""), .watcher = watch("d", IN_MODIFY | IN_DELETE_SELF)};
	if (rand() % 2) OK(syscall(SYS_getdents64, d->listing = OK(open("d", O_RDONLY)), b, sizeof b));
	OK(unlink("d/log"));
}

static void check_directory(struct directory *d) {
	put(d->log, "x");
	for (struct directory *o = dirs; o < dirs + SLOTS; o++) CHECK(!o->log || heard(o->watcher) == (o == d) * IN_MODIFY);
}

static void change_server(struct server *s) {
	struct sockaddr_un old = s->name;
	s->name.sun_family = AF_UNIX, sprintf(s->name.sun_path, "s%d", names++);
	if (s->fd && rand() % 2) {
		CHECK(!link(old.sun_path, s->name.sun_path) && (rand() % 2 || !unlink(old.sun_path)) && heard(s->watcher));
		return;
	}
	if (s->fd) CHECK(!close(s->fd) && !close(s->watcher));
	CHECK(!bind(s->fd = OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&s->name, sizeof s->name) && !listen(s->fd, 1));
	s->watcher = watch(s->name.sun_path, IN_ATTRIB);
}

static void check_server(struct server *s) {
	int client = OK(socket(AF_UNIX, SOCK_STREAM, 0));
	CHECK(!connect(client, (void *)&s->name, sizeof s->name) && !close(OK(accept(s->fd, 0, 0))) && !close(client));
	CHECK(!heard(s->watcher) && !chmod(s->name.sun_path, 0700) && heard(s->watcher) == IN_ATTRIB);
}

static void change_zombie(struct zombie *z) {
	const char *entries[] = {"maps", "mem", "environ", "mounts", "stat", "fd", "net/dev"};
	char path[64];
	if (z->pid) CHECK(waitpid(z->pid, 0, 0) == z->pid);
	z->pid = 0;
	if (rand() % 3 == 0) return; // Its entry stays open.
	if (z->entry) close(z->entry);
	if (!(z->pid = OK(fork()))) pause();
	sprintf(path, "/proc/%d/%s", z->pid, entries[rand() % 7]);
	z->entry = OK(open(path, O_RDONLY));
	CHECK(!kill(z->pid, SIGKILL) && !waitid(P_PID, z->pid, &(siginfo_t){0}, WEXITED | WNOWAIT));
}

static void check_all(void) {
	for (int i = 0; i < SLOTS; i++) {
		if (files[i].fd) check_file(&files[i]);
		if (dirs[i].log) check_directory(&dirs[i]);
		if (servers[i].fd) check_server(&servers[i]);
	}
}

int main(int argc, char **argv) {
	srand(atoi(argv[1]));
	host = argv[3];
	CHECK(!mkdir(argv[2], 0755) && !chdir(argv[2]));
	for (char c; read(0, &c, 1) == 1;) {
		if (rest(c, 1, (const char *[]){"/app/inodes"})) continue;
		check_all();
		for (int n = 0; n < STEPS; n++) {
			int slot = rand() % SLOTS, kind = rand() % 6;
			if (kind == 0) change_directory(&dirs[slot]);
			else if (kind == 1) change_server(&servers[slot]);
			else if (kind == 2) change_zombie(&zombies[slot]);
			else change_file(&files[slot]);
		}
		for (struct file *f = files; f < files + SLOTS; f++) {
			struct stat named;
			f->number = f->fd ? status(f->fd).st_ino : 0;
			f->alike = !f->relinked || (!stat(f->name, &named) && named.st_ino == f->number);
		}
		dprintf(1, "ok\n");
	}
}
