// Limits, scheduling and the other small settings of a process survive.
#include <linux/membarrier.h>
#include <sys/personality.h>

int main(void) {
	cpu_set_t cpus, cpus2;
	CPU_ZERO(&cpus);
	CPU_SET(sched_getcpu(), &cpus);
	CHECK(sched_setaffinity(0, sizeof cpus, &cpus) == 0);
	int login = open("/proc/self/loginuid", O_WRONLY), logged_in = write(login, "33", 2) == 2; // A host may not allow it.
	close(login);
	int oom = open("/proc/self/oom_score_adj", O_RDWR), high = dup2(1, 200);
	CHECK(write(oom, "777", 3) == 3 && close(oom) == 0);
	CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){50, 60}) == 0 && setrlimit(RLIMIT_FSIZE, &(struct rlimit){1234, 99999}) == 0);
	CHECK(sched_setscheduler(0, SCHED_BATCH | SCHED_RESET_ON_FORK, &(struct sched_param){0}) == 0 && setpriority(PRIO_PROCESS, 0, 17) == 0);
	CHECK(personality(ADDR_NO_RANDOMIZE) != -1 && prctl(PR_SET_TIMERSLACK, 123456) == 0 && prctl(PR_SET_DUMPABLE, 0) == 0);
	CHECK(syscall(SYS_ioprio_set, 1, 0, 2 << 13 | 6) == 0);
	CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0) == 0);
	int merges = prctl(67, 1, 0, 0, 0) == 0; // PR_SET_MEMORY_MERGE, which a kernel may lack
	struct { unsigned size, policy; long flags; int nice, priority; long slice, deadline, period; } attr;
	CHECK(syscall(SYS_sched_getattr, 0, &attr, sizeof attr, 0) == 0);
	checkpoint();
	attr.slice = 7654321; // A cut sees that it has changed.
	CHECK(syscall(SYS_sched_setattr, 0, &attr, 0) == 0);
	checkpoint();
	CHECK(syscall(SYS_sched_getattr, 0, &attr, sizeof attr, 0) == 0 && attr.slice == 7654321);
	CHECK(!merges || prctl(68, 0, 0, 0, 0) == 1);
	struct rlimit l;
	char text[8] = {0};
	CHECK(sched_getaffinity(0, sizeof cpus2, &cpus2) == 0 && CPU_EQUAL(&cpus, &cpus2));
	CHECK(read(open("/proc/self/oom_score_adj", O_RDONLY), text, 7) == 4 && atoi(text) == 777);
	CHECK(!logged_in || (read(open("/proc/self/loginuid", O_RDONLY), text, 7) == 2 && memcmp(text, "33", 2) == 0));
	CHECK(getrlimit(RLIMIT_NOFILE, &l) == 0 && l.rlim_cur == 50 && l.rlim_max == 60 && fcntl(high, F_GETFD) == 0);
	CHECK(getrlimit(RLIMIT_FSIZE, &l) == 0 && l.rlim_cur == 1234 && l.rlim_max == 99999);
	CHECK(sched_getscheduler(0) == (SCHED_BATCH | SCHED_RESET_ON_FORK) && getpriority(PRIO_PROCESS, 0) == 17);
	CHECK(personality(-1) == ADDR_NO_RANDOMIZE && prctl(PR_GET_TIMERSLACK) == 123456 && prctl(PR_GET_DUMPABLE) == 0);
	CHECK(syscall(SYS_ioprio_get, 1, 0) == (2 << 13 | 6));
	CHECK(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0) == 0);
}
