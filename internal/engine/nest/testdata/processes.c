// Processes in user, pid, UTS and IPC namespaces.
#include "sandbox.h"
#include <sys/msg.h>
#include <sys/ptrace.h>
#include <sys/sem.h>
#include <sys/shm.h>

static int gate[2];

static void wait_at_gate(void) { CHECK(read(gate[0], &(char){0}, 1) == 1); }

static void *steady(void *unused) {
	char *before = confinement();
	pid_t tid = gettid();
	wait_at_gate();
	CHECK(tid == gettid() && !strcmp(before, confinement()));
	return unused;
}

static pid_t fork_steady(void) {
	pid_t child = fork();
	if (!child) _exit(steady(NULL) != NULL);
	return child;
}

static void *forking(void *unused) {
	int status;
	pid_t child = fork_steady();
	CHECK(waitpid(child, &status, __WNOTHREAD) == child && !status);
	return unused;
}

static void users(void) {
	char name[16];
	pthread_t thread;
	enter(7, CLONE_NEWUTS | CLONE_NEWCGROUP);
	CHECK(!sethostname("inner", 5));
	int names = open("/proc/self/ns/uts", O_RDONLY);
	struct stat held, own;
	enter(9, 0);
	CHECK(!pipe(gate) && !pthread_create(&thread, NULL, steady, NULL));
	CHECK(!prctl(PR_CAPBSET_DROP, CAP_KILL) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
	restore_twice();
	CHECK(!gethostname(name, sizeof name) && !strcmp(name, "inner"));
	CHECK(!fstat(names, &held) && !stat("/proc/self/ns/uts", &own) && held.st_ino == own.st_ino);
	FAILS(sethostname("other", 5), EPERM);
	drop_capabilities();
	restore_twice();
	CHECK(write(gate[1], "", 1) == 1 && !pthread_join(thread, NULL));
}

static void unmapped(void) {
	char map[32];
	sprintf(map, "5 %d 1", getuid());
	CHECK(!prctl(PR_SET_DUMPABLE, 1) && !unshare(CLONE_NEWUSER));
	restore_twice();
	put("/proc/self/uid_map", map);
	CHECK(getuid() == 5);
	put("/proc/sys/user/max_uts_namespaces", "0");
	restore_twice();
	FAILS(unshare(CLONE_NEWUTS), ENOSPC);
}

static void pids(void) {
	pthread_t threads[2];
	CHECK(!pipe(gate));
	enter(0, CLONE_NEWPID);
	restore_twice(); // The namespace has no init yet.
	descend();
	CHECK(getpid() == 1);
	pid_t first = fork_steady(), zombie = fork();
	if (!zombie) { // It leaves a daemon.
		CHECK(setsid() > 0);
		fork_steady();
		_exit(0);
	}
	CHECK(!waitid(P_PID, zombie, &(siginfo_t){0}, WEXITED | WNOWAIT));
	CHECK(!pthread_create(threads, NULL, steady, NULL) && !pthread_create(threads + 1, NULL, forking, NULL));
	while (kill(7, 0)) usleep(1000);
	restore_twice();
	pid_t next = fork_steady();
	CHECK(next == 8 && getsid(4) == zombie && write(gate[1], "12345", 5) == 5);
	CHECK(!pthread_join(threads[0], NULL) && !pthread_join(threads[1], NULL));
	await(first), await(zombie), await(4), await(next);
}

// A shell's job leads a group, which the processes in its sandbox cannot name. Its first process may have ended.
static void job(void) {
	CHECK(!pipe(gate));
	descend();
	pid_t leader = fork();
	if (!leader) pause();
	CHECK(!setpgid(leader, leader) && !setpgid(0, leader));
	CHECK(signal(SIGCHLD, SIG_DFL) != SIG_ERR);
	pid_t sandbox = fork();
	if (!sandbox) {
		enter(0, CLONE_NEWPID);
		descend();
		enter(0, CLONE_NEWPID);
		descend();
		descend();
		restore_twice();
		CHECK(write(gate[1], "", 1) == 1);
		char path[32];
		for (sprintf(path, "/proc/%d", leader); !access(path, F_OK);) usleep(1000);
		restore_twice();
		return;
	}
	wait_at_gate();
	CHECK(!kill(leader, SIGKILL) && waitpid(leader, NULL, 0) == leader);
	await(sandbox);
}

static void ended(void) {
	CHECK(!pipe(gate));
	enter(0, CLONE_NEWPID);
	pid_t init = fork();
	if (!init) pause();
	pid_t second = fork_steady();
	restore_twice();
	CHECK(write(gate[1], "", 1) == 1);
	await(second);
	CHECK(!kill(init, SIGKILL) && !waitid(P_PID, init, &(siginfo_t){0}, WEXITED | WNOWAIT));
	restore_twice();
	CHECK(waitpid(init, NULL, 0) == init);
	restore_twice();
	FAILS(fork(), ENOMEM);
}

static void signals(void) {
	enter(0, CLONE_NEWPID);
	descend();
	descend();
	sigset_t set;
	timer_t timer;
	int status, ends[2];
	struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR2, ._sigev_un._tid = gettid()};
	CHECK(!sigemptyset(&set) && !sigaddset(&set, SIGUSR1) && !sigaddset(&set, SIGUSR2) && !sigprocmask(SIG_BLOCK, &set, NULL));
	CHECK(!raise(SIGUSR1) && !timer_create(CLOCK_MONOTONIC, &event, &timer) && !pipe(ends) && !fcntl(ends[0], F_SETOWN, getpid()));
	pid_t stopped = fork();
	if (!stopped) _exit(raise(SIGSTOP));
	pid_t traced = fork();
	if (!traced) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || raise(SIGSTOP));
	CHECK(waitpid(stopped, &status, WUNTRACED) == stopped && waitpid(traced, &status, 0) == traced);
	restore_twice();
	CHECK(sigwaitinfo(&set, NULL) == SIGUSR1 && fcntl(ends[0], F_GETOWN) == getpid());
	CHECK(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) && sigwaitinfo(&set, NULL) == SIGUSR2);
	CHECK(!kill(stopped, SIGCONT) && !ptrace(PTRACE_CONT, traced, 0, 0));
	await(stopped), await(traced);
}

static void ipc(void) {
	struct { long type; char text[4]; } message = {1, "abc"};
	int outer = shmget(1, 4096, IPC_CREAT | 0600);
	CHECK(!shmdt(strcpy(shmat(outer, NULL, 0), "outer")) && msgget(9, IPC_CREAT | 0600) >= 0);
	pid_t child = fork();
	if (child) {
		await(child);
		CHECK(!strcmp(shmat(outer, NULL, 0), "outer"));
		return;
	}
	enter(3, CLONE_NEWIPC);
	int inner = shmget(1, 4096, IPC_CREAT | 0600), queue = msgget(2, IPC_CREAT | 0600), set = semget(3, 1, IPC_CREAT | 0600);
	char *text = strcpy(shmat(inner, NULL, 0), "inner");
	CHECK(inner == outer && !msgsnd(queue, &message, 4, 0) && !semop(set, &(struct sembuf){0, 5, SEM_UNDO}, 1));
	restore_twice();
	CHECK(!strcmp(text, "inner") && msgrcv(queue, &message, 4, 0, IPC_NOWAIT) == 4 && semctl(set, 0, GETVAL) == 5);
	FAILS(msgget(9, 0), ENOENT);
}

static int leave_root(void *unused) { return unused || chroot("/proc/self/fdinfo") || chdir("/"); }

// Chromium's zygote has a dead process's directory as its root, and forks each renderer into a pid namespace.
static void zygote(void) {
	static char stack[1 << 16];
	CHECK(!pipe(gate));
	enter(getuid(), CLONE_NEWPID | CLONE_NEWNET);
	descend();
	enter(getuid(), 0);
	await(clone(leave_root, stack + sizeof stack, CLONE_VM | CLONE_FS | CLONE_VFORK | SIGCHLD, NULL));
	pid_t renderer = syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0);
	if (renderer) {
		checkpoint();
		checkpoint();
		CHECK(write(gate[1], "", 1) == 1);
		await(renderer);
	} else {
		wait_at_gate();
	}
	CHECK(getpid() == 1 && access("/etc", F_OK) && access("../../../etc", F_OK));
}

// A confined process has no capability over the files of a user whom its namespace does not map.
static void shut_out(void) {
	CHECK(!pipe(gate) && !mkdir("/app/shut", 0755) && !chdir("/app/shut"));
	pid_t child = fork();
	if (!child) {
		enter(0, 0);
		CHECK(!chroot(".") && !raise(SIGSTOP));
		_exit(!access("/app", F_OK));
	}
	CHECK(waitpid(child, NULL, WUNTRACED) == child);
	CHECK(getuid() || !(chown(".", 9, 9) || chmod(".", 0700) || chown("/app/processes", 9, 9) || chmod("/app/processes", 0700)));
	checkpoint();
	CHECK(!kill(child, SIGCONT));
	await(child);
}

static void *relay(void *unused) {
	pthread_t next;
	while (pthread_create(&next, NULL, relay, NULL)) {}
	pthread_detach(pthread_self());
	return unused;
}

// Each thread starts the next and ends, so a stop finds only those that it has never seen.
static void fleeting(void) {
	enter(0, CLONE_NEWPID);
	descend();
	for (int i = 0; i < 4; i++) relay(NULL);
	restore_twice();
	_exit(0);
}

static pthread_barrier_t meeting;

static ino_t namespace_of(const char *kind) {
	struct stat st;
	CHECK(!fstatat(open("/proc/thread-self/ns", O_PATH), kind, &st, 0));
	return st.st_ino;
}

// named meets the others around two restores, and checks the name of its host and of its /mnt.
static void *named(void *name) {
	char host[16];
	if (pthread_barrier_wait(&meeting)) restore_twice();
	pthread_barrier_wait(&meeting);
	CHECK(!gethostname(host, sizeof host) && (name ? !strcmp(host, name) && !strcmp(get("/mnt/name"), name) : access("/mnt/name", F_OK)));
	return (void *)namespace_of("net");
}

static void *leaving(void *name) {
	pthread_t companion;
	void *network;
	CHECK(!unshare(CLONE_NEWNET | CLONE_NEWUTS | CLONE_NEWNS) && !sethostname(name, strlen(name)) && !mount("none", "/mnt", "tmpfs", 0, NULL));
	put("/mnt/name", name);
	CHECK(!pthread_create(&companion, NULL, named, name) && !unshare(CLONE_NEWPID));
	pid_t init = fork();
	if (!init) _exit(read(gate[0], &(char){0}, 1) != 1 || strcmp(get("/mnt/name"), name));
	void *own = named(name);
	CHECK(!pthread_join(companion, &network) && network == own);
	pid_t second = fork();
	if (!second) _exit(getpid() != 2);
	await(second);
	return own;
}

// The first thread and another leave for namespaces of their own, as a Go program's do. A third stays.
static void split(void) {
	pthread_t stays, leaves;
	void *networks[3];
	enter(0, 0);
	CHECK(!pipe(gate) && !pthread_barrier_init(&meeting, NULL, 5) && !pthread_create(&stays, NULL, named, NULL) && !pthread_create(&leaves, NULL, leaving, "second"));
	networks[0] = leaving("first");
	CHECK(!pthread_join(stays, networks + 1) && !pthread_join(leaves, networks + 2) && write(gate[1], "12", 2) == 2);
	for (int i = 0, status; i < 3; i++) CHECK(networks[i] != networks[(i + 1) % 3] && (!i || (wait(&status) > 0 && !status)));
}

// A parent leaves a child outside, and then makes threads, of which one forks.
static void left_behind(void) {
	pthread_t threads[2];
	CHECK(!pipe(gate));
	pid_t outside = fork();
	if (!outside) wait_at_gate(), _exit(strstr(get("/proc/self/uid_map"), " 1\n") != NULL);
	enter(0, CLONE_NEWNS);
	CHECK(!pthread_create(threads, NULL, steady, NULL));
	restore_twice();
	CHECK(!pthread_create(threads + 1, NULL, forking, NULL));
	while (kill(outside + 3, 0)) usleep(1000);
	restore_twice();
	CHECK(write(gate[1], "123", 3) == 3 && !pthread_join(threads[0], NULL) && !pthread_join(threads[1], NULL));
	await(outside);
}

// The pid namespace of its children belongs to the user namespace that it has left.
static void overtaken(void) {
	enter(0, CLONE_NEWPID);
	enter(0, CLONE_NEWNS);
	restore_twice();
	pid_t init = fork();
	if (!init) _exit(getpid() != 1 || !mount("proc", "/proc", "proc", 0, NULL));
	await(init);
	restore_twice();
	FAILS(fork(), ENOMEM);
}

static void refuses(const char *setting, const char *value) {
	int fd = open(setting, O_WRONLY);
	CHECK(fd < 0 || (write(fd, value, strlen(value)) < 0 && !close(fd)));
	CHECK(*get(setting));
}

// No cut holds these, and a fresh proc has nothing that covers them.
static void settings(void) {
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	CHECK(!mount("proc", "/proc", "proc", 0, NULL));
	checkpoint();
	refuses("/proc/sys/kernel/shm_rmid_forced", "1");
	refuses("/proc/sys/kernel/pid_max", "1000");
	CHECK(!unshare(CLONE_NEWIPC));
	refuses("/proc/sys/kernel/shm_rmid_forced", "1");
	refuses("/proc/sys/kernel/shmmax", "4096");
	refuses("/proc/sys/fs/mqueue/msg_max", "5");
	checkpoint();
}

static void hide(void) { _exit(prctl(PR_SET_DUMPABLE, 0) || write(1, "x", 1) != 1 || pause()); }

// The kernel judges an undumpable process by the user namespace in which it last executed a program.
static void undumpable(void) {
	char link[2][32], target[99];
	pid_t children[2];
	int ready[2];
	enter(0, 0);
	CHECK(!pipe(ready));
	for (int executes = 0; executes < 2; executes++) {
		if (!(children[executes] = fork())) {
			CHECK(dup2(ready[1], 1) == 1 && !close(2) && setsid() > 0);
			if (executes) execl("/proc/self/exe", "processes", "hide", "0", NULL);
			hide();
		}
		sprintf(link[executes], "/proc/%d/cwd", children[executes]);
		CHECK(read(ready[0], target, 1) == 1);
	}
	for (int i = 0; i < 3; i++) {
		if (i) checkpoint();
		FAILS(readlink(link[0], target, sizeof target), EACCES);
		CHECK(readlink(link[1], target, sizeof target) > 0);
	}
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "hide")) hide();
	return run_named((struct test[]){
		{"undumpable", undumpable},
		{"users", users}, {"unmapped", unmapped}, {"pids", pids}, {"job", job}, {"ended", ended},
		{"signals", signals}, {"ipc", ipc}, {"zygote", zygote}, {"shut_out", shut_out}, {"fleeting", fleeting}, {"split", split},
		{"left_behind", left_behind}, {"overtaken", overtaken}, {"settings", settings},
	}, argv);
}
