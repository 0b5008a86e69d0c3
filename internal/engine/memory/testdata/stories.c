// stories NAME plays one story. It prints a request whenever it wants the test
// to act, and waits for a line in reply:
//
//   cut    take a cut and commit it
//   fail   take a cut whose upload fails
//   move   take a cut, and restore it elsewhere
//   compare  take a cut, and compare what is saved with a full copy
//   small  the last cut must have staged little
//   done   the story has ended well
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, MIB = 1 << 20, RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };

#define must(ok) ((ok) ? (void)0 : fail(#ok, __LINE__))
static void fail(const char *what, int line) {
	printf("FAIL line %d: %s (%s)\n", line, what, strerror(errno));
	_exit(1);
}

static void ask(const char *request) {
	char c = 0;
	puts(request);
	while (c != '\n') must(read(0, &c, 1) == 1);
}

static char *map(size_t n, int prot, int flags, int fd) {
	char *p = mmap(0, n, prot, flags, fd, 0);
	must(p != MAP_FAILED);
	return p;
}

static char *filled(size_t n, int c) { return memset(map(n, RW, ANON, -1), c, n); }
static int all(const char *p, size_t n, char c) { return p[0] == c && !memcmp(p, p + 1, n - 1); }
static int faults(const char *p) { return access(p, F_OK) != 0 && errno == EFAULT; }

static size_t slurp(const char *path, char *buf, size_t size) {
	int fd = open(path, O_RDONLY), n;
	size_t len = 0;
	must(fd >= 0);
	while ((n = read(fd, buf + len, size - 1 - len)) > 0) len += n;
	close(fd);
	buf[len] = 0;
	return len;
}

static long status_kib(const char *key) {
	char text[4096];
	slurp("/proc/self/status", text, sizeof text);
	return atol(strstr(text, key) + strlen(key));
}

static int has_flag(void *p, const char *flag) {
	static char text[1 << 20];
	uintptr_t start, end;
	slurp("/proc/self/smaps", text, sizeof text);
	for (char *at = text, *flags; (flags = strstr(at, "VmFlags:")); at = strchr(flags, '\n') + 1)
		if (sscanf(at, "%lx-%lx", &start, &end) == 2 && start <= (uintptr_t)p && (uintptr_t)p < end)
			return memmem(flags, strchr(flags, '\n') - flags, flag, 2) != NULL;
	return 0;
}

static void in_child(void (*f)(char *), char *arg) {
	int status;
	if (fork() == 0) f(arg), _exit(0);
	must(wait(&status) > 0 && status == 0);
}

static void failed_upload(void) {
	char *p = filled(3 * PAGE, 1);
	ask("cut");
	memset(p, 'A', PAGE);
	madvise(p + 2 * PAGE, PAGE, MADV_DONTNEED);
	ask("fail");
	memset(p + PAGE, 'B', PAGE);
	ask("move");
	must(all(p, PAGE, 'A') && all(p + PAGE, PAGE, 'B') && all(p + 2 * PAGE, PAGE, 0));
}

static void remap_loop(void) {
	for (int i = 1; i <= 200; i++) {
		char *p = map(64 * PAGE, RW, ANON, -1);
		must(all(p, 64 * PAGE, 0));
		p[i % 64 * PAGE] = i;
		if (i % 2) ask("cut");
		must((p = mremap(p, 64 * PAGE, 700 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
		ask(i % 25 ? "compare" : "move");
		must(p[i % 64 * PAGE] == (char)i && all(p + 64 * PAGE, 636 * PAGE, 0));
		munmap(p, 700 * PAGE);
	}
}

static void incremental(void) {
	char *p = filled(32 * MIB, 1), *shared = memset(map(8 * MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1), 2, 8 * MIB);
	ask("cut");
	ask("cut");
	p[5 * MIB] = shared[MIB] = 3;
	ask("move");
	ask("small");
	p[7 * MIB] = shared[2 * MIB] = 4;
	ask("move");
	ask("small");
	must(p[5 * MIB] == 3 && p[7 * MIB] == 4 && shared[MIB] == 3 && shared[2 * MIB] == 4);
	must(all(p, 5 * MIB, 1) && all(shared, MIB, 2));
}

static void reservation(void) {
	size_t size = (size_t)1 << 44;
	char *p = map(size, PROT_NONE, ANON | MAP_NORESERVE, -1), *data = p + size / 2;
	char *sparse = map((size_t)1 << 40, RW, ANON | MAP_NORESERVE, -1);
	must(mprotect(data, PAGE, RW) == 0);
	memset(data, 7, PAGE);
	must(mprotect(data, PAGE, PROT_NONE) == 0);
	sparse[(size_t)1 << 39] = 8;
	for (int i = 0; i < 4; i++) {
		ask(i % 2 ? "move" : "cut");
		must(status_kib("VmPTE:") < 512);
	}
	must(faults(data) && mprotect(data, PAGE, PROT_READ) == 0 && all(data, PAGE, 7));
	must(sparse[(size_t)1 << 39] == 8 && has_flag(sparse, "nr"));
}

static void discard(void) {
	char *p = map(16 * MIB, RW, ANON, -1), page[PAGE];
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	for (int i = 0; i < 4; i++) must(write(fd, memset(page, 'f', PAGE), PAGE) == PAGE);
	char *file = memset(map(4 * PAGE, RW, MAP_PRIVATE, fd), 'p', 4 * PAGE);
	madvise(p, 8 * MIB, MADV_HUGEPAGE);
	memset(p, 1, 16 * MIB);
	memset(file + 3 * PAGE, 0, PAGE);
	ask("cut");
	ask("cut");
	// Whole page tables go, and protected pages of a file leave markers.
	must(madvise(p + MIB, 14 * MIB, MADV_DONTNEED) == 0 && madvise(file, 2 * PAGE, MADV_DONTNEED) == 0);
	must(file[0] == 'f');
	ask("move");
	must(all(p, MIB, 1) && all(p + MIB, 14 * MIB, 0) && all(p + 15 * MIB, MIB, 1));
	must(all(file, 2 * PAGE, 'f') && all(file + 2 * PAGE, PAGE, 'p') && all(file + 3 * PAGE, PAGE, 0));
	must(pwrite(fd, "gg", 2, PAGE - 1) == 2 && file[PAGE - 1] == 'g' && file[PAGE] == 'g');
}

static void past_the_end(void) {
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	must(ftruncate(fd, 3 * PAGE) == 0);
	char *private = map(8 * PAGE, RW, MAP_PRIVATE, fd), *shared = map(8 * PAGE, RW, MAP_SHARED, fd);
	memset(private, 1, 3 * PAGE);
	ask("cut");
	must(ftruncate(fd, 100) == 0);
	shared[1] = 2;
	ask("move");
	must(all(private, PAGE, 1) && shared[1] == 2 && faults(private + PAGE) && faults(shared + PAGE));
	must(ftruncate(fd, 8 * PAGE) == 0 && all(private + PAGE, 7 * PAGE, 0));
}

static void unlinked(void) {
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	char c;
	must(write(fd, "ab", 2) == 2);
	char *p = map(PAGE, RW, MAP_SHARED, fd);
	must(unlink("/tmp/file") == 0);
	ask("move");
	p[0] = 'x';
	must(p[1] == 'b' && pread(fd, &c, 1, 0) == 1 && c == 'x');
}

static int descend(int depth) {
	volatile char frame[PAGE] = {1};
	return depth ? descend(depth - 1) + frame[0] : 0;
}

static void layout(void) {
	static char before[4][PAGE], after[4][PAGE];
	char *heap = memset(sbrk(5000), 9, 5000);
	must(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0);
	for (char(*to)[PAGE] = before;; to = after) {
		slurp("/proc/self/cmdline", to[0], PAGE);
		slurp("/proc/self/environ", to[1], PAGE);
		slurp("/proc/self/auxv", to[2], PAGE);
		must(readlink("/proc/self/exe", to[3], PAGE) > 0);
		if (to == after) break;
		ask("move");
		ask("move");
	}
	must(!memcmp(before, after, sizeof before) && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1);
	must(sbrk(MIB) == heap + 5000 && all(heap, 5000, 9) && all(heap + 5000, MIB, 0));
	must(descend(1000) == 1000);
	struct timespec now;
	struct stat st;
	must(clock_gettime(CLOCK_REALTIME_COARSE, &now) == 0 && fstat(creat("/tmp/now", 0600), &st) == 0);
	must(labs(st.st_mtime - now.tv_sec) < 60 && labs(time(NULL) - now.tv_sec) < 60);
	must(!memcmp((void *)getauxval(AT_SYSINFO_EHDR), "\177ELF", 4));
}

static void locks(void) {
	char *p = filled(3 * PAGE, 1);
	must(mlock(p, PAGE) == 0 && mlock2(p + PAGE, PAGE, MLOCK_ONFAULT) == 0 && mlockall(MCL_FUTURE) == 0);
	ask("cut");
	ask("move");
	must(has_flag(p, "lo") && !has_flag(p, "lf") && has_flag(p + PAGE, "lf") && !has_flag(p + 2 * PAGE, "lo"));
	must(all(p, 3 * PAGE, 1) && has_flag(filled(PAGE, 1), "lo"));
}

static void not_inherited(char *p) { must(faults(p) && all(p + MIB, MIB, 0) && all(p + 2 * MIB, MIB, 2)); }

// A large process has its flags read around the pause instead of in it.
static void large(void) {
	char *p = filled(128 * MIB, 1);
	ask("cut");
	must(madvise(p, MIB, MADV_DONTFORK) == 0 && madvise(p + MIB, MIB, MADV_WIPEONFORK) == 0);
	memset(p, 2, 3 * MIB);
	ask("move");
	must(all(p, 3 * MIB, 2) && all(p + 3 * MIB, 125 * MIB, 1));
	in_child(not_inherited, p);
}

static void scribble(char *p) { p[0] = 'c'; }

static void shared(void) {
	char *anon = map(4 * PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1), name[64] = "", c;
	int fd = memfd_create("my name", MFD_ALLOW_SEALING), empty = memfd_create("empty", 0);
	int seals = F_SEAL_GROW | F_SEAL_FUTURE_WRITE;
	struct stat st;
	must(ftruncate(fd, ((off_t)1 << 36) + 5) == 0 && fchmod(fd, 0640) == 0);
	char *p = memset(map(4 * PAGE, RW, MAP_SHARED, fd), 1, 4 * PAGE);
	ask("cut");
	in_child(scribble, anon);
	must(pwrite(fd, "w", 1, 0) == 1 && pwrite(fd, "e", 1, (off_t)1 << 36) == 1);
	must(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE, PAGE) == 0 && fcntl(fd, F_ADD_SEALS, seals) == 0);
	ask("move");
	must(lseek(fd, 0, SEEK_HOLE) == PAGE && pread(fd, &c, 1, (off_t)1 << 36) == 1 && c == 'e');
	must(anon[0] == 'c' && p[0] == 'w' && all(p + PAGE, PAGE, 0) && all(p + 2 * PAGE, PAGE, 1));
	must(fcntl(fd, F_GET_SEALS) == seals && fcntl(empty, F_GET_SEALS) == F_SEAL_SEAL);
	must(fstat(fd, &st) == 0 && st.st_size == ((off_t)1 << 36) + 5 && (st.st_mode & 0777) == 0640 && st.st_uid == getuid());
	must(readlink("/proc/self/fd/3", name, sizeof name - 1) > 0 && !strcmp(name, "/memfd:my name (deleted)"));
	in_child(scribble, anon + PAGE);
	must(anon[PAGE] == 'c');
}

static void segments(void) {
	struct shmid_ds ds;
	must(shmctl(shmget(IPC_PRIVATE, PAGE, 0600), IPC_RMID, 0) == 0 && seteuid(70) == 0);
	int keyed = shmget(0x1234, 3 * PAGE + 9, IPC_CREAT | 0640);
	must(seteuid(0) == 0);
	int idle = shmget(IPC_PRIVATE, PAGE, 0600), removed = shmget(IPC_PRIVATE, PAGE, 0600);
	char *p = shmat(keyed, 0, 0), *view = shmat(keyed, 0, SHM_RDONLY), *last = shmat(removed, 0, 0), *q = shmat(idle, 0, 0);
	ask("cut");
	p[2 * PAGE] = 1, *last = 2, *q = 3;
	must(shmdt(q) == 0 && shmctl(removed, IPC_RMID, 0) == 0 && munmap(p + PAGE, PAGE) == 0);
	ask("move");
	ask("move");
	must(shmget(0x1234, 0, 0) == keyed && shmctl(keyed, IPC_STAT, &ds) == 0 && ds.shm_segsz == 3 * PAGE + 9);
	must(ds.shm_nattch == 3 && ds.shm_perm.mode == 0640 && ds.shm_perm.uid == 70 && ds.shm_perm.cuid == 70);
	must(++p[2 * PAGE] == 2 && view[2 * PAGE] == 2 && faults(p + PAGE) && mprotect(view, PAGE, RW) != 0);
	must(shmdt(p) == 0 && faults(p + 2 * PAGE) && *(char *)shmat(idle, 0, 0) == 3);
	must(*last == 2 && shmdt(last) == 0 && shmctl(removed, IPC_STAT, &ds) != 0);
}

static volatile int turn;

static int take_turn(void *unused) {
	while (turn != 1) usleep(1000);
	turn = 2;
	return 0;
}

static void one_space(void) {
	int status;
	must(clone(take_turn, filled(MIB, 0) + MIB, CLONE_VM | SIGCHLD, NULL) > 0);
	ask("cut");
	ask("move");
	turn = 1;
	must(wait(&status) > 0 && status == 0 && turn == 2);
	ask("move");
	must(turn == 2);
}

static char *const fixed = (char *)0x200000000000;

static void fork_and_exec(void) {
	must(mmap(fixed, MIB, RW, ANON | MAP_FIXED, -1, 0) == fixed);
	memset(fixed, 1, MIB);
	ask("cut");
	if (fork() > 0) {
		int status;
		must(wait(&status) > 0 && status == 0 && all(fixed, MIB, 1));
		return;
	}
	fixed[0] = 2;
	ask("move");
	must(fixed[0] == 2 && all(fixed + 1, MIB - 1, 1));
	execl("/proc/self/exe", "stories", "after_exec", NULL);
	must(0);
}

static void after_exec(void) {
	must(mmap(fixed, MIB, RW, ANON | MAP_FIXED, -1, 0) == fixed);
	ask("move");
	must(all(fixed, MIB, 0));
	_exit(0);
}

// Saving a page that a fork shares must not give either process a copy of its own.
static void keeps_sharing(void) {
	char text[4096];
	filled(32 * MIB, 1);
	if (fork() == 0) pause();
	ask("cut");
	slurp("/proc/self/smaps_rollup", text, sizeof text);
	must(atol(strstr(text, "Shared_Dirty:") + 13) >= 32 << 10);
}

static void *read_directly(void *buf) {
	int fd = open("/tmp/file", O_RDONLY | O_DIRECT);
	must(fd >= 0);
	for (int i = 0; turn == 0; i = !i) {
		must(pread(fd, buf, 4 * MIB, (off_t)i * 4 * MIB) == 4 * MIB);
		usleep(2000);
		must(all(buf, 4 * MIB, 1 + i));
	}
	return NULL;
}

static void direct_io(void) {
	pthread_t reader;
	int fd = creat("/tmp/file", 0600);
	must(write(fd, filled(4 * MIB, 1), 4 * MIB) == 4 * MIB && write(fd, filled(4 * MIB, 2), 4 * MIB) == 4 * MIB && fsync(fd) == 0);
	must(pthread_create(&reader, NULL, read_directly, filled(4 * MIB, 0)) == 0);
	for (int i = 0; i < 30; i++) ask("compare");
	turn = 1;
	pthread_join(reader, NULL);
}

static void count(int sig) { turn++; }

static void unseen(void) {
	char *p = filled(8 * MIB, 1);
	signal(SIGCHLD, count);
	for (int i = 0; i < 6; i++) {
		must(prctl(PR_SET_CHILD_SUBREAPER, i % 2) == 0);
		memset(p, i, 8 * MIB);
		ask("compare");
		must(turn == 0 && waitpid(-1, NULL, __WALL | WNOHANG) < 0 && errno == ECHILD);
	}
}

int main(int argc, char **argv) {
#define STORY(name) {#name, name}
	static const struct { const char *name; void (*play)(void); } stories[] = {
		STORY(failed_upload), STORY(remap_loop), STORY(incremental), STORY(reservation), STORY(discard), STORY(past_the_end),
		STORY(unlinked), STORY(layout), STORY(locks), STORY(large), STORY(shared), STORY(segments), STORY(one_space),
		STORY(fork_and_exec), STORY(after_exec), STORY(keeps_sharing), STORY(direct_io), STORY(unseen),
	};
	setbuf(stdout, NULL);
	for (size_t i = 0; argc == 2 && i < sizeof stories / sizeof *stories; i++)
		if (!strcmp(argv[1], stories[i].name)) stories[i].play(), ask("done");
	return 1;
}
