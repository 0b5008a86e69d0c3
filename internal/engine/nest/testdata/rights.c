// States that a process could not reach again with the rights or the settings that it has now.
#include <mqueue.h>
#include <pty.h>
#include <sys/fsuid.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include "sandbox.h"

static const struct sockaddr_un socket_path = {AF_UNIX, "/app/socket"};

// lose_rights leaves the caller with no capability over what it has made and, if it was root, as another user.
static void lose_rights(void) {
	CHECK(getuid() || (!setgid(1000) && !setuid(1000)));
	enter(0, CLONE_NEWNS);
}

static int listen_at(const struct sockaddr_un *address, int fd) {
	CHECK(!bind(fd, (void *)address, sizeof *address) && !listen(fd, 1));
	return fd;
}

static int connect_to(const struct sockaddr_un *address) { return connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)address, sizeof *address); }

static pid_t idle_child(void) {
	pid_t child = fork();
	if (!child) _exit(close(1) || close(2) || pause());
	return child;
}

static void read_only(void) {
	int master, slave;
	char name[32];
	CHECK(!mkfifo("/app/fifo", 0666) && !openpty(&master, &slave, name, NULL, NULL));
	enter(0, CLONE_NEWNS);
	bind_at("/app", "/app", MS_RDONLY);
	CHECK(!mount(NULL, "/dev/pts", NULL, MS_BIND | MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NOEXEC, NULL));
	int fifo = open("/app/fifo", O_RDWR);
	CHECK((slave = open(name, O_RDWR | O_NOCTTY)) >= 0 && write(fifo, "x", 1) == 1);
	restore_twice();
	CHECK(read(fifo, name, 2) == 1 && write(slave, "x", 1) == 1 && read(master, name, 2) == 1);
}

static void own_terminal_without(uint64_t rights) {
	int master, slave;
	descend();
	CHECK(setsid() > 0 && !openpty(&master, &slave, NULL, NULL, NULL) && !ioctl(slave, TIOCSCTTY, 0));
	signal(SIGHUP, SIG_IGN);
	int own = open("/dev/tty", O_RDWR);
	restrict_to(ruleset(rights, 0, 0));
	checkpoint();
	cut();
	CHECK(write(own, "x", 1) == 1 && read(master, &(char){0}, 1) == 1 && tcgetsid(own) == getpid());
}

static void own_terminal(void) { own_terminal_without(WRITE); }

static void own_ioctl(void) { own_terminal_without(1 << 15); } // LANDLOCK_ACCESS_FS_IOCTL_DEV

static void left_semaphore(void) {
	CHECK(!semop(semget(0, 1, 0600), &(struct sembuf){0, 1, 0}, 1));
	enter(0, CLONE_NEWIPC);
	int set = semget(0, 1, 0600);
	CHECK(!semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1) && !semop(set, &(struct sembuf){0, -1, 0}, 1));
	checkpoint();
	CHECK(semctl(set, 0, GETVAL) == 0);
}

static void gone_clients(void) {
	const struct sockaddr_un address = {AF_UNIX, "\0busy"};
	int server = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), client;
	CHECK(!bind(server, (void *)&address, sizeof address) && !listen(server, 2000));
	for (int i = 0; i < 2000; i++) CHECK(!connect(client = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address) && !close(client));
	checkpoint();
	for (int i = 0; i < 2000; i++) CHECK(!close(accept(server, NULL, NULL)));
}

static void low_limits(void) {
	const struct sockaddr_un address = {AF_UNIX, "\0low"};
	enter(0, CLONE_NEWNET);
	put("/proc/sys/net/core/somaxconn", "2");
	int server = socket(AF_UNIX, SOCK_STREAM, 0), member = socket(AF_INET, SOCK_DGRAM, 0);
	CHECK(!bind(server, (void *)&address, sizeof address) && !listen(server, 9));
	for (int i = 0; i < 9; i++) {
		CHECK(!connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&address, sizeof address) && accept(server, NULL, NULL) >= 0);
		CHECK(!setsockopt(member, IPPROTO_IP, IP_ADD_MEMBERSHIP, &(struct ip_mreqn){{htonl(0xe0000100 + i)}, {0}, 1}, sizeof(struct ip_mreqn)));
	}
	put("/proc/sys/net/ipv4/igmp_max_memberships", "1");
	restore_twice();
	CHECK(atoi(get("/proc/sys/net/core/somaxconn")) == 2 && atoi(get("/proc/sys/net/ipv4/igmp_max_memberships")) == 1);
}

static void ipc(void) {
	int segment = shmget(0, 4096, 0600), set = semget(0, 1, 0600);
	char *shared = strcpy(shmat(segment, NULL, 0), "work");
	CHECK(!semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1));
	int was_root = !getuid();
	lose_rights();
	restore_twice();
	CHECK(!strcmp(shared, "work") && (shmat(segment, NULL, 0) == (void *)-1) == was_root && semctl(set, 0, GETVAL) == (was_root ? -1 : 1));
}

static void lease(void) {
	put("/app/leased", "");
	int fd = open("/app/leased", O_RDONLY);
	CHECK(!fcntl(fd, F_SETLEASE, F_RDLCK));
	lose_rights();
	restore_twice();
	CHECK(fcntl(fd, F_GETLEASE) == F_RDLCK && fcntl(fd, F_GETOWN) == getpid());
}

static void client(void) {
	struct stat st;
	int listener = listen_at(&socket_path, socket(AF_UNIX, SOCK_STREAM, 0));
	CHECK(!connect_to(&socket_path) && !chmod(socket_path.sun_path, 0700));
	lose_rights();
	restore_twice();
	CHECK(accept(listener, NULL, NULL) >= 0 && !stat(socket_path.sun_path, &st) && (st.st_mode & 0777) == 0700);
}

static void closed_root(void) {
	struct stat st;
	int was_root = !getuid(), inside[2];
	CHECK(!pipe(inside));
	if (!fork()) {
		lose_rights();
		enter(0, CLONE_NEWNS);
		CHECK(!chroot("/app"));
		_exit(close(1) || close(2) || write(inside[1], "x", 1) != 1 || pause());
	}
	CHECK(read(inside[0], &(char){0}, 1) == 1 && (chmod("/", 0700) == 0) == was_root);
	checkpoint();
	CHECK(!stat("/", &st) && (st.st_mode & 0777) == (was_root ? 0700 : 0755));
}

static void set_loopback(int flags) { CHECK(!ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = flags})); }

static void loopback_down(void) {
	struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	enter(0, CLONE_NEWNET);
	set_loopback(IFF_UP);
	int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&address, 16) && !listen(listener, 1) && !connect(sender, (void *)&address, 16) && !connect(socket(AF_INET, SOCK_DGRAM, 0), (void *)&address, 16));
	int reader = accept(listener, NULL, NULL);
	set_loopback(0);
	restore_twice();
	struct ifreq now = {.ifr_name = "lo"};
	CHECK(!ioctl(sender, SIOCGIFFLAGS, &now) && !(now.ifr_flags & IFF_UP));
	set_loopback(IFF_UP);
	CHECK(write(sender, "x", 1) == 1 && read(reader, &(char){0}, 1) == 1);
}

static void long_queue(void) {
	const struct sockaddr_un address = {AF_UNIX, "\0log"};
	enter(0, CLONE_NEWNET);
	put("/proc/sys/net/unix/max_dgram_qlen", "2000");
	int reader = socket(AF_UNIX, SOCK_DGRAM, 0), sender = -1;
	CHECK(!bind(reader, (void *)&address, sizeof address));
	for (int i = 0; i < 600; i++) CHECK(sendto(sender = i % 100 ? sender : socket(AF_UNIX, SOCK_DGRAM, 0), &i, 4, MSG_DONTWAIT, (void *)&address, sizeof address) == 4);
	restore_twice();
	for (int i = 0, got; i < 600; i++) CHECK(read(reader, &got, 4) == 4 && got == i);
	CHECK(atoi(get("/proc/sys/net/unix/max_dgram_qlen")) == 2000);
}

// fill returns how many datagrams a socket takes.
static int fill(const struct sockaddr_un *address) {
	int taken = 0, sender = socket(AF_UNIX, SOCK_DGRAM, 0);
	while (sendto(sender, "x", 1, MSG_DONTWAIT, (void *)address, sizeof *address) == 1) taken++;
	return taken;
}

// Each socket is made under another limit, and the namespace has a third by the time of the cut.
static void queue_limits(void) {
	const struct sockaddr_un named = {AF_UNIX, "\0named"}, file = {AF_UNIX, "/app/file"}, paired = {AF_UNIX, "\0paired"};
	int pair[2];
	enter(0, CLONE_NEWNET);
	put("/proc/sys/net/unix/max_dgram_qlen", "100");
	int full = socket(AF_UNIX, SOCK_DGRAM, 0);
	put("/proc/sys/net/unix/max_dgram_qlen", "0");
	int narrow = socket(AF_UNIX, SOCK_DGRAM, 0);
	put("/proc/sys/net/unix/max_dgram_qlen", "30");
	CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
	put("/proc/sys/net/unix/max_dgram_qlen", "10");
	CHECK(!bind(full, (void *)&named, sizeof named) && !bind(narrow, (void *)&file, sizeof file) && fill(&named) == 101);
	restore_twice();
	CHECK(fill(&named) == 0 && fill(&file) == 1 && atoi(get("/proc/sys/net/unix/max_dgram_qlen")) == 10);
	CHECK(!bind(pair[0], (void *)&paired, sizeof paired) && !connect(pair[0], &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)) && fill(&paired) == 31);
	for (int i = 0; i < 101; i++) CHECK(recv(full, &(char){0}, 1, MSG_DONTWAIT) == 1);
}

// Settings are raised, used, and put back to what a new namespace has.
static void limits_put_back(void) {
	const struct sockaddr_in far = {AF_INET, htons(8000), {htonl(0x0a010203)}};
	enter(0, CLONE_NEWNET);
	set_loopback(IFF_UP);
	put("/proc/sys/net/ipv4/igmp_max_memberships", "100"), put("/proc/sys/net/ipv4/ip_nonlocal_bind", "1");
	int member = socket(AF_INET, SOCK_DGRAM, 0), server = socket(AF_INET, SOCK_STREAM, 0);
	for (int i = 0; i < 25; i++) CHECK(!setsockopt(member, IPPROTO_IP, IP_ADD_MEMBERSHIP, &(struct ip_mreqn){{htonl(0xe0000100 + i)}, {0}, 1}, sizeof(struct ip_mreqn)));
	CHECK(!bind(server, (void *)&far, sizeof far) && !listen(server, 1));
	put("/proc/sys/net/ipv4/igmp_max_memberships", "20"), put("/proc/sys/net/ipv4/ip_nonlocal_bind", "0");
	restore_twice();
	FAILS(bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&far, sizeof far), EADDRNOTAVAIL);
	CHECK(atoi(get("/proc/sys/net/ipv4/igmp_max_memberships")) == 20 && atoi(get("/proc/sys/net/core/somaxconn")) == 4096);
	CHECK(atoi(get("/proc/sys/net/ipv4/ip_unprivileged_port_start")) == 1024);
}

static void rule_on_socket(void) {
	listen_at(&socket_path, socket(AF_UNIX, SOCK_STREAM, 0));
	int set = ruleset(WRITE, 0, 0);
	allow(set, socket_path.sun_path, WRITE);
	restrict_to(set);
	checkpoint();
	FAILS(open("/app/new", O_WRONLY | O_CREAT, 0600), EACCES);
}

static void queues(void) {
	CHECK(mq_open("/private", O_CREAT | O_RDWR, 0600, NULL) >= 0 && mq_open("/public", O_CREAT | O_RDWR, 0600, NULL) >= 0);
	put("/app/mask", "masked"), put("/app/queue", "");
	enter(0, CLONE_NEWNS);
	bind_at("/app/mask", "/dev/mqueue/private", 0), bind_at("/dev/mqueue/public", "/app/queue", 0);
	enter(0, CLONE_NEWNS);
	restore_twice();
	CHECK(!strcmp(get("/dev/mqueue/private"), "masked") && strstr(get("/app/queue"), "QSIZE"));
}

// orphan has one that must stay in the domain of a process which is not its ancestor.
static void orphan(void) {
	int ends[2];
	descend();
	restrict_to(ruleset(0, 0, SIGNALS));
	pid_t first = getpid(), between;
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	if (!(between = fork())) _exit(!fork() && (read(ends[1], &(char){0}, 1) != 1 || write(ends[1], &(char){!kill(first, 0)}, 1) != 1));
	await(between);
	checkpoint();
	char reached = 0;
	CHECK(write(ends[0], "x", 1) == 1 && read(ends[0], &reached, 1) == 1 && reached);
}

static void nested_orphan(void) {
	enter(0, CLONE_NEWPID);
	descend();
	orphan();
}

static int signalling(pid_t owner) {
	int ends[2];
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !fcntl(ends[0], F_SETOWN, owner) && !fcntl(ends[0], F_SETFL, O_ASYNC));
	return ends[1];
}

static void owners(void) {
	int status;
	pid_t reached = idle_child(), shielded = idle_child();
	int before = signalling(reached);
	restrict_to(ruleset(0, 0, SIGNALS));
	int after = signalling(shielded);
	checkpoint();
	CHECK(write(after, "x", 1) == 1 && write(before, "x", 1) == 1 && waitpid(reached, &status, 0) == reached && status == SIGIO);
	cut(); // A process that had been killed would have ended by now.
	CHECK(!waitpid(shielded, NULL, WNOHANG));
}

static void late_listener(void) {
	const struct sockaddr_un address = {AF_UNIX, "\0name"};
	idle_child();
	restrict_to(ruleset(0, 0, ABSTRACT_SOCKETS));
	int fd = socket(AF_UNIX, SOCK_STREAM, 0);
	checkpoint();
	listen_at(&address, fd);
	CHECK(!connect_to(&address));
}

static void outside_socket(void) {
	const struct sockaddr_un addresses[] = {{AF_UNIX, "\0none"}, {AF_UNIX, "\0outer"}};
	int fds[2];
	for (int i = 0; i < 2; i++) fds[i] = socket(AF_UNIX, SOCK_STREAM, 0), restrict_to(ruleset(0, 0, ABSTRACT_SOCKETS));
	checkpoint(), checkpoint();
	for (int i = 0; i < 2; i++) {
		listen_at(&addresses[i], fds[i]);
		FAILS(connect_to(&addresses[i]), EPERM);
	}
}

static void high_ports(void) {
	enter(0, CLONE_NEWNET);
	put("/proc/sys/net/ipv4/ip_local_port_range", "49152 65535"), put("/proc/sys/net/ipv4/ip_unprivileged_port_start", "49152");
	restore_twice();
	CHECK(atoi(get("/proc/sys/net/ipv4/ip_unprivileged_port_start")) == 49152);
}

static void unmapped_file_ids(void) {
	int entered[2];
	char path[32], map[32];
	sprintf(path, "/proc/%d/uid_map", getpid()), sprintf(map, "0 %d 1", getuid());
	CHECK(!pipe(entered));
	pid_t mapper = fork();
	if (!mapper) {
		CHECK(read(entered[0], &(char){0}, 1) == 1);
		put(path, map), _exit(0);
	}
	setfsuid(1000), setfsgid(1000);
	CHECK(!prctl(PR_SET_DUMPABLE, 1) && !unshare(CLONE_NEWUSER) && write(entered[1], "x", 1) == 1);
	await(mapper);
	restore_twice();
}

static void idle_policy(void) {
	CHECK(!setpriority(PRIO_PROCESS, 0, 19) && !sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}));
	checkpoint();
	CHECK(getpriority(PRIO_PROCESS, 0) == 19);
}

int main(int argc, char **argv) {
	return run_named((struct test[]){
		{"own_ioctl", own_ioctl}, {"left_semaphore", left_semaphore}, {"low_limits", low_limits}, {"gone_clients", gone_clients},
		{"read_only", read_only}, {"own_terminal", own_terminal}, {"ipc", ipc}, {"lease", lease}, {"client", client}, {"closed_root", closed_root},
		{"loopback_down", loopback_down}, {"long_queue", long_queue}, {"rule_on_socket", rule_on_socket}, {"queues", queues}, {"orphan", orphan},
		{"nested_orphan", nested_orphan}, {"owners", owners}, {"late_listener", late_listener}, {"idle_policy", idle_policy},
		{"unmapped_file_ids", unmapped_file_ids}, {"outside_socket", outside_socket}, {"high_ports", high_ports},
		{"queue_limits", queue_limits}, {"limits_put_back", limits_put_back},
	}, argv);
}
