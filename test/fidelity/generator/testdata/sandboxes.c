// A random family whose members make namespaces, mounts, threads, groups and sessions, one step at a time.
// It takes a seed. At each "s" on its input it takes some steps, and at each "c" all members check that they see what they did.
#include "../../../../internal/engine/nest/testdata/sandbox.h"

enum { MEMBERS = 10, KINDS = 7, POINTS = 3, NOTE = -1, COMPARE = -2 };

static const char *const kinds[KINDS] = {"user", "pid", "mnt", "net", "ipc", "uts", "cgroup"};
static const char *const points[POINTS] = {"/mnt/a", "/mnt/b", "/mnt/c"};
static int orders[MEMBERS][2], answers[2], proc;

static struct {
	pid_t pids[MEMBERS]; // In the actor's namespace, or 0.
	ino_t namespaces[MEMBERS][KINDS];
} *board;

static char *read_own(const char *name) {
	char path[64], *text = calloc(1, 1 << 16);
	sprintf(path, "self/%s", name);
	int fd = openat(proc, path, O_RDONLY);
	for (int n = 0, more; (more = read(fd, text + n, (1 << 16) - 1 - n)) > 0;) n += more;
	CHECK(!close(fd));
	return text;
}

// describe returns all that the caller can see of its confinement.
static char *describe(void) {
	char *text, host[65], *status = read_own("status"), *users = read_own("uid_map");
	size_t size;
	FILE *out = open_memstream(&text, &size);
	for (char *rest = status, *line; (line = strsep(&rest, "\n"));)
		if (strstr(line, "id:") || !strncmp(line, "Cap", 3)) fprintf(out, "%s\n", strstr(line, "Tracer") ? "" : line);
	struct ifreq lo = {.ifr_name = "lo"};
	int udp = socket(AF_INET, SOCK_DGRAM, 0);
	CHECK(!ioctl(udp, SIOCGIFFLAGS, &lo) && !close(udp) && !gethostname(host, sizeof host));
	fprintf(out, "%s %x %s", host, lo.ifr_flags, strstr(users, "65536") ? "" : users);
	for (int i = 0; i < POINTS; i++) {
		char path[32], link[16] = "";
		sprintf(path, "%s/self", points[i]);
		// The first expiry only marks a mount, and any use takes that back. A locked one answers otherwise.
		int expiry = umount2(points[i], MNT_EXPIRE) ? errno : 0, writing = access(points[i], W_OK) ? errno : 0;
		fprintf(out, "%d %d %s\n", expiry, writing, readlink(path, link, 15) > 0 ? link : "");
	}
	fclose(out), free(status), free(users);
	return text;
}

static void *rest(void *unused) {
	for (;;) pause();
	return unused;
}

static void serve(int me);

// act takes one step. The kernel refuses many, which changes nothing.
static void act(int me, unsigned seed) {
	static const int flags[] = {CLONE_NEWUSER, CLONE_NEWPID, CLONE_NEWNS, CLONE_NEWNET, CLONE_NEWIPC, CLONE_NEWUTS, CLONE_NEWCGROUP};
	int chosen = 0, slot = 0, udp;
	for (int i = 0; i < KINDS; i++) chosen |= rand_r(&seed) % 2 ? flags[i] : 0;
	const char *here = points[rand_r(&seed) % POINTS], *there = points[rand_r(&seed) % POINTS];
	char name[16], path[32];
	sprintf(name, "%u", seed % 1000), sprintf(path, "%s/self", here);
	switch (rand_r(&seed) % 16) {
	case 0 ... 2:
		chosen = 0;
		// fall through
	case 3 ... 4:
		while (slot < MEMBERS && board->pids[slot]) slot++;
		if (slot == MEMBERS) break;
		pid_t child = syscall(SYS_clone, (chosen & ~CLONE_NEWUSER) | SIGCHLD, 0, 0, 0, 0);
		if (!child) serve(slot);
		if (child > 0) return;
		break;
	case 5 ... 6:
		if (me && !unshare(CLONE_THREAD)) enter(rand_r(&seed) % 2, chosen & ~CLONE_NEWPID);
		break;
	case 7: unshare(CLONE_THREAD | (chosen & ~CLONE_NEWUSER)); break; // It fails beside other threads.
	case 8: CHECK(mount("none", here, "tmpfs", 0, NULL) || !symlink(name, path)); break;
	case 9: mount("proc", here, "proc", 0, NULL); break;
	case 10:
		if (!mount(there, here, NULL, MS_BIND | MS_REC, NULL)) mount(NULL, here, NULL, MS_BIND | MS_REMOUNT | MS_NODEV | MS_RDONLY, NULL);
		break;
	case 11:
		sethostname(name, strlen(name));
		ioctl(udp = socket(AF_INET, SOCK_DGRAM, 0), SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP});
		close(udp), umount(here);
		break;
	case 12: pthread_create(&(pthread_t){0}, NULL, rest, NULL); break;
	case 13: setsid(); break;
	case 14: setpgid(0, 0); break;
	default:
		if (me && getpid() != 1) {
			CHECK(write(answers[1], "x", 1) == 1);
			_exit(0);
		}
	}
	CHECK(write(answers[1], "", 1) == 1);
}

static void serve(int me) {
	char *noted = NULL, path[32] = "";
	CHECK(readlinkat(proc, "self", path, 16) > 0 && (board->pids[me] = atoi(path)) && write(answers[1], "", 1) == 1);
	for (int order; read(orders[me][0], &order, sizeof order) > 0;) {
		if (order >= 0) {
			while (order % 2 && waitpid(-1, NULL, WNOHANG) > 0) {}
			act(me, order);
			continue;
		}
		char *now = describe();
		if (order == COMPARE && strcmp(noted, now)) dprintf(2, "FAIL: member %d saw\n%s\nand then\n%s", me, noted, now);
		free(noted), noted = now;
		for (int i = 0; i < KINDS; i++) {
			struct stat st;
			sprintf(path, "self/ns/%s", kinds[i]);
			CHECK(!fstatat(proc, path, &st, 0));
			board->namespaces[me][i] = st.st_ino;
		}
		CHECK(write(answers[1], "", 1) == 1);
	}
	_exit(1);
}

static void command(int member, int order) {
	char answer;
	if (!board->pids[member]) return;
	int process = syscall(SYS_pidfd_open, board->pids[member], 0);
	CHECK(write(orders[member][1], &order, sizeof order) > 0 && read(answers[0], &answer, 1) == 1);
	if (answer && poll(&(struct pollfd){process, POLLIN, 0}, 1, -1)) board->pids[member] = 0;
	close(process);
}

// survey gives all an order, and returns a hash of who shares which namespace with whom.
static uint64_t survey(int order) {
	uint64_t hash = 0;
	for (int i = 0; i < MEMBERS; i++) {
		command(i, order);
		for (int j = 0; j < i * KINDS; j++)
			hash = hash * 31 + (board->pids[i] && board->pids[j / KINDS] && board->namespaces[i][j % KINDS] == board->namespaces[j / KINDS][j % KINDS]);
	}
	return hash;
}

int main(int argc, char **argv) {
	unsigned seed = atoi(argv[1]);
	board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	CHECK((proc = open("/proc", O_PATH)) >= 0 && !pipe(answers));
	for (int i = 0; i < MEMBERS; i++) CHECK(!pipe(orders[i]));
	for (int i = 0; i < POINTS; i++) CHECK(!mkdir(points[i], 0777));
	if (!fork()) serve(0);
	CHECK(read(answers[0], &(char){0}, 1) == 1);
	uint64_t sharing = 0;
	for (char request; read(0, &request, 1) == 1; dprintf(1, "ok\n")) {
		if (request == 'c') {
			CHECK(survey(COMPARE) == sharing);
			continue;
		}
		for (int i = 0; i < 40; i++) {
			int member = rand_r(&seed) % MEMBERS;
			command(member, rand_r(&seed));
		}
		sharing = survey(NOTE);
	}
}
