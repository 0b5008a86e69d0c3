// Each scene sets objects up, is moved, and checks them.
#include <mqueue.h>
#include <sys/inotify.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#define SCENE(f) if (!strcmp(argv[1], #f)) { f(); return 0; }

static void messages(void) {
	CHECK(!msgctl(msgget(IPC_PRIVATE, 0600), IPC_RMID, 0)); // so that the id is not the first
	int id = msgget(77, IPC_CREAT | 0640);
	struct { long type; char text[8]; } m;
	struct msqid_ds ds;
	for (int i = 0; i < 5; i++) {
		m.type = 9 - i, strcpy(m.text, "abcdefg");
		CHECK(!msgsnd(id, &m, i, 0));
	}
	CHECK(!msgctl(id, IPC_STAT, &ds));
	ds.msg_qbytes = 100, ds.msg_perm.uid = 12;
	CHECK(!msgctl(id, IPC_SET, &ds));
	checkpoint();
	CHECK(msgget(77, 0) == id && !msgctl(id, IPC_STAT, &ds) && ds.msg_qnum == 5 && ds.msg_qbytes == 100);
	CHECK(ds.msg_perm.uid == 12 && ds.msg_perm.cuid == 0 && ds.msg_perm.mode == 0640);
	for (int i = 0; i < 5; i++)
		CHECK(msgrcv(id, &m, 8, 0, IPC_NOWAIT) == i && m.type == 9 - i && !memcmp(m.text, "abcdefg", i));
}

static void semaphores(void) {
	int id = semget(78, 5, IPC_CREAT | 0600), unused = semget(79, 1, IPC_CREAT | 0600), p[2];
	unsigned short start[] = {5, 5, 32767, 0, 9}, held[] = {4, 305, 0, 32767, 10}, now[5];
	struct semid_ds ds;
	char c;
	CHECK(!semctl(id, 0, SETALL, start) && !pipe(p));
	pid_t child = fork();
	if (!child) {
		struct sembuf ops[] = {{0, -1, SEM_UNDO}, {1, 300, SEM_UNDO}, {2, -32767, SEM_UNDO}, {3, 32767, SEM_UNDO}, {4, 1, 0}};
		CHECK(!semop(id, ops, 5) && write(p[1], "", 1) == 1);
		for (;;) pause();
	}
	CHECK(read(p[0], &c, 1) == 1);
	checkpoint();
	CHECK(semget(78, 0, 0) == id && !semctl(id, 0, GETALL, now) && !memcmp(now, held, sizeof now));
	CHECK(semctl(id, 4, GETPID) == child);
	CHECK(!semctl(id, 0, IPC_STAT, &ds) && ds.sem_otime && !semctl(unused, 0, IPC_STAT, &ds) && !ds.sem_otime);
	CHECK(!kill(child, SIGKILL) && wait(0) == child);
	start[4]++;
	CHECK(!semctl(id, 0, GETALL, now) && !memcmp(now, start, sizeof now));
}

static void posix_queue(void) {
	struct mq_attr a = {.mq_maxmsg = 4, .mq_msgsize = 16};
	mqd_t q = mq_open("/jobs", O_RDWR | O_CREAT | O_NONBLOCK, 0640, &a);
	CHECK(!mq_send(q, "low", 3, 1) && !mq_send(q, "high", 4, 7) && !mq_send(q, "", 0, 1) && !mq_send(q, "last", 4, 1));
	CHECK(!futimens(q, (struct timespec[]){{5, 6}, {7, 8}}));
	checkpoint();
	const char *want[] = {"high", "low", "", "last"};
	char b[16];
	unsigned priority;
	struct stat st;
	CHECK(!mq_getattr(q, &a) && a.mq_maxmsg == 4 && a.mq_msgsize == 16 && a.mq_curmsgs == 4 && a.mq_flags == O_NONBLOCK);
	CHECK(!stat("/dev/mqueue/jobs", &st) && (st.st_mode & 0777) == 0640 && st.st_atime == 5 && st.st_mtime == 7);
	for (int i = 0; i < 4; i++)
		CHECK(mq_receive(q, b, 16, &priority) == (ssize_t)strlen(want[i]) && !memcmp(b, want[i], strlen(want[i])) && priority == (i ? 1 : 7));
}

static void notification(void) {
	mqd_t q = mq_open("/jobs", O_RDWR | O_CREAT, 0600, NULL);
	CHECK(mq_notify(q, &(struct sigevent){.sigev_notify = SIGEV_NONE}) == -1 && errno == ENOSYS);
	checkpoint();
}

static void unlinked_queues(void) {
	struct mq_attr a = {.mq_maxmsg = 4, .mq_msgsize = 16};
	mqd_t in = mq_open("/jobs", O_WRONLY | O_CREAT, 0600, &a), out = mq_open("/jobs", O_RDONLY | O_NONBLOCK);
	CHECK(!mq_send(in, "low", 4, 1) && !mq_send(in, "high", 5, 7) && !mq_unlink("/jobs"));
	mqd_t second = mq_open("/jobs", O_RDWR | O_CREAT, 0600, &a);
	CHECK(!mq_send(second, "second", 7, 0) && !mq_unlink("/jobs"));
	checkpoint();
	checkpoint();
	char b[16];
	struct stat st;
	CHECK(!fstat(in, &st) && st.st_nlink == 0 && mq_open("/jobs", O_RDONLY) == -1 && !mq_send(in, "middle", 7, 3));
	for (const char *const *want = (const char *[]){"high", "middle", "low", 0}; *want; want++)
		CHECK(mq_receive(out, b, 16, 0) > 0 && !strcmp(b, *want));
	CHECK(mq_receive(out, b, 16, 0) == -1 && errno == EAGAIN && mq_receive(second, b, 16, 0) == 7);
}

static void set_limit(const char *path, const char *value) {
	int fd = open(path, O_WRONLY);
	CHECK(write(fd, value, strlen(value)) > 0 && !close(fd));
}

static int has_limit(const char *path, const char *value) {
	char text[64] = "";
	int fd = open(path, O_RDONLY);
	CHECK(read(fd, text, sizeof text - 1) > 0 && !close(fd));
	return !strcmp(text, value);
}

// Objects outlast limits that are lowered below them.
static void lowered_limits(void) {
	static const char *limits[][2] = {
		{"/proc/sys/kernel/msgmnb", "16\n"}, {"/proc/sys/kernel/sem", "1\t1\t1\t1\n"},
		{"/proc/sys/fs/mqueue/queues_max", "1\n"}, {"/proc/sys/fs/mqueue/msg_max", "2\n"}, {"/proc/sys/kernel/msgmax", "8\n"},
	};
	struct { long type; char text[100]; } m = {1, "text"};
	struct mq_attr a = {.mq_maxmsg = 2, .mq_msgsize = 16};
	int queue = msgget(IPC_PRIVATE, 0600), sets[] = {semget(IPC_PRIVATE, 5, 0600), semget(IPC_PRIVATE, 5, 0600)};
	mqd_t unlinked = mq_open("/gone", O_RDWR | O_CREAT, 0600, &a);
	CHECK(!mq_unlink("/gone") && mq_open("/a", O_CREAT, 0600, &a) >= 0 && mq_open("/b", O_CREAT, 0600, NULL) >= 0);
	CHECK(!msgsnd(queue, &m, 100, 0) && !semop(sets[1], &(struct sembuf){4, 3, SEM_UNDO}, 1) && !mq_send(unlinked, "", 1, 0));
	for (int i = 0; i < 5; i++) set_limit(limits[i][0], limits[i][1]);
	checkpoint();
	for (int i = 0; i < 5; i++) CHECK(has_limit(limits[i][0], limits[i][1]));
	CHECK(msgrcv(queue, &m, 100, 0, IPC_NOWAIT) == 100 && semctl(sets[1], 4, GETVAL) == 3 && mq_receive(unlinked, m.text, 16, 0) == 1);
}

// A cut that lifted the limit for a moment would leave it so if the worker died then.
static void messages_over_the_limit(void) {
	static struct { long type; char text[8192]; } m, got;
	int queue = -1, watcher = inotify_init1(IN_NONBLOCK), sizes[] = {0, 9, 4048, 4049, 8136, 8137, 8192};
	for (int i = 0; i < 70; i++) queue = msgget(IPC_PRIVATE, 0600);
	for (int i = 0; i < 8192; i++) m.text[i] = rand();
	for (m.type = 1; m.type <= 7; m.type++) CHECK(!msgsnd(queue - m.type / 2, &m, sizes[m.type - 1], IPC_NOWAIT));
	set_limit("/proc/sys/kernel/msgmax", "8\n");
	CHECK(open("/proc/sys/kernel/msgmax", O_RDONLY) >= 0 && inotify_add_watch(watcher, "/proc/sys/kernel/msgmax", IN_MODIFY) > 0);
	cut();
	CHECK(read(watcher, &got, sizeof got) < 0 && !close(watcher));
	checkpoint();
	for (m.type = 1; m.type <= 7; m.type++)
		CHECK(msgrcv(queue - m.type / 2, &got, 8192, 0, IPC_NOWAIT) == sizes[m.type - 1] && !memcmp(&m, &got, 8 + sizes[m.type - 1]));
}

// An unlinked queue is made after the others.
static void unlinked_over_limits(void) {
	CHECK(mq_open("/gone", O_RDWR | O_CREAT, 0600, NULL) >= 0 && !mq_unlink("/gone") && mq_open("/a", O_CREAT, 0600, NULL) >= 0);
	set_limit("/proc/sys/fs/mqueue/msg_max", "2\n");
	set_limit("/proc/sys/fs/mqueue/msgsize_max", "128\n");
	checkpoint();
	CHECK(has_limit("/proc/sys/fs/mqueue/msg_max", "2\n") && has_limit("/proc/sys/fs/mqueue/msgsize_max", "128\n"));
}

// Each setting that an actor may change is kept, also where nothing that it limits exists yet. A segment outlasts a lower limit.
static void settings(void) {
	static const char *changed[][2] = {
		{"kernel/msgmax", "100\n"}, {"kernel/msgmnb", "200\n"}, {"kernel/msgmni", "3\n"}, {"kernel/sem", "4\t5\t6\t7\n"},
		{"kernel/shmmax", "4096\n"}, {"kernel/shmall", "1\n"}, {"kernel/shmmni", "1\n"}, {"fs/mqueue/queues_max", "8\n"},
		{"fs/mqueue/msg_max", "9\n"}, {"fs/mqueue/msgsize_max", "300\n"}, {"fs/mqueue/msg_default", "2\n"}, {"fs/mqueue/msgsize_default", "200\n"},
	};
	int segment = shmget(IPC_PRIVATE, 1 << 20, 0600);
	CHECK(segment >= 0 && shmget(IPC_PRIVATE, 1 << 20, 0600) >= 0 && chdir("/proc/sys") == 0);
	for (int i = 0; i < 12; i++) set_limit(changed[i][0], changed[i][1]);
	CHECK(open("kernel/shm_rmid_forced", O_WRONLY) == -1 && open("kernel/pid_max", O_WRONLY) == -1);
	int held = open("kernel/pid_max", O_RDONLY);
	checkpoint(), checkpoint();
	CHECK(read(held, &(char){0}, 1) == 1);
	for (int i = 0; i < 12; i++) CHECK(has_limit(changed[i][0], changed[i][1]));
	CHECK(shmat(segment, 0, 0) != (void *)-1 && has_limit("kernel/shm_rmid_forced", "0\n"));
}

int main(int argc, char **argv) {
	SCENE(messages) SCENE(semaphores) SCENE(posix_queue) SCENE(notification) SCENE(unlinked_queues) SCENE(lowered_limits)
	SCENE(unlinked_over_limits) SCENE(settings) SCENE(messages_over_the_limit)
	return 2;
}
