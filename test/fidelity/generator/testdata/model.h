// The model: descriptors name descriptions, which name inodes or ends of channels.
// It holds no pointer but those of mappings, so it can be carried through an exec.
#include <netinet/in.h>
#include <sys/eventfd.h>
#include <sys/file.h>

enum { FIRST_FD = 100, FDS = 40, NAMES = 12, MAPS = 4, QUEUE = 6, DESCRIPTIONS = 128, INODES = 48, CHANNELS = 40, LARGEST = 40000 };
enum kind { REGULAR, COUNTER, PIPE, UNIX_STREAM, TCP, UNIX_PACKETS, UNIX_DATAGRAMS, UDP, KINDS };

// Index 0 of each table stands for none.
static struct {
	uint64_t seed, step, signals_sent, signals_taken;
	struct { int description, cloexec; } fds[FDS];
	int names[NAMES]; // inodes; the first half is in the directory "0", the rest in "1"
	struct { int description; char *at; } maps[MAPS];
	struct description {
		enum kind kind;
		int refs, flags, lock, object, end; // object is an inode or a channel
		uint64_t position;                  // or a counter's value
	} descriptions[DESCRIPTIONS];
	struct inode { int refs, links, size, mode; char data[LARGEST]; } inodes[INODES];
	struct channel {
		int open[2];
		// flows[e] runs towards end e. It counts bytes, or messages if the kind keeps them apart.
		struct flow { uint64_t key, sent, taken; int shut, lengths[QUEUE], passed[QUEUE]; } flows[2];
	} channels[CHANNELS];
} m;

static char buffer[1 << 18];

#define must(...) ((__VA_ARGS__) ? (void)0 : fail(__FILE__, __LINE__, #__VA_ARGS__))
static void fail(const char *file, int line, const char *what) {
	dprintf(1, "FAIL step %lu %s:%d: %s (errno: %m)\n", m.step, file, line, what);
	_exit(1);
}

static uint64_t draw(uint64_t n) {
	m.seed = m.seed * 6364136223846793005u + 1442695040888963407u;
	return (m.seed >> 33) % n;
}

static char pattern(uint64_t key, uint64_t at) { return (key + at) * 0x9e3779b97f4a7c15u >> 56; }

static void fill(char *p, int n, uint64_t key) {
	for (int i = 0; i < n; i++) p[i] = pattern(key, i);
}

static struct description *described(int slot) { return &m.descriptions[m.fds[slot].description]; }

// pick returns a slot whose kind is in the range, or -1.
static int pick(enum kind from, enum kind to) {
	for (int i = 0, start = draw(FDS); i < FDS; i++) {
		int slot = (start + i) % FDS;
		if (m.fds[slot].description && described(slot)->kind >= from && described(slot)->kind <= to) return slot;
	}
	return -1;
}

static void unref(int index) {
	struct description *d = &m.descriptions[index];
	if (!index || --d->refs) return;
	if (d->kind == REGULAR) m.inodes[d->object].refs--;
	if (d->kind >= PIPE) m.channels[d->object].open[d->end] = 0;
	*d = (struct description){0};
}

static void drain(int slot);

// vacate prepares for the closing of a slot's descriptor. A socket that is closed with
// bytes unread would reset its peer.
static void vacate(int slot) {
	if (described(slot)->refs == 1 && described(slot)->kind >= PIPE) drain(slot);
	unref(m.fds[slot].description);
	m.fds[slot].description = 0;
}

// install moves a descriptor to a slot, and takes over a reference to its description.
static void install(int slot, int fd, int description) {
	must(fd >= 0);
	vacate(slot);
	m.fds[slot].description = description, m.fds[slot].cloexec = draw(8) == 0;
	must(dup3(fd, FIRST_FD + slot, m.fds[slot].cloexec * O_CLOEXEC) >= 0 && close(fd) == 0);
}

static int describe(struct description d) {
	int i = 1;
	while (m.descriptions[i].refs) must(++i < DESCRIPTIONS);
	d.refs = 1, m.descriptions[i] = d;
	return i;
}
