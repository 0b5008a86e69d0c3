// stories NAME plays one story. It asks the test to:
//
//   cut      take a cut and commit it
//   fail     take a cut whose upload fails
//   abort    take a cut whose pause fails
//   compare  take a cut, and compare what is saved with the memory itself
//   move     take a cut, and restore it elsewhere
//   fork     take a cut, and restore it as another actor
//   abroad   the same, on a kernel with another vDSO
//   small    take a cut, which must write little
//   refused  take a cut, which must fail with these words
//   done     the story has ended well
#include <sys/auxv.h>
#include <sys/inotify.h>
#include <sys/shm.h>
#include <sys/uio.h>

enum { PAGE = 4096, MIB = 1 << 20, RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };

static struct story { const char *name; void (*play)(void); } stories[64];
static int count_of_stories;

#define STORY(name) \
	static void name(void); \
	__attribute__((constructor)) static void add_##name(void) { stories[count_of_stories++] = (struct story){#name, name}; } \
	static void name(void)

static char *map(size_t n, int prot, int flags, int fd) {
	char *p = mmap(0, n, prot, flags, fd, 0);
	CHECK(p != MAP_FAILED);
	return p;
}

static char *filled(size_t n, int c) { return memset(map(n, RW, ANON, -1), c, n); }
static int all(const char *p, size_t n, char c) { return p[0] == c && !memcmp(p, p + 1, n - 1); }
static int faults(const char *p) { return access(p, F_OK) != 0 && errno == EFAULT; }

static size_t slurp(const char *path, char *buf, size_t size) {
	int fd = open(path, O_RDONLY), n;
	size_t len = 0;
	CHECK(fd >= 0);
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
	CHECK(wait(&status) > 0 && status == 0);
}

STORY(failed_upload) {
	char *p = filled(3 * PAGE, 1);
	ask("cut");
	memset(p, 'A', PAGE);
	madvise(p + 2 * PAGE, PAGE, MADV_DONTNEED);
	ask("fail");
	memset(p + PAGE, 'B', PAGE);
	ask("move");
	CHECK(all(p, PAGE, 'A') && all(p + PAGE, PAGE, 'B') && all(p + 2 * PAGE, PAGE, 0));
}

STORY(remap_loop) {
	for (int i = 1; i <= 200; i++) {
		char *p = map(64 * PAGE, RW, ANON, -1);
		CHECK(all(p, 64 * PAGE, 0));
		p[i % 64 * PAGE] = i;
		if (i % 2) ask("cut");
		CHECK((p = mremap(p, 64 * PAGE, 700 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
		ask(i % 25 ? "compare" : "move");
		CHECK(p[i % 64 * PAGE] == (char)i && all(p + 64 * PAGE, 636 * PAGE, 0));
		munmap(p, 700 * PAGE);
	}
}

STORY(incremental) {
	char *p = filled(32 * MIB, 1), *shared = memset(map(8 * MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1), 2, 8 * MIB);
	ask("cut");
	ask("cut");
	p[5 * MIB] = shared[MIB] = 3;
	ask("small");
	ask("move");
	p[7 * MIB] = shared[2 * MIB] = 4;
	ask("small");
	ask("move");
	CHECK(p[5 * MIB] == 3 && p[7 * MIB] == 4 && shared[MIB] == 3 && shared[2 * MIB] == 4);
	CHECK(all(p, 5 * MIB, 1) && all(shared, MIB, 2));
}

// Each cut follows one small change, of every kind that a shortcut could miss.
STORY(quiet) {
	char *p = filled(16 * MIB, 1), filter[16];
	for (int i = 0; i < 48; i++) {
		char *at = p + i * 64 * PAGE;
		switch (i % 6) {
		case 0: *at = 2; break;
		case 1: CHECK(madvise(at, PAGE, MADV_DONTNEED) == 0); break;
		case 2: *(char *)mmap(at, PAGE, RW, ANON | MAP_FIXED, -1, 0) = 3; break;
		case 3: CHECK(mremap(at, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, at - 128 * PAGE) != MAP_FAILED); break;
		case 4: CHECK(prctl(PR_SET_THP_DISABLE, i / 6 % 2, 0, 0, 0) == 0 && sbrk(100) != MAP_FAILED); break;
		case 5: CHECK(dprintf(open("/proc/self/coredump_filter", O_WRONLY), "%d", i) > 0); break;
		}
		void *end = sbrk(0);
		ask(i % 12 == 11 ? "move" : "compare");
		CHECK(i < 4 || (prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == (i - 4) / 6 % 2 && (void *)syscall(SYS_brk, 0) == end));
		CHECK(i % 6 != 5 || (slurp("/proc/self/coredump_filter", filter, sizeof filter) && strtol(filter, NULL, 16) == i));
	}
}

STORY(reservation) {
	size_t size = (size_t)1 << 44;
	char *p = map(size, PROT_NONE, ANON | MAP_NORESERVE, -1), *data = p + size / 2;
	char *sparse = map((size_t)1 << 40, RW, ANON | MAP_NORESERVE, -1);
	CHECK(mprotect(data, PAGE, RW) == 0);
	memset(data, 7, PAGE);
	CHECK(mprotect(data, PAGE, PROT_NONE) == 0);
	sparse[(size_t)1 << 39] = 8;
	for (int i = 0; i < 4; i++) {
		ask(i % 2 ? "move" : "cut");
		CHECK(status_kib("VmPTE:") < 512);
	}
	CHECK(faults(data) && mprotect(data, PAGE, PROT_READ) == 0 && all(data, PAGE, 7));
	CHECK(sparse[(size_t)1 << 39] == 8 && has_flag(sparse, "nr"));
}

STORY(discard) {
	char *p = map(16 * MIB, RW, ANON, -1), page[PAGE];
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	for (int i = 0; i < 4; i++) CHECK(write(fd, memset(page, 'f', PAGE), PAGE) == PAGE);
	char *file = memset(map(4 * PAGE, RW, MAP_PRIVATE, fd), 'p', 4 * PAGE);
	madvise(p, 8 * MIB, MADV_HUGEPAGE);
	memset(p, 1, 16 * MIB);
	memset(file + 3 * PAGE, 0, PAGE);
	ask("cut");
	ask("cut");
	// Whole page tables go.
	CHECK(madvise(p + MIB, 14 * MIB, MADV_DONTNEED) == 0 && madvise(file, 2 * PAGE, MADV_DONTNEED) == 0);
	CHECK(file[0] == 'f');
	ask("move");
	CHECK(all(p, MIB, 1) && all(p + MIB, 14 * MIB, 0) && all(p + 15 * MIB, MIB, 1));
	CHECK(all(file, 2 * PAGE, 'f') && all(file + 2 * PAGE, PAGE, 'p') && all(file + 3 * PAGE, PAGE, 0));
	CHECK(pwrite(fd, "gg", 2, PAGE - 1) == 2 && file[PAGE - 1] == 'g' && file[PAGE] == 'g');
}

static char *private_copy(int fd, size_t n) {
	CHECK(ftruncate(fd, n) == 0);
	return memset(map(n, RW, MAP_PRIVATE, fd), 'p', n);
}

extern char the_store[];
static char *volatile storing;
static int pagemap, caught;

// The handler stands for a stop that comes when the store's fault has copied the file's page, and before the store.
static void between_faults(int signal, siginfo_t *info, void *context) {
	enum { PRESENT = 63, OF_FILE = 61, PROTECTED = 57 };
	static int passed;
	uint64_t entry;
	if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] != (long)the_store) return;
	CHECK(pread(pagemap, &entry, 8, (uint64_t)storing / PAGE * 8) == 8);
	if (!(entry >> PRESENT & 1) || entry >> OF_FILE & 1 || (!(entry >> PROTECTED & 1) && ++passed < 100)) return;
	CHECK(setitimer(ITIMER_REAL, &(struct itimerval){0}, 0) == 0);
	ask("move");
	CHECK(all(storing, PAGE, 0));
	caught = 1;
}

STORY(rewritten_after_a_discard) {
	char *p = private_copy(open("/tmp/file", O_RDWR | O_CREAT, 0600), 16 * MIB);
	ask("cut");
	ask("cut");
	pagemap = open("/proc/self/pagemap", O_RDONLY);
	CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = between_faults, .sa_flags = SA_SIGINFO}, 0) == 0);
	CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 100}, {0, 100}}, 0) == 0);
	for (size_t at = 0; !caught; at = (at + PAGE) % (16 * MIB)) {
		CHECK(madvise(storing = p + at, PAGE, MADV_DONTNEED) == 0);
		asm volatile(".globl the_store\nthe_store: movb $1, (%0)" : : "r"(storing) : "memory");
	}
}

STORY(holes_under_discarded_pages) {
	int fd = memfd_create("guest", 0);
	char *p = private_copy(fd, 48 * MIB);
	struct stat st;
	for (int failed = 0; failed < 2; failed++) {
		memset(p, 'a' + failed, 48 * MIB);
		ask(failed ? "fail" : "cut");
		ask(failed ? "fail" : "cut");
		CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 48 * MIB) == 0 && madvise(p, 48 * MIB, MADV_DONTNEED) == 0);
		ask("compare");
		CHECK(fstat(fd, &st) == 0 && st.st_blocks == 0);
	}
}

STORY(guard_over_a_files_page) {
	enum { GUARD_INSTALL = 102 };
	char *p = private_copy(open("/tmp/file", O_RDWR | O_CREAT, 0600), 8 * MIB);
	ask("cut");
	CHECK(madvise(p, PAGE, GUARD_INSTALL) == 0 || errno == EINVAL);
	ask("move");
	CHECK(all(p + PAGE, 8 * MIB - PAGE, 'p'));
}

// A pause that is given up leaves its pages owed, and the next cut stages those ahead.
STORY(pages_of_a_file_after_a_failed_pause) {
	int fd = memfd_create("guest", 0);
	char *p = private_copy(fd, 48 * MIB);
	struct stat st;
	ask("cut");
	memset(p, 'q', 48 * MIB);
	ask("abort");
	CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 48 * MIB) == 0 && madvise(p, MIB, MADV_DONTNEED) == 0);
	memset(p + MIB, 'p', MIB);
	memset(mmap(p + 2 * MIB, MIB, RW, ANON | MAP_FIXED, -1, 0), 'r', MIB);
	ask("compare");
	CHECK(fstat(fd, &st) == 0 && st.st_blocks == 0);
	p[5 * MIB] = 's';
	ask("small");
	ask("move");
	p[6 * MIB] = 't';
	ask("small");
	ask("compare");
}

// On a host with swap, these pages go there.
STORY(paged_out) {
	char *p = filled(8 * MIB, 1);
	ask("cut");
	memset(p, 2, 4 * MIB);
	CHECK(madvise(p + 2 * MIB, 4 * MIB, MADV_PAGEOUT) == 0);
	ask("move");
	CHECK(all(p, 4 * MIB, 2) && all(p + 4 * MIB, 4 * MIB, 1));
}

// Linux 6.18 names such a mapping without its system directory, and only for /usr/bin and /usr/lib does a link make up for that.
STORY(system_files) {
	const char *paths[] = {"/etc/ld.so.cache", "/usr/include/stdio.h"};
	char *mapped[2], want[2][64];
	for (int i = 0; i < 2; i++) {
		int fd = open(paths[i], O_RDONLY);
		CHECK(read(fd, want[i], 64) == 64 && (mapped[i] = map(PAGE, PROT_READ, MAP_PRIVATE, fd)) && close(fd) == 0);
	}
	for (int round = 0; round < 2; round++) {
		ask("move");
		for (int i = 0; i < 2; i++) CHECK(!memcmp(mapped[i], want[i], 64));
	}
}

STORY(past_the_end) {
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	CHECK(ftruncate(fd, 3 * PAGE) == 0);
	char *private = map(8 * PAGE, RW, MAP_PRIVATE, fd), *shared = map(8 * PAGE, RW, MAP_SHARED, fd);
	memset(private, 1, 3 * PAGE);
	ask("cut");
	CHECK(ftruncate(fd, 100) == 0);
	shared[1] = 2;
	ask("move");
	CHECK(all(private, PAGE, 1) && shared[1] == 2 && faults(private + PAGE) && faults(shared + PAGE));
	CHECK(ftruncate(fd, 8 * PAGE) == 0 && all(private + PAGE, 7 * PAGE, 0));
}

STORY(unlinked) {
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	char c;
	CHECK(write(fd, "ab", 2) == 2);
	char *p = map(PAGE, RW, MAP_SHARED, fd);
	CHECK(unlink("/tmp/file") == 0);
	ask("move");
	p[0] = 'x';
	CHECK(p[1] == 'b' && pread(fd, &c, 1, 0) == 1 && c == 'x');
}

static int descend(int depth) {
	volatile char frame[PAGE] = {1};
	return depth ? descend(depth - 1) + frame[0] : 0;
}

STORY(layout) {
	static char before[4][PAGE], after[4][PAGE];
	ask("cut"); // after which malloc has all that it needs
	char *heap = memset(sbrk(5000), 9, 5000);
	CHECK(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0);
	for (char(*to)[PAGE] = before;; to = after) {
		slurp("/proc/self/cmdline", to[0], PAGE);
		slurp("/proc/self/environ", to[1], PAGE);
		slurp("/proc/self/auxv", to[2], PAGE);
		CHECK(readlink("/proc/self/exe", to[3], PAGE) > 0);
		if (to == after) break;
		ask("move");
		ask("move");
	}
	CHECK(!memcmp(before, after, sizeof before) && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1);
	CHECK(sbrk(MIB) == heap + 5000 && all(heap, 5000, 9) && all(heap + 5000, MIB, 0));
	CHECK(descend(1000) == 1000);
}

STORY(vdso) {
	const char *requests[] = {"move", "abroad", "move", "abroad"};
	for (int i = 0; i < 4; i++) {
		struct timespec coarse, fine;
		ask(requests[i]);
		long now = syscall(SYS_time, NULL);
		// Under its usual name, a restore would replace it, and the saved vDSO would go unused.
		extern int __clock_gettime(clockid_t, struct timespec *);
		CHECK(__clock_gettime(CLOCK_REALTIME_COARSE, &coarse) == 0 && __clock_gettime(CLOCK_REALTIME, &fine) == 0);
		CHECK(labs(coarse.tv_sec - now) < 600 && labs(fine.tv_sec - now) < 600 && labs(time(NULL) - now) < 600);
		CHECK(!memcmp((void *)getauxval(AT_SYSINFO_EHDR), "\177ELF", 4));
	}
}

STORY(locks) {
	char *p = filled(3 * PAGE, 1);
	CHECK(mlock(p, PAGE) == 0 && mlock2(p + PAGE, PAGE, MLOCK_ONFAULT) == 0 && mlockall(MCL_FUTURE) == 0);
	ask("cut");
	ask("move");
	CHECK(has_flag(p, "lo") && !has_flag(p, "lf") && has_flag(p + PAGE, "lf") && !has_flag(p + 2 * PAGE, "lo"));
	CHECK(all(p, 3 * PAGE, 1) && has_flag(filled(PAGE, 1), "lo"));
}

static void not_inherited(char *p) { CHECK(faults(p) && all(p + MIB, MIB, 0) && all(p + 2 * MIB, MIB, 2)); }

STORY(large) {
	char *p = filled(128 * MIB, 1);
	ask("cut");
	CHECK(madvise(p, MIB, MADV_DONTFORK) == 0 && madvise(p + MIB, MIB, MADV_WIPEONFORK) == 0);
	memset(p, 2, 3 * MIB);
	ask("move");
	CHECK(all(p, 3 * MIB, 2) && all(p + 3 * MIB, 125 * MIB, 1));
	in_child(not_inherited, p);
}

STORY(renewed_in_a_fork) {
	char *seed = filled(2 * PAGE, 1), before[64], after[64], event[256];
	int watch = inotify_init1(IN_NONBLOCK), held = open("/proc/sys/kernel/random/boot_id", O_RDONLY);
	CHECK(madvise(seed, PAGE, MADV_WIPEONFORK) == 0 && inotify_add_watch(watch, "/run/stet/boot_id", IN_MODIFY) > 0);
	CHECK(slurp("/run/stet/boot_id", before, sizeof before) == 37);
	ask("move");
	CHECK(all(seed, 2 * PAGE, 1) && read(watch, event, sizeof event) < 0 && pread(held, after, 64, 0) == 37 && !memcmp(before, after, 37));
	ask("fork");
	CHECK(read(watch, event, sizeof event) > 0 && pread(held, after, 64, 0) == 37 && memcmp(before, after, 37));
	ask("move");
	CHECK(all(seed, PAGE, 0) && all(seed + PAGE, PAGE, 1) && has_flag(seed, "wf") && read(watch, event, sizeof event) < 0);
}

static void scribble(char *p) { p[0] = 'c'; }

STORY(shared) {
	char *anon = map(4 * PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1), name[64] = "", c;
	int fd = memfd_create("my name", MFD_ALLOW_SEALING), empty = memfd_create("empty", 0);
	int seals = F_SEAL_GROW | F_SEAL_FUTURE_WRITE;
	struct stat st;
	CHECK(ftruncate(fd, ((off_t)1 << 36) + 5) == 0 && fchmod(fd, 0640) == 0);
	char *p = memset(map(4 * PAGE, RW, MAP_SHARED, fd), 1, 4 * PAGE);
	ask("cut");
	in_child(scribble, anon);
	CHECK(pwrite(fd, "w", 1, 0) == 1 && pwrite(fd, "e", 1, (off_t)1 << 36) == 1);
	CHECK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, PAGE, PAGE) == 0 && fcntl(fd, F_ADD_SEALS, seals) == 0);
	ask("move");
	CHECK(lseek(fd, 0, SEEK_HOLE) == PAGE && pread(fd, &c, 1, (off_t)1 << 36) == 1 && c == 'e');
	CHECK(anon[0] == 'c' && p[0] == 'w' && all(p + PAGE, PAGE, 0) && all(p + 2 * PAGE, PAGE, 1));
	CHECK(fcntl(fd, F_GET_SEALS) == seals && fcntl(empty, F_GET_SEALS) == F_SEAL_SEAL);
	CHECK(fstat(fd, &st) == 0 && st.st_size == ((off_t)1 << 36) + 5 && (st.st_mode & 0777) == 0640 && st.st_uid == getuid());
	CHECK(readlink("/proc/self/fd/3", name, sizeof name - 1) > 0 && !strcmp(name, "/memfd:my name (deleted)"));
	in_child(scribble, anon + PAGE);
	CHECK(anon[PAGE] == 'c');
}

// Together they are larger than an address space, and each is larger than the host's memory.
STORY(sparse_objects) {
	size_t vast = (size_t)1 << 45;
	int fd = memfd_create("arena", 0), segment = shmget(IPC_PRIVATE, vast, 0600 | SHM_NORESERVE);
	char *attached = shmat(segment, 0, 0), *anon = map(vast, RW, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1), c;
	CHECK(attached != MAP_FAILED && ftruncate(fd, (off_t)1 << 60) == 0 && pwrite(fd, "a", 1, 5) == 1 && pwrite(fd, "z", 1, ((off_t)1 << 60) - 1) == 1);
	attached[0] = attached[vast - 1] = anon[0] = anon[vast - 1] = 7;
	for (int i = 0; i < 2; i++) {
		ask("move");
		CHECK(attached[0] == 7 && attached[vast - 1] == 7 && anon[0] == 7 && anon[vast - 1] == 7);
		CHECK(pread(fd, &c, 1, 5) == 1 && c == 'a' && pread(fd, &c, 1, ((off_t)1 << 60) - 1) == 1 && c == 'z');
	}
}

// A mapping can use all of an object's last page.
STORY(end_of_the_last_page) {
	size_t sizes[] = {100, MIB + 100, 4 * MIB + 100};
	char *ends[6];
	for (int i = 0; i < 3; i++) {
		int fd = memfd_create("odd", 0);
		CHECK(ftruncate(fd, sizes[i]) == 0);
		ends[2 * i] = map(sizes[i], RW, MAP_SHARED, fd) + sizes[i] - 100;
		ends[2 * i + 1] = (char *)shmat(shmget(IPC_PRIVATE, sizes[i], 0600), 0, 0) + sizes[i] - 100;
	}
	for (int round = 1; round <= 2; round++) {
		for (int i = 0; i < 6; i++) memset(ends[i] + 100, round, PAGE - 100);
		ask("move");
		for (int i = 0; i < 6; i++) CHECK(all(ends[i], 100, 0) && all(ends[i] + 100, PAGE - 100, round));
	}
}

STORY(many_objects) {
	char *p[300];
	for (int i = 0; i < 300; i++) (p[i] = map(i % 5 ? PAGE : 4 * MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1))[9] = i;
	ask("cut");
	for (int i = 0; i < 300; i += 3) p[i][9]++;
	ask("move");
	for (int i = 0; i < 300; i++) CHECK(p[i][9] == (char)(i + !(i % 3)));
	for (int i = 0; i < 1800; i++) map(PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1);
	refused("more than 2048 objects of shared memory");
}

STORY(segments) {
	struct shmid_ds ds;
	CHECK(shmctl(shmget(IPC_PRIVATE, PAGE, 0600), IPC_RMID, 0) == 0 && seteuid(70) == 0);
	int keyed = shmget(0x1234, 3 * PAGE + 9, IPC_CREAT | 0640);
	int idle = shmget(IPC_PRIVATE, PAGE, 0600), removed = shmget(IPC_PRIVATE, PAGE, 0600);
	char *p = shmat(keyed, 0, 0), *view = shmat(keyed, 0, SHM_RDONLY), *last = shmat(removed, 0, 0), *q = shmat(idle, 0, 0);
	ask("cut");
	p[2 * PAGE] = 1, *last = 2, *q = 3;
	CHECK(shmdt(q) == 0 && shmctl(removed, IPC_RMID, 0) == 0 && munmap(p + PAGE, PAGE) == 0);
	ask("move");
	ask("move");
	CHECK(shmget(0x1234, 0, 0) == keyed && shmctl(keyed, IPC_STAT, &ds) == 0 && ds.shm_segsz == 3 * PAGE + 9);
	CHECK(ds.shm_nattch == 3 && ds.shm_perm.mode == 0640 && ds.shm_perm.uid == 70 && ds.shm_perm.cuid == 70);
	CHECK(++p[2 * PAGE] == 2 && view[2 * PAGE] == 2 && faults(p + PAGE) && mprotect(view, PAGE, RW) != 0);
	CHECK(shmdt(p) == 0 && faults(p + 2 * PAGE) && *(char *)shmat(idle, 0, 0) == 3);
	CHECK(*last == 2 && shmdt(last) == 0 && shmctl(removed, IPC_STAT, &ds) != 0);
}

static volatile int turn;

static int take_turn(void *unused) {
	while (turn != 1) usleep(1000);
	turn = 2;
	return 0;
}

STORY(one_space) {
	int status;
	CHECK(clone(take_turn, filled(MIB, 0) + MIB, CLONE_VM | SIGCHLD, NULL) > 0);
	ask("cut");
	ask("move");
	turn = 1;
	CHECK(wait(&status) > 0 && status == 0 && turn == 2);
	ask("move");
	CHECK(turn == 2);
}

static char *const fixed = (char *)0x200000000000;

STORY(fork_and_exec) {
	CHECK(mmap(fixed, MIB, RW, ANON | MAP_FIXED, -1, 0) == fixed);
	memset(fixed, 1, MIB);
	ask("cut");
	if (fork() > 0) {
		int status;
		CHECK(wait(&status) > 0 && status == 0 && all(fixed, MIB, 1));
		return;
	}
	fixed[0] = 2;
	ask("move");
	CHECK(fixed[0] == 2 && all(fixed + 1, MIB - 1, 1));
	execl("/proc/self/exe", "stories", "after_exec", NULL);
	CHECK(0);
}

static void after_exec(void) {
	CHECK(mmap(fixed, MIB, RW, ANON | MAP_FIXED, -1, 0) == fixed);
	ask("move");
	CHECK(all(fixed, MIB, 0));
	_exit(0);
}

// Neither saving nor restoring may give a fork its own copy of a page that it shares.
STORY(keeps_sharing) {
	char text[4096], *p = filled(32 * MIB, 1);
	int go[2], status;
	CHECK(pipe(go) == 0 && mprotect(p + 4 * MIB, MIB, PROT_READ) == 0);
	for (int i = 0; i < 2; i++) {
		if (fork() > 0) continue;
		p[i * PAGE] = 2;
		CHECK(madvise(p + MIB, MIB, MADV_DONTNEED) == 0 && munmap(p + (8 + i) * MIB, MIB) == 0 && read(go[0], text, 1) == 1);
		CHECK(p[i * PAGE] == 2 && p[!i * PAGE] == 1 && all(p + MIB, MIB, 0) && all(p + 2 * MIB, 6 * MIB, 1) && faults(p + (8 + i) * MIB));
		_exit(0);
	}
	memset(p + 2 * MIB, 3, MIB);
	CHECK(madvise(p + 3 * MIB, MIB, MADV_DONTNEED) == 0);
	const char *requests[] = {"cut", "move", "small", "move"};
	for (int i = 0; i < 4; i++) {
		ask(requests[i]);
		slurp("/proc/self/smaps_rollup", text, sizeof text);
		CHECK(atol(strstr(text, "Shared_Dirty:") + 13) >= 28 << 10);
	}
	CHECK(all(p, 2 * MIB, 1) && all(p + 2 * MIB, MIB, 3) && all(p + 3 * MIB, MIB, 0) && all(p + 4 * MIB, 28 * MIB, 1));
	CHECK(write(go[1], "go", 2) == 2 && wait(&status) > 0 && status == 0 && wait(&status) > 0 && status == 0);
}

// A family of processes, each of which changes a part of what it has inherited before and between its forks.
enum { HEIRLOOM = 8 * MIB, PARTS = 16, PART = HEIRLOOM / PARTS };
static struct { atomic_int born, turn, done; atomic_long kib; } *family;
static char *heirlooms[3], model[3][PARTS];

static void alter(unsigned *seed) {
	for (int n = 1 + rand_r(seed) % 20; n > 0; n--) {
		int which = rand_r(seed) % 3, part = rand_r(seed) % PARTS, c = 1 + rand_r(seed) % 255;
		char *p = heirlooms[which] + part * PART;
		if (rand_r(seed) % 30 == 0) CHECK((heirlooms[which] = mremap(heirlooms[which], HEIRLOOM, HEIRLOOM, MREMAP_MAYMOVE | MREMAP_FIXED, map(HEIRLOOM, PROT_NONE, ANON, -1))) != MAP_FAILED);
		else if (rand_r(seed) % 8) memset(p, model[which][part] = c, PART);
		else CHECK((model[which][part] = madvise(p, PART, MADV_DONTNEED)) == 0);
	}
}

static void weigh(void) {
	char text[4096];
	slurp("/proc/self/smaps_rollup", text, sizeof text);
	family->kib += atol(strstr(text, "Pss_Anon:") + 9);
	for (int i = 0; i < 3 * PARTS; i++) CHECK(all(heirlooms[i / PARTS] + i % PARTS * PART, PART, model[i / PARTS][i % PARTS]));
}

static void branch_out(int depth, unsigned seed) {
	for (int i = 0; i < 3 && depth < 3; i++) {
		if (rand_r(&seed) % 2) alter(&seed);
		unsigned own = rand_r(&seed);
		family->born++;
		if (fork() > 0) continue;
		branch_out(depth + 1 + own % 2, own);
		for (int turn = 0;; turn++) {
			for (family->done++; family->turn == turn;) usleep(2000);
			weigh();
		}
	}
	alter(&seed);
}

static long weigh_family(void) {
	while (family->done < family->born) usleep(1000);
	family->kib = family->done = 0;
	family->turn++;
	for (weigh(); family->done < family->born;) usleep(1000);
	return family->kib;
}

STORY(family_needs_no_more) {
	int fd = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	CHECK(ftruncate(fd, HEIRLOOM) == 0);
	family = (void *)map(PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1);
	heirlooms[0] = map(HEIRLOOM, RW, ANON, -1), heirlooms[1] = map(HEIRLOOM, RW, ANON | MAP_NORESERVE, -1);
	heirlooms[2] = map(HEIRLOOM, RW, MAP_PRIVATE, fd);
	for (int i = 0; i < 3 * PARTS; i++) memset(heirlooms[i / PARTS] + i % PARTS * PART, model[i / PARTS][i % PARTS] = 1 + i, PART);
	branch_out(0, 7);
	weigh_family(); // which itself writes to a few shared pages, the first time
	long before = weigh_family();
	const char *requests[] = {"move", "compare", "move"};
	for (int i = 0; i < 3; i++) {
		ask(requests[i]);
		long after = weigh_family();
		if (after > before + 64) dprintf(1, "FAIL: %d processes took %ld KiB, and now %ld\n", family->born + 1, before, after);
	}
	CHECK(!has_flag(heirlooms[0], "dc") && has_flag(heirlooms[1], "nr") && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0);
}

// A witness keeps the pages that it was forked with, and checks them whenever the family is weighed.
static void fork_witness(void) {
	family->born++;
	if (fork() > 0) return;
	for (int turn = 0;; turn++) {
		for (family->done++; family->turn == turn;) usleep(2000);
		weigh();
	}
}

// Between two forks, change does something to the first heirloom. The family's memory may grow by so many bytes in a move.
static void keep_weight(void (*change)(char *), long more) {
	family = (void *)map(PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1);
	for (int i = 0; i < 3; i++) heirlooms[i] = map(HEIRLOOM, RW, ANON, -1);
	for (int i = 0; i < PARTS; i++) memset(heirlooms[0] + i * PART, model[0][i] = 1 + i, PART);
	fork_witness();
	change(heirlooms[0]);
	fork_witness();
	weigh_family();
	long before = weigh_family();
	for (int i = 0; i < 2; i++) {
		ask("move");
		CHECK(weigh_family() <= before + 64 + more / 1024);
	}
}

// move_out moves some parts to the same place in another heirloom, and leaves their old place empty.
static void move_out(char *p, int first, int parts, int to) {
	char *place = heirlooms[to] + first * PART;
	CHECK(mremap(p + first * PART, parts * PART, parts * PART, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, place) == place);
	memcpy(model[to] + first, model[0] + first, parts);
	memset(model[0] + first, 0, parts);
}

static void move_some(char *p) { move_out(p, 1, 2, 1), move_out(p, 5, 9, 2); }
STORY(moved_pages_stay_shared) { keep_weight(move_some, 0); }

static void move_and_refill(char *p) {
	move_some(p);
	for (int i = 2; i < 9; i++) memset(p + i * PART, model[0][i] = 100 + i, PART);
}
// One mapping cannot have pages from two plots, so the first witness gets its own copy of what was moved.
STORY(moved_pages_beside_new_shared_ones) { keep_weight(move_and_refill, 11 * PART); }

static void wipe_later_forks(char *p) {
	heirlooms[0] = map(HEIRLOOM, RW, ANON, -1);
	memset(model[0], 0, PARTS);
	CHECK(madvise(p, HEIRLOOM, MADV_WIPEONFORK) == 0);
}
STORY(pages_stay_shared_under_wipe_on_fork) { keep_weight(wipe_later_forks, 0); }

static void rewrite(int c) {
	for (int i = 0; i < PARTS; i++) memset(heirlooms[0] + i * PART, model[0][i] = c + i, PART);
}

static pthread_barrier_t forkers;

static void *fork_twice(void *unused) {
	for (int i = 0; i < 2; i++) pthread_barrier_wait(&forkers), fork_witness(), pthread_barrier_wait(&forkers);
	for (;;) pause();
}

static void fork_from_threads(char *p) {
	pthread_barrier_init(&forkers, NULL, 4);
	for (int i = 0; i < 3; i++) CHECK(pthread_create(&(pthread_t){0}, NULL, fork_twice, NULL) == 0);
	for (int i = 0; i < 2; i++) rewrite(40 + 40 * i), pthread_barrier_wait(&forkers), pthread_barrier_wait(&forkers);
}
STORY(forks_of_threads_stay_shared) { keep_weight(fork_from_threads, MIB); }

static void leave_orphan(char *unused) { fork_witness(); }

static void fork_children_and_orphans(char *p) {
	for (int i = 0; i < 3; i++) rewrite(40 + 40 * i), fork_witness(), in_child(leave_orphan, p);
}
STORY(orphans_stay_shared) { keep_weight(fork_children_and_orphans, MIB); }

// The process that forks is not its session's leader, so its orphans are rebuilt as its siblings.
static void fork_orphans(char *p) {
	for (int i = 0; i < 3; i++) rewrite(40 + 40 * i), in_child(leave_orphan, p), in_child(leave_orphan, p);
}
static void keep_weight_with_orphans(char *unused) { keep_weight(fork_orphans, MIB); }
STORY(orphans_of_a_child_stay_shared) { in_child(keep_weight_with_orphans, NULL); }

static void leave_daemon(char *unused) {
	CHECK(setsid() > 0);
	fork_witness();
}

static void fork_all_kinds(char *p) {
	for (int i = 0; i < 3; i++) rewrite(40 + 40 * i), fork_witness(), in_child(leave_orphan, p), in_child(leave_daemon, p);
}
static void keep_weight_with_all_kinds(char *unused) { keep_weight(fork_all_kinds, MIB); }
STORY(orphans_and_daemons_stay_shared) { in_child(keep_weight_with_all_kinds, NULL); }

// It is joined from mappings that the kernel would not grant as one.
STORY(larger_than_the_host) {
	size_t piece = 1 << 30, size = ((size_t)sysconf(_SC_PHYS_PAGES) * PAGE / piece * 4 + 4) * piece;
	char *p = map(size, PROT_NONE, ANON, -1);
	for (size_t at = 0; at < size; at += piece) CHECK(mmap(p + at, piece, RW, ANON | MAP_FIXED, -1, 0) == p + at);
	p[size - 1] = 1;
	ask("move");
	CHECK(p[size - 1] == 1 && has_flag(p, "ac") && has_flag(p + size - 1, "ac"));
}

// The kernel could take such pages at the actor's limit, but not their restored copies.
STORY(freed_pages_take_no_room) {
	char *p = filled(96 * MIB, 1);
	ask("cut");
	long before = status_kib("RssAnon:");
	CHECK(madvise(p + 8 * MIB, 80 * MIB, MADV_FREE) == 0);
	memset(p + 40 * MIB, 2, 4 * MIB);
	ask("move");
	CHECK(status_kib("RssAnon:") < before - (60 << 10));
	CHECK(all(p, 8 * MIB, 1) && all(p + 40 * MIB, 4 * MIB, 2) && all(p + 88 * MIB, 8 * MIB, 1));
}

// The kernel lets an attachment grow past the end of its segment.
STORY(attachment_longer_than_its_segment) {
	int segment = shmget(IPC_PRIVATE, 2 * PAGE, 0600);
	char *p = mremap(shmat(segment, 0, 0), 2 * PAGE, 6 * PAGE, MREMAP_MAYMOVE), *view = shmat(segment, 0, SHM_RDONLY);
	CHECK(p != MAP_FAILED && munmap(p + 3 * PAGE, PAGE) == 0 && munmap(view, PAGE) == 0);
	p[PAGE] = 1;
	ask("move");
	CHECK(p[PAGE] == 1 && view[PAGE] == 1 && has_flag(p + 2 * PAGE, "sh") && has_flag(p + 5 * PAGE, "sh") && shmdt(p) == 0);
}

STORY(segment_of_half_of_all_addresses) {
	int segment = shmget(IPC_PRIVATE, 60L << 40, SHM_NORESERVE | 0600);
	char *p = shmat(segment, 0, 0);
	CHECK(shmctl(segment, IPC_RMID, 0) == 0);
	*p = 1;
	ask("move");
	CHECK(*p == 1 && munmap(p, PAGE) == 0);
	ask("refused a split attachment");
	CHECK(shmdt(p) == 0);
	ask("move");
}

STORY(spilled) {
	char *p = filled(64 * MIB, 1), *shared = memset(map(64 * MIB, RW, MAP_SHARED | MAP_ANONYMOUS, -1), 2, 64 * MIB);
	ask("move");
	CHECK(all(p, 64 * MIB, 1) && all(shared, 64 * MIB, 2));
}

static size_t vdso_size(void) {
	char text[1 << 16];
	slurp("/proc/self/maps", text, sizeof text);
	char *line = strstr(text, "[vdso]");
	while (line[-1] != '\n') line--;
	return strtoul(strchr(line, '-') + 1, 0, 16) - getauxval(AT_SYSINFO_EHDR);
}

// A fault in code that a cut had put there would also take away the program's handler.
STORY(vdso_that_may_not_run) {
	char *vdso = (char *)getauxval(AT_SYSINFO_EHDR), text[1 << 16], want[64];
	size_t size = vdso_size();
	const char *requests[] = {"cut", "move", "cut", "move", "abroad", "move"};
	CHECK(signal(SIGSEGV, _exit) != SIG_ERR);
	for (int i = 0; i < 6; i++) {
		CHECK(mprotect(vdso, size, i / 2 == 1 ? PROT_READ : PROT_NONE) == 0);
		ask(requests[i]);
		slurp("/proc/self/maps", text, sizeof text);
		sprintf(want, "%lx-%lx %c--p", (long)vdso, (long)vdso + size, i / 2 == 1 ? 'r' : '-');
		CHECK(strstr(text, want) && signal(SIGSEGV, _exit) == _exit);
	}
	CHECK(mprotect(vdso, size, PROT_READ | PROT_EXEC) == 0 && time(0) > 0);
}

// Valgrind does this.
STORY(without_a_vdso) {
	char *vdso = (char *)getauxval(AT_SYSINFO_EHDR), *p = filled(MIB, 1), text[1 << 16];
	CHECK(munmap(vdso, vdso_size()) == 0);
	const char *requests[] = {"cut", "move", "cut", "abroad", "move"};
	for (int i = 0; i < 5; i++) {
		ask(requests[i]);
		slurp("/proc/self/maps", text, sizeof text);
		CHECK(all(p, MIB, 1 + i) && faults(vdso) && !strstr(text, "[vdso]") && strstr(text, "[vvar]"));
		memset(p, 2 + i, MIB);
	}
}

STORY(forbidden_files) {
	char name[64] = "";
	struct stat st;
	int fd = -1;
	CHECK(mkdir("/app/dir", 0755) == 0 && (fd = open("/app/dir/data", O_RDWR | O_CREAT, 0600)) >= 0 && ftruncate(fd, PAGE) == 0);
	char *shared = map(PAGE, RW, MAP_SHARED, fd), *code = map(PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd);
	CHECK(close(fd) == 0 && rename("/app/program", "/app/dir/moved") == 0 && link("/app/dir/moved", "/app/other") == 0);
	const char *paths[] = {"/app/dir/data", "/app/dir/moved", "/app/dir"};
	for (int i = 0; i < 3; i++) CHECK(chown(paths[i], 7, 8) == 0 && chmod(paths[i], i == 1 ? 04000 : 0) == 0);
	CHECK(seteuid(9) == 0);
	ask("move");
	CHECK(seteuid(0) == 0 && stat("/app/other", &st) == 0 && (st.st_mode & 07777) == 04000 && st.st_uid == 7);
	CHECK(readlink("/proc/self/exe", name, sizeof name - 1) > 0 && !strcmp(name, paths[1]) && (*shared = 5) == *code);
	CHECK(unlink(paths[0]) == 0 && unlink(paths[1]) == 0 && rmdir(paths[2]) == 0);
	for (int i = 0; i < 2; i++) {
		ask("move");
		CHECK(stat("/proc/self/exe", &st) == 0 && (st.st_mode & 07777) == 04000 && ++*shared == *code);
		unlink("/app/other");
	}
}

static void *read_directly(void *buf) {
	int fd = open("/tmp/file", O_RDONLY | O_DIRECT);
	CHECK(fd >= 0);
	for (int i = 0; turn == 0; i = !i) {
		CHECK(pread(fd, buf, 4 * MIB, (off_t)i * 4 * MIB) == 4 * MIB);
		usleep(2000);
		CHECK(all(buf, 4 * MIB, 1 + i));
	}
	return NULL;
}

STORY(direct_io) {
	pthread_t reader;
	int fd = creat("/tmp/file", 0600);
	CHECK(write(fd, filled(4 * MIB, 1), 4 * MIB) == 4 * MIB && write(fd, filled(4 * MIB, 2), 4 * MIB) == 4 * MIB && fsync(fd) == 0);
	CHECK(pthread_create(&reader, NULL, read_directly, filled(4 * MIB, 0)) == 0);
	for (int i = 0; i < 30; i++) ask("compare");
	turn = 1;
	pthread_join(reader, NULL);
}

// A source that is slow to read keeps the child's pages pinned while cuts protect and copy them.
static void *write_remotely(void *child) {
	enum { BLOCK = MIB, BLOCKS = 64 };
	static char copy[BLOCK];
	int fd = open("/tmp/file", O_RDONLY);
	char *letters = map(2 * BLOCK, PROT_READ, MAP_SHARED, fd);
	CHECK(madvise(letters, 2 * BLOCK, MADV_RANDOM) == 0);
	for (int n = 0; turn == 0; n++) {
		struct iovec theirs = {fixed + n % BLOCKS * BLOCK, BLOCK}, ours = {copy, BLOCK};
		CHECK(process_vm_readv((intptr_t)child, &ours, 1, &theirs, 1, 0) == BLOCK);
		CHECK(madvise(letters, 2 * BLOCK, MADV_DONTNEED) == 0 && posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED) == 0);
		ours.iov_base = letters + (*copy == 1) * BLOCK;
		CHECK(process_vm_writev((intptr_t)child, &ours, 1, &theirs, 1, 0) == BLOCK);
	}
	return NULL;
}

static void *write_through_proc(void *child) {
	static char block[MIB];
	char path[32];
	snprintf(path, sizeof path, "/proc/%d/mem", (int)(intptr_t)child);
	int fd = open(path, O_WRONLY);
	for (int n = 0; turn == 0; n++) CHECK(pwrite(fd, memset(block, n, MIB), MIB, (off_t)fixed + (64 + n % 61) * MIB) == MIB);
	return NULL;
}

STORY(foreign_writes) {
	pthread_t writers[2];
	int fd = creat("/tmp/file", 0600);
	CHECK(write(fd, filled(MIB, 1), MIB) == MIB && write(fd, filled(MIB, 2), MIB) == MIB && fsync(fd) == 0);
	CHECK(mmap(fixed, 128 * MIB, RW, ANON | MAP_FIXED, -1, 0) == fixed);
	intptr_t child = fork();
	while (child == 0) pause();
	CHECK(pthread_create(&writers[0], NULL, write_remotely, (void *)child) == 0);
	CHECK(pthread_create(&writers[1], NULL, write_through_proc, (void *)child) == 0);
	for (int i = 0; i < 10; i++) ask("compare");
	turn = 1;
	for (int i = 0; i < 2; i++) pthread_join(writers[i], NULL);
}

static void count(int sig) { turn++; }

static void watch_for_children(char *p) {
	turn = 0;
	signal(SIGCHLD, count);
	for (int i = 0; i < 4; i++) {
		CHECK(prctl(PR_SET_CHILD_SUBREAPER, i % 2) == 0);
		memset(p, i, 8 * MIB);
		ask("compare");
		CHECK(turn == 0 && waitpid(-1, NULL, __WALL | WNOHANG) < 0 && errno == ECHILD);
	}
}

// Neither a process nor its parent hears of its twin, even if they adopt orphans.
STORY(unseen) {
	char *p = filled(8 * MIB, 1);
	watch_for_children(p);
	for (int adopts = 0; adopts < 2; adopts++) {
		turn = 0;
		CHECK(prctl(PR_SET_CHILD_SUBREAPER, adopts) == 0);
		in_child(watch_for_children, p);
		CHECK(turn == 1 && waitpid(-1, NULL, __WALL | WNOHANG) < 0 && errno == ECHILD);
	}
}

int main(int argc, char **argv) {
	// The engine does not bother to track a small process.
	filled(6 * MIB, 1);
	if (!strcmp(argv[1], "after_exec")) after_exec();
	for (int i = 0; i < count_of_stories; i++)
		if (!strcmp(argv[1], stories[i].name)) stories[i].play(), ask("done");
	return 1;
}
