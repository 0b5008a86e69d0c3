// churn SEED changes its address space at random without rest, and compares it
// with a model. It answers each line on its input with "ok" after a full check, and waits as rest.h says.
#include "rest.h"

enum { PAGE = 4096, PAGES = 3072, OBJECT = 256, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
enum kind { UNMAPPED, ANON, PRIVATE_FILE, SHARED_FILE, MEMFD };
enum { DONTFORK = 1, WIPEONFORK = 2, DONTDUMP = 4, NOHUGE = 8 };

static struct page {
	enum kind kind;
	int prot, flags, guard;
	int index;      // in its file
	int own, freed; // it has private content; which the kernel may drop
	uint64_t stamp;
} model[PAGES];

static char *const arena = (char *)0x200000000000;
static int fds[MEMFD + 1];
static uint64_t stamps[MEMFD + 1][OBJECT], seed, step, next_stamp = 1;

#define must(ok) ((ok) ? (void)0 : fail(#ok, __LINE__, -1))
static void fail(const char *what, int line, int i) {
	printf("FAIL step %lu line %d page %d: %s (%s)\n", step, line, i, what, strerror(errno));
	_exit(1);
}

static uint64_t draw(uint64_t n) {
	seed = seed * 6364136223846793005u + 1442695040888963407u;
	return (seed >> 33) % n;
}

static uint64_t *at(int i) { return (uint64_t *)(arena + (size_t)i * PAGE); }

static uint64_t stamp(uint64_t *p) {
	for (int i = 0; i < PAGE / 8; i++) p[i] = next_stamp;
	return next_stamp++;
}

static void check_page(int i) {
	struct page *m = &model[i];
	if (m->kind == UNMAPPED || m->guard || !(m->prot & PROT_READ)) return;
	uint64_t want = m->own ? m->stamp : stamps[m->kind][m->index];
	for (int j = 0; j < PAGE / 8; j += 73)
		if (at(i)[j] != want && !(m->freed && at(i)[j] == 0)) fail("content", __LINE__, i);
}

static void write_page(int i) {
	struct page *m = &model[i];
	if (m->kind == UNMAPPED || m->guard || !(m->prot & PROT_WRITE)) return;
	if (m->kind >= SHARED_FILE) {
		stamps[m->kind][m->index] = stamp(at(i));
	} else {
		m->stamp = stamp(at(i));
		m->own = 1, m->freed = 0;
	}
}

// Checking flags reads smaps, which a move would disturb, so it is done only on request.
static void check_mappings(void) {
	static char seen[PAGES];
	memset(seen, 0, sizeof seen);
	FILE *f = fopen("/proc/self/smaps", "r");
	char line[512], perms[8] = "";
	uint64_t start = 0, end = 0, a, b;
	must(f);
	while (fgets(line, sizeof line, f)) {
		if (sscanf(line, "%lx-%lx %4s", &a, &b, perms) == 3) start = a, end = b;
		if (strncmp(line, "VmFlags:", 8) || start < (uint64_t)at(0) || start >= (uint64_t)at(PAGES)) continue;
		int flags = !!strstr(line, " dc") * DONTFORK | !!strstr(line, " wf") * WIPEONFORK |
		            !!strstr(line, " dd") * DONTDUMP | !!strstr(line, " nh") * NOHUGE;
		int prot = (perms[0] == 'r') * PROT_READ | (perms[1] == 'w') * PROT_WRITE;
		for (int i = (start - (uint64_t)arena) / PAGE; (uint64_t)at(i) < end; i++) {
			struct page *m = &model[i];
			seen[i] = 1;
			if (m->flags != flags || m->prot != prot || (m->kind >= SHARED_FILE) != (perms[3] == 's')) fail("flags", __LINE__, i);
			if (prot && m->guard && (access((char *)at(i), F_OK) == 0 || errno != EFAULT)) fail("guard", __LINE__, i);
		}
	}
	fclose(f);
	for (int i = 0; i < PAGES; i++)
		if (seen[i] != (model[i].kind != UNMAPPED)) fail("mapped", __LINE__, i);
}

static void map(int from, int n) {
	enum kind kind = draw(2) ? ANON : PRIVATE_FILE + draw(3);
	if (kind != ANON && n > OBJECT) n = OBJECT;
	int index = kind == ANON ? 0 : draw(OBJECT - n + 1), prot = PROT_READ | PROT_WRITE;
	int flags = MAP_FIXED | (kind == ANON ? MAP_ANONYMOUS : 0) | (kind >= SHARED_FILE ? MAP_SHARED : MAP_PRIVATE);
	must(mmap(at(from), (size_t)n * PAGE, prot, flags, fds[kind], (off_t)index * PAGE) == at(from));
	for (int i = 0; i < n; i++) model[from + i] = (struct page){.kind = kind, .prot = prot, .index = kind == ANON ? 0 : index + i};
}

// remap moves pages one by one, because mremap takes a single mapping.
static void remap(int from, int n) {
	int to = draw(PAGES - n + 1), keep = draw(4) == 0;
	for (int i = 0; i < n && i < 24 && abs(to - from) >= n; i++) {
		struct page *m = &model[from + i];
		int how = MREMAP_MAYMOVE | MREMAP_FIXED | (keep && m->kind == ANON ? MREMAP_DONTUNMAP : 0);
		must(mremap(at(from + i), PAGE, PAGE, how, at(to + i)) == at(to + i));
		model[to + i] = *m;
		m->own = m->freed = m->guard = 0;
		if (!(how & MREMAP_DONTUNMAP)) m->kind = UNMAPPED;
	}
}

static void advise(int from, int n) {
	static const struct { int advice, set, clear; } all[] = {
		{MADV_DONTFORK, DONTFORK}, {MADV_DOFORK, 0, DONTFORK}, {MADV_WIPEONFORK, WIPEONFORK}, {MADV_KEEPONFORK, 0, WIPEONFORK},
		{MADV_DONTDUMP, DONTDUMP}, {MADV_DODUMP, 0, DONTDUMP}, {MADV_NOHUGEPAGE, NOHUGE}, {MADV_HUGEPAGE, 0, NOHUGE},
		{MADV_DONTNEED}, {MADV_DONTNEED}, {MADV_DONTNEED}, {MADV_FREE}, {MADV_PAGEOUT}, {GUARD_INSTALL}, {GUARD_REMOVE},
	};
	int which = draw(sizeof all / sizeof *all), advice = all[which].advice;
	if (advice == GUARD_INSTALL && n > 3) n = 3;
	if (advice == MADV_WIPEONFORK || advice == MADV_FREE || advice == GUARD_INSTALL)
		for (int i = 0; i < n; i++)
			if (model[from + i].kind != ANON) n = i;
	if (madvise(at(from), (size_t)n * PAGE, advice) != 0) {
		must(errno == EINVAL && (advice >= GUARD_INSTALL || advice == MADV_HUGEPAGE || advice == MADV_NOHUGEPAGE)); // an older kernel
		return;
	}
	for (struct page *m = &model[from]; m < &model[from + n]; m++) {
		m->flags = (m->flags | all[which].set) & ~all[which].clear;
		m->freed |= advice == MADV_FREE;
		if (advice == MADV_DONTNEED || advice == GUARD_INSTALL) m->own = m->freed = 0;
		if (advice >= GUARD_INSTALL) m->guard = advice == GUARD_INSTALL;
	}
}

// A child checks what it inherited, and writes shared memory that only it has mapped.
static void spawn(void) {
	int index = draw(OBJECT), status;
	pid_t child = fork();
	must(child >= 0);
	if (child == 0) {
		for (int i = 0; i < PAGES; i++) {
			if (model[i].flags & WIPEONFORK) model[i].own = model[i].guard = 0;
			if (model[i].kind == UNMAPPED) continue;
			if (model[i].flags & DONTFORK) must(msync(at(i), PAGE, MS_ASYNC) != 0);
			else if (i % 8 == index % 8) check_page(i);
		}
		uint64_t *p = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fds[MEMFD], (off_t)index * PAGE);
		must(p != MAP_FAILED);
		stamp(p);
		_exit(0);
	}
	must(waitpid(child, &status, 0) == child && status == 0);
	stamps[MEMFD][index] = next_stamp++;
}

// A few children stay for a while, and keep the pages that they share with their parent and each other.
static void fork_sleeper(void) {
	static pid_t sleepers[4];
	pid_t *slot = &sleepers[draw(4)];
	int status;
	if (*slot) must(kill(*slot, SIGUSR1) == 0 && waitpid(*slot, &status, 0) == *slot && status == 0);
	sigset_t wake;
	must(sigemptyset(&wake) == 0 && sigaddset(&wake, SIGUSR1) == 0 && sigprocmask(SIG_BLOCK, &wake, 0) == 0 && (*slot = fork()) >= 0);
	if (*slot) return;
	must(sigwait(&wake, &status) == 0);
	for (int i = 0; i < PAGES; i++) {
		if (model[i].flags & WIPEONFORK) model[i].own = model[i].guard = 0;
		if (model[i].kind <= PRIVATE_FILE && !(model[i].flags & DONTFORK)) check_page(i);
	}
	_exit(0);
}

static void change_file(void) {
	static uint64_t buf[PAGE / 8];
	enum kind kind = SHARED_FILE + draw(2);
	int index = draw(OBJECT);
	if (kind == MEMFD && draw(2)) {
		must(fallocate(fds[kind], FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, (off_t)index * PAGE, PAGE) == 0);
		stamps[kind][index] = 0;
	} else {
		stamps[kind][index] = stamp(buf);
		must(pwrite(fds[kind], buf, PAGE, (off_t)index * PAGE) == PAGE);
	}
}

static void operate(void) {
	int n = 1 + draw(draw(16) ? 24 : 1100), from = draw(PAGES - n + 1), mapped = 0, op = draw(100);
	while (mapped < n && model[from + mapped].kind != UNMAPPED) mapped++;
	if (op < 6) {
		map(from, n);
	} else if (op < 8) {
		must(munmap(at(from), (size_t)n * PAGE) == 0);
		memset(&model[from], 0, n * sizeof *model);
	} else if (op < 14) {
		remap(from, mapped);
	} else if (op < 24) {
		int prot = (int[]){PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE}[draw(4)];
		must(mprotect(at(from), (size_t)mapped * PAGE, prot) == 0);
		for (int i = 0; i < mapped; i++) model[from + i].prot = prot;
	} else if (op < 44) {
		advise(from, mapped);
	} else if (op < 45) {
		draw(8) ? spawn() : fork_sleeper();
	} else if (op < 50) {
		change_file();
	} else {
		for (int i = from; i < from + n; i++) (op < 65 ? check_page : write_page)(i);
	}
}

int main(int argc, char **argv) {
	static uint64_t buf[PAGE / 8];
	setbuf(stdout, NULL);
	must(argc == 2);
	seed = atol(argv[1]);
	memset(mmap(0, 6 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, 6 << 20); // enough to be tracked
	fds[ANON] = -1;
	fds[PRIVATE_FILE] = open("/tmp/private", O_RDWR | O_CREAT, 0600);
	fds[SHARED_FILE] = open("/tmp/shared", O_RDWR | O_CREAT, 0600);
	fds[MEMFD] = memfd_create("churn", 0);
	for (enum kind kind = PRIVATE_FILE; kind <= MEMFD; kind++)
		for (int i = 0; i < OBJECT; i++) {
			stamps[kind][i] = stamp(buf);
			must(write(fds[kind], buf, PAGE) == PAGE);
		}
	for (;; step++) {
		operate();
		// Resting leaves some pages alone from one cut to the next.
		struct pollfd in = {0, POLLIN};
		if (ppoll(&in, 1, &(struct timespec){0, step % 4 ? 0 : 500000}, NULL) <= 0) continue;
		if (read(0, buf, 1) != 1) return 0;
		if (rest(*(char *)buf, 3, (const char *[]){"/tmp/private", "/tmp/shared", argv[0]})) continue;
		check_mappings();
		for (int i = 0; i < PAGES; i++) {
			int hidden = model[i].kind != UNMAPPED && model[i].prot == PROT_NONE;
			if (hidden) must(mprotect(at(i), PAGE, model[i].prot = PROT_READ) == 0);
			check_page(i);
			if (hidden) must(mprotect(at(i), PAGE, model[i].prot = PROT_NONE) == 0);
		}
		puts("ok");
	}
}
