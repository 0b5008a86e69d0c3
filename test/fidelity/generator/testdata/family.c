// family SEED MIB keeps a changing family of forks, which share most of their private pages, and MIB of shared memory.
// Each member compares its memory with a model. A line on the input is answered with "ok" once all have done so in full.
#include <sys/shm.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PAGES = 2048, FILE_PAGES = 128, MEMBERS = 8, MOST_SHARED = 64 << 10, TAIL = 100 };

// A page is filled with its stamp, but for one word that is edited.
static struct page {
	uint64_t stamp, edit;
	int freed;
} model[PAGES + FILE_PAGES];

// The board is small, and so is saved in another way than what it describes.
static struct {
	atomic_int taken[MEMBERS], checked[MEMBERS], asked, calm;
	uint64_t steps[MEMBERS], shared[MOST_SHARED];
} *board;

static uint64_t (*const arena)[WORDS] = (void *)0x200000000000, (*shared)[WORDS];
static uint64_t seed, steps;
static int me, shared_pages, segment = -1;
static unsigned char *tail, *vast;
static const size_t VAST = 1ul << 42;

static uint64_t draw(uint64_t n) {
	seed = seed * 6364136223846793005u + 1442695040888963407u;
	return (seed >> 33) % n;
}

static void check_page(int i) {
	struct page *m = &model[i];
	for (int j = 0; j < WORDS; j += 73) {
		uint64_t has = arena[i][j], want = j == 73 ? m->edit : m->stamp;
		if (has == want || (m->freed && has == 0)) continue;
		dprintf(2, "FAIL member %d, page %d, word %d: %#lx for %#lx\n", me, i, j, has, want);
		_exit(1);
	}
}

static void check_all(void) {
	for (int i = 0; i < PAGES + FILE_PAGES; i++) check_page(i);
	for (int i = me; i < shared_pages; i += MEMBERS) CHECK(shared[i][0] == board->shared[i]);
	CHECK(tail[TAIL + me] == (unsigned char)steps && vast[VAST / MEMBERS * me] == (unsigned char)steps);
}

static void count_step(void) { tail[TAIL + me] = vast[VAST / MEMBERS * me] = board->steps[me] = ++steps; }

static void write_page(int i) {
	uint64_t stamp = draw(8) ? 1 + draw(1u << 31) : 0;
	for (int j = 0; j < WORDS; j++) arena[i][j] = stamp;
	model[i] = (struct page){stamp, stamp};
}

static void *map(void *at, size_t size, int flags, int fd) {
	void *p = mmap(at, size, PROT_READ | PROT_WRITE, flags | (fd < 0 ? MAP_ANONYMOUS : 0) | (at ? MAP_FIXED : 0), fd, 0);
	CHECK(p != MAP_FAILED);
	return p;
}

// The member writes its file anew, which takes the private pages of every mapping of it.
static void renew_file(int first) {
	static int fd;
	if (first && fd) close(fd);
	if (first) CHECK((fd = open("/tmp", O_RDWR | O_TMPFILE, 0600)) >= 0);
	CHECK(ftruncate(fd, 0) == 0 && ftruncate(fd, FILE_PAGES * PAGE) == 0);
	map(arena[PAGES], FILE_PAGES * PAGE, MAP_PRIVATE, fd);
	memset(&model[PAGES], 0, FILE_PAGES * sizeof *model);
}

static void write_shared(void) {
	int i = draw(shared_pages / MEMBERS) * MEMBERS + me, how = board->calm ? 3 + draw(8) : draw(8);
	uint64_t(*through)[WORDS] = how == 0 && segment >= 0 ? shmat(segment, 0, 0) : shared;
	through[i][0] = board->shared[i] = draw(1u << 31);
	if (through != shared) CHECK(shmdt(through) == 0);
	if (how == 1) CHECK(madvise(shared[i], PAGE, MADV_DONTNEED) == 0);
	if (how == 2) CHECK(madvise(shared[i], PAGE, MADV_REMOVE) == 0 && !(board->shared[i] = 0));
	if (how == 3) CHECK(madvise(shared[i], PAGE, MADV_PAGEOUT) == 0);
	if (how == 4) CHECK(mprotect(shared[i], PAGE, PROT_READ) == 0 && mprotect(shared[i], PAGE, PROT_READ | PROT_WRITE) == 0);
}

static void *make_timer(void *timer) {
	clockid_t clock = CLOCK_THREAD_CPUTIME_ID;
	if (draw(2)) CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
	CHECK(timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_NONE}, timer) == 0);
	return 0;
}

// The first member always has a timer on the processor time of a thread that has ended.
static void renew_timer(int first) {
	static timer_t timer;
	pthread_t thread;
	CHECK(first || timer_delete(timer) == 0);
	CHECK(pthread_create(&thread, 0, make_timer, &timer) == 0 && pthread_join(thread, 0) == 0);
}

// A new member is a child, an orphan or a daemon.
static void spawn(void) {
	int slot = 1 + draw(MEMBERS - 1), kind = draw(4);
	if (atomic_exchange(&board->taken[slot], 1)) return;
	pid_t child = fork();
	CHECK(child >= 0);
	if (child) return;
	if (kind == 0) CHECK(setsid() > 0);
	if (kind < 2 && fork() > 0) _exit(0);
	me = slot, seed += slot;
	renew_file(1);
	count_step();
}

// move takes pages one by one, because mremap takes a single mapping.
static void move(int from, int n) {
	int to = draw(PAGES - n + 1);
	for (int i = 0; i < n && i < 100 && abs(to - from) >= n; i++) {
		CHECK(mremap(arena[from + i], PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, arena[to + i]) == arena[to + i]);
		model[to + i] = model[from + i], model[from + i] = (struct page){0};
	}
}

static void operate(void) {
	int n = 1 + draw(draw(16) ? 8 : PAGES / 4), from = draw(PAGES - n + 1), op = draw(100);
	if (op < 8) {
		if (!board->calm) spawn();
	} else if (op < 10) {
		if (!me || board->calm) return;
		check_all();
		board->taken[me] = 0;
		_exit(0);
	} else if (op < 11) {
		move(from, n);
	} else if (op < 14) {
		CHECK(madvise(arena[from], n * PAGE, MADV_DONTNEED) == 0);
		memset(&model[from], 0, n * sizeof *model);
	} else if (op < 17) {
		CHECK(madvise(arena[from], n * PAGE, MADV_FREE) == 0);
		for (int i = from; i < from + n; i++) model[i].freed = 1;
	} else if (op < 19) {
		renew_file(0);
	} else if (op < 20) {
		if (!me) renew_timer(0);
	} else if (op < 30) {
		for (int i = 0; i < n && i < FILE_PAGES; i++) write_page(PAGES + (from + i) % FILE_PAGES);
	} else if (op < 50) {
		for (int i = from; i < from + n; i++)
			if (!model[i].freed) arena[i][73] = ++model[i].edit;
	} else {
		for (int i = from; i < from + n; i++) (op < 75 ? write_page : check_page)(i);
	}
}

// The first member starts and ends the times in which nothing is forked, ended or unmapped, and serves the input.
static void lead(void) {
	static int waiting;
	char c;
	if (draw(150) == 0) board->calm = shared_pages > PAGES && draw(3);
	if (!waiting && poll(&(struct pollfd){0, POLLIN}, 1, 0) == 1) {
		CHECK(read(0, &c, 1) == 1);
		waiting = ++board->asked;
	}
	for (int i = 0; i < MEMBERS; i++)
		if (board->taken[i] && board->checked[i] != waiting) return;
	if (waiting) dprintf(1, "ok\n");
	waiting = 0;
}

int main(int argc, char **argv) {
	seed = atol(argv[1]), shared_pages = atol(argv[2]) << 8;
	CHECK(shared_pages > 0 && shared_pages <= MOST_SHARED && signal(SIGCHLD, SIG_IGN) != SIG_ERR);
	board = map(0, sizeof *board, MAP_SHARED, -1);
	board->taken[0] = 1;
	if (draw(2)) CHECK((segment = shmget(IPC_PRIVATE, (size_t)shared_pages * PAGE, 0600)) >= 0);
	shared = segment >= 0 ? shmat(segment, 0, 0) : map(0, (size_t)shared_pages * PAGE, MAP_SHARED, -1);
	for (int i = 0; i < shared_pages; i++) shared[i][0] = board->shared[i] = i + 1;
	int small = memfd_create("tail", 0), sparse = memfd_create("vast", 0);
	CHECK(ftruncate(small, TAIL) == 0 && ftruncate(sparse, VAST) == 0);
	tail = map(0, PAGE, MAP_SHARED, small), vast = map(0, VAST, MAP_SHARED | MAP_NORESERVE, sparse);
	map(arena, PAGES * PAGE, MAP_PRIVATE, -1);
	for (int i = 0; i < PAGES; i++) write_page(i);
	renew_file(1);
	renew_timer(1);
	for (;; usleep(1000 + draw(4000))) {
		CHECK(board->steps[me] == steps); // The model is this member's, and is not an old one.
		count_step();
		operate();
		write_shared();
		int asked = board->asked;
		if (board->checked[me] != asked) check_all();
		board->checked[me] = asked;
		if (!me) lead();
	}
}
