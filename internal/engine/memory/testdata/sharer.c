// sharer HOW changes a page of its large shared memory each millisecond, in that way, and
// answers each line once all pages agree with its private model.
#include <sys/shm.h>

enum { PAGE = 4096, PAGES = 40 << 10, SIZE = PAGE * PAGES };
static unsigned char model[PAGES];
static const char *how;

static int is(const char *name) { return !strcmp(how, name); }

int main(int argc, char **argv) {
	how = argv[1];
	int segment = is("segment") || is("attaches") ? shmget(IPC_PRIVATE, SIZE, 0600) : -1, fd = -1, go[2], done[2];
	if (is("writes")) CHECK((fd = memfd_create("large", 0)) >= 0 && ftruncate(fd, SIZE) == 0);
	unsigned char *p = segment >= 0 ? shmat(segment, 0, 0) : mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0), *q;
	for (int i = 0; i < PAGES; i++) p[i * PAGE] = model[i] = 1;
	CHECK(pipe(go) == 0 && pipe(done) == 0);
	// The partner has the second half, in a mapping of its own. The others each write one page and end.
	if (is("partner") && !fork()) {
		CHECK(munmap(p, SIZE / 2) == 0);
		for (int i; read(go[0], &i, sizeof i) > 0; write(done[1], "", 1)) p[i * PAGE]++;
	}
	for (int n = 0; is("exits") && n < 40; n++) {
		int i;
		if (!fork()) read(go[0], &i, sizeof i), p[i * PAGE]++, _exit(0);
	}
	if (is("grows")) CHECK(munmap(p + SIZE / 2, SIZE / 2) == 0);
	for (int i = 0, turn = 0, grown = PAGES / 2;; i = (i + 7919) % PAGES, turn++) {
		char c;
		if (poll(&(struct pollfd){0, POLLIN}, 1, 1) == 1) {
			for (int i = 0; i < (is("grows") ? grown : PAGES); i++) CHECK(p[i * PAGE] == model[i]);
			CHECK(read(0, &c, 1) == 1 && dprintf(1, "ok\n"));
		}
		if (is("grows")) {
			CHECK(grown == PAGES || (mremap(p, grown * PAGE, (grown + 1) * PAGE, 0) == p && ++grown));
			i = grown - 1;
		}
		unsigned char *at = p + i * PAGE, value = ++model[i];
		if (is("forks")) {
			if (!fork()) *at = value, _exit(0);
			CHECK(wait(0) > 0);
		} else if (is("exits") && turn % 50 == 0 && turn < 50 * 40) {
			CHECK(write(go[1], &i, sizeof i) > 0 && wait(0) > 0);
		} else if (is("partner") && i >= PAGES / 2) {
			CHECK(write(go[1], &i, sizeof i) > 0 && read(done[0], &c, 1) == 1);
		} else if (is("attaches")) {
			(q = shmat(segment, 0, 0))[i * PAGE] = value, shmdt(q);
		} else if (is("duplicates")) {
			*(q = mremap(at, 0, PAGE, MREMAP_MAYMOVE)) = value, munmap(q, PAGE);
		} else if (is("punches")) {
			CHECK(madvise(at, PAGE, MADV_REMOVE) == 0 && (model[i] = *(volatile unsigned char *)at) == 0);
		} else if (is("writes")) {
			CHECK(pwrite(fd, &value, 1, (off_t)i * PAGE) == 1);
		} else {
			*at = value;
		}
		if (is("discards")) CHECK(madvise(at, PAGE, MADV_DONTNEED) == 0);
		if (is("pages out")) CHECK(madvise(at, PAGE, MADV_PAGEOUT) == 0);
	}
}
