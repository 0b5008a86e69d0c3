// Files: names, contents, holes, offsets, locks and shared mappings.
#include <linux/magic.h>
#include <sys/vfs.h>

static const char *path(int name) {
	static char texts[NAMES][16];
	sprintf(texts[name], "%d/%d", name / (NAMES / 2), name % (NAMES / 2));
	return texts[name];
}

static int new_inode(void) {
	for (int i = 1; i < INODES; i++)
		if (!m.inodes[i].refs && !m.inodes[i].links) {
			m.inodes[i] = (struct inode){.mode = 0600};
			return i;
		}
	return 0;
}

static void set_name(int name, int inode) {
	m.inodes[m.names[name]].links--, m.inodes[inode].links++;
	m.names[name] = inode;
}

static void resize(struct inode *n, int size) {
	if (size < n->size) memset(n->data + size, 0, n->size - size);
	n->size = size;
}

static void open_file(void) {
	int name = draw(NAMES), how = draw(8), flags = O_RDWR | draw(4) / 3 * O_APPEND, fd;
	int inode = how > 1 && m.names[name] ? m.names[name] : new_inode();
	if (!inode) return;
	if (how == 0) {
		must(fchmod(fd = memfd_create("model", 0), 0600) == 0);
		flags = O_RDWR;
	} else if (how == 1) {
		fd = open("0", O_TMPFILE | flags, 0600);
	} else {
		fd = open(path(name), flags | O_CREAT | (how == 2) * O_TRUNC, 0600);
		set_name(name, inode);
		if (how == 2) resize(&m.inodes[inode], 0);
	}
	m.inodes[inode].refs++;
	install(draw(FDS), fd, describe((struct description){.kind = REGULAR, .flags = flags, .object = inode}));
}

static void change_names(void) {
	int from = draw(NAMES), to = draw(NAMES), a = m.names[from], b = m.names[to];
	switch (draw(5)) {
	case 0:
		must((unlink(path(from)) == 0) == !!a);
		return set_name(from, 0);
	case 1:
		must((link(path(from), path(to)) == 0) == (a && !b));
		if (a && !b) set_name(to, a);
		return;
	case 2:
		must(renameat2(AT_FDCWD, "0", AT_FDCWD, "1", RENAME_EXCHANGE) == 0);
		for (int i = 0; i < NAMES / 2; i++) a = m.names[i], m.names[i] = m.names[i + NAMES / 2], m.names[i + NAMES / 2] = a;
		return;
	default:
		must((rename(path(from), path(to)) == 0) == !!a);
		if (a && a != b) set_name(to, a), set_name(from, 0);
	}
}

static void lock_file(int fd, struct description *d) {
	int want = (int[]){0, LOCK_SH, LOCK_EX}[draw(3)], blocked = 0;
	for (struct description *o = m.descriptions; o < m.descriptions + DESCRIPTIONS; o++)
		blocked |= want && o != d && o->lock && o->object == d->object && (want | o->lock) & LOCK_EX;
	must(flock(fd, LOCK_UN) == 0);
	if (want) must((flock(fd, want | LOCK_NB) != 0) == blocked);
	d->lock = blocked ? 0 : want;
}

static void unmap(int i) {
	if (m.maps[i].description) must(munmap(m.maps[i].at, LARGEST) == 0);
	unref(m.maps[i].description);
	m.maps[i].description = 0;
}

static void use_file(void) {
	int slot = pick(REGULAR, REGULAR), fd = FIRST_FD + slot, at = draw(LARGEST), n = 1 + draw(LARGEST - at), i = draw(MAPS);
	if (slot < 0) return;
	struct description *d = described(slot);
	struct inode *inode = &m.inodes[d->object];
	switch (draw(10)) {
	case 0:
		must(ftruncate(fd, at) == 0);
		return resize(inode, at);
	case 1:
		must(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, n) == 0);
		memset(inode->data + at, 0, n);
		return;
	case 2:
		return must(lseek(fd, d->position = at, SEEK_SET) == at);
	case 3:
		at = d->position;
		int left = inode->size > at ? inode->size - at : 0, got = read(fd, buffer, n);
		must(got == (n < left ? n : left) && memcmp(buffer, inode->data + at, got) == 0);
		d->position += got;
		return;
	case 4:
		return lock_file(fd, d);
	case 5:
		return must(fchmod(fd, inode->mode = 0600 | draw(0100)) == 0);
	case 6:
		unmap(i);
		if (draw(2)) { // It keeps the descriptor's lock, but not in an overlay.
			must((m.maps[i].at = mmap(0, LARGEST, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
			struct statfs fs;
			must(fstatfs(fd, &fs) == 0);
			if (fs.f_type == OVERLAYFS_SUPER_MAGIC) m.maps[i].description = describe((struct description){.kind = REGULAR, .object = d->object}), inode->refs++;
			else m.maps[i].description = m.fds[slot].description, d->refs++;
			return;
		}
		sprintf(buffer, "/proc/thread-self/fd/%d", fd);
		must((m.maps[i].at = mmap(0, LARGEST, PROT_READ | PROT_WRITE, MAP_SHARED, fd = open(buffer, O_RDWR), 0)) != MAP_FAILED && close(fd) == 0);
		m.maps[i].description = describe((struct description){.kind = REGULAR, .object = d->object}), inode->refs++;
		return;
	case 7:
		inode = &m.inodes[m.descriptions[m.maps[i].description].object];
		if (at >= inode->size) return;
		n = n < inode->size - at ? n : inode->size - at;
		must(memcmp(m.maps[i].at + at, inode->data + at, n) == 0);
		fill(inode->data + at, n, m.seed);
		memcpy(m.maps[i].at + at, inode->data + at, n);
		return;
	default:
		at = d->flags & O_APPEND ? inode->size : (int)d->position;
		if (!(n = n < LARGEST - at ? n : LARGEST - at)) return;
		fill(inode->data + at, n, m.seed);
		must(write(fd, inode->data + at, n) == n);
		if ((int)(d->position = at + n) > inode->size) inode->size = at + n;
	}
}

static void check_inode(int fd, struct inode *n) {
	struct stat st;
	must(fstat(fd, &st) == 0 && st.st_size == n->size && (st.st_mode & 0777) == (unsigned)n->mode);
	must(st.st_nlink == (unsigned)n->links);
	must(pread(fd, buffer, LARGEST, 0) == n->size && memcmp(buffer, n->data, n->size) == 0);
}

// The first process locks this file through a mapping alone, for good, as a JVM does.
#define HELD "/tmp/held"

static void hold_by_mapping(void) {
	int fd = open(HELD, O_RDWR | O_CREAT, 0600);
	must(flock(fd, LOCK_EX) == 0 && mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0) != MAP_FAILED && close(fd) == 0);
}

static void check_files(void) {
	int held = open(HELD, O_RDONLY);
	must(flock(held, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK && close(held) == 0);
	for (int name = 0; name < NAMES; name++) {
		int fd = open(path(name), O_RDONLY);
		must((fd >= 0) == !!m.names[name]);
		if (fd >= 0) check_inode(fd, &m.inodes[m.names[name]]), close(fd);
	}
	for (int i = 0; i < MAPS; i++) {
		struct inode *n = &m.inodes[m.descriptions[m.maps[i].description].object];
		must(!n->size || memcmp(m.maps[i].at, n->data, n->size) == 0);
	}
}
