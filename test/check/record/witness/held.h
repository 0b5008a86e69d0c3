// What a holding witness has besides: connections inside the actor, other state of the kernel's, and long transfers.
// Each turn puts its number into every queue and takes out that of LAG turns ago, so a cut always finds unread ones.
#include <mqueue.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/msg.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <termios.h>

enum { LAG = 3, TRANSFER = 1 << 20, ZOMBIE = 42 };

static struct channel {
  const char *what;
  int from, to;
} channels[16], transfers[3];
static int channel_count, backlog, messages, mailbox, semaphore, signals, events, watcher, poller, timer, deleted, twin, locked, memory, zombie;
static long *segment, *anonymous;
static struct sockaddr_un backlog_at = {AF_UNIX, "\0backlog"};

static int bound(int type, struct sockaddr_in *at) {
  int fd = must(socket(AF_INET, type, 0), "socket");
  *at = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  must(bind(fd, (void *)at, sizeof *at) | getsockname(fd, (void *)at, &(socklen_t){sizeof *at}), "bind");
  return fd;
}

static struct channel loopback(const char *what, int type) {
  struct sockaddr_in at, own;
  int server = bound(type, &at), client = bound(type, &own), from = server;
  if (type == SOCK_STREAM) must(listen(server, 1), what);
  must(connect(client, (void *)&at, sizeof at), what);
  if (type == SOCK_STREAM) from = must(accept(server, 0, 0), what), close(server);
  return (struct channel){what, from, client};
}

// A type of 0 makes a pipe.
static struct channel pair(const char *what, int type) {
  int ends[2];
  must(type ? socketpair(AF_UNIX, type, 0, ends) : pipe(ends), what);
  return (struct channel){what, ends[0], ends[1]};
}

static struct channel terminal(void) {
  struct termios raw;
  int master = must(posix_openpt(O_RDWR | O_NOCTTY), "terminal");
  must(unlockpt(master), "terminal");
  int slave = must(open(ptsname(master), O_RDWR | O_NOCTTY), "terminal");
  must(tcgetattr(slave, &raw), "terminal"), cfmakeraw(&raw), must(tcsetattr(slave, TCSANOW, &raw), "terminal");
  return (struct channel){"a turn in a terminal", slave, master};
}

// whole counts a transfer that was interrupted or shortened, and returns how far it came.
static long whole(long moved, long wanted) {
  if (moved != wanted) moved < 0 ? interrupted++ : shortened++;
  return moved < 0 && errno == EINTR ? 0 : must(moved, "transfer");
}

static void *send_long(void *argument) {
  struct channel *c = argument;
  unsigned char *bytes = malloc(TRANSFER);
  for (long i = 0; i < TRANSFER; i++) bytes[i] = i % 251;
  for (long at = 0;; at %= TRANSFER) at += whole(write(c->to, bytes + at, TRANSFER - at), TRANSFER - at);
  return 0;
}

// The receiver is slow, so the sender is nearly always in the middle of a call.
static void *receive_long(void *argument) {
  struct channel *c = argument;
  unsigned char bytes[16384];
  for (long at = 0;; usleep(20000))
    for (long i = 0, n = must(TEMP_FAILURE_RETRY(read(c->from, bytes, sizeof bytes)), c->what); i < n; i++) expect(bytes[i], at++ % TRANSFER % 251, c->what);
  return 0;
}

static void put(long number) {
  char name[32];
  for (int i = 0; i < channel_count; i++) expect(write(channels[i].to, &number, sizeof number), sizeof number, channels[i].what);
  int client = must(socket(AF_UNIX, SOCK_STREAM, 0), "client");
  must(connect(client, (void *)&backlog_at, sizeof backlog_at), "client"), must(write(client, &number, sizeof number), "client"), close(client);
  must(msgsnd(messages, (long[]){1, number}, sizeof number, 0), "msgsnd");
  must(mq_send(mailbox, (char *)&number, sizeof number, 0), "mq_send");
  must(sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_ptr = (void *)number}), "sigqueue");
  sprintf(name, "watched/%ld", number);
  close(must(creat(name, 0600), name)), must(unlink(name), name);
}

static long number_in(int fd, const char *what) {
  long number = 0;
  for (unsigned long got = 0, n = 1; n && got < sizeof number; got += n) n = must(TEMP_FAILURE_RETRY(read(fd, (char *)&number + got, sizeof number - got)), what);
  return number;
}

static void take(long number) {
  for (int i = 0; i < channel_count; i++) expect(number_in(channels[i].from, channels[i].what), number, channels[i].what);
  int client = must(accept(backlog, 0, 0), "accept");
  expect(number_in(client, "a waiting client"), number, "the turn of a waiting client"), close(client);
  long message[2] = {};
  msgrcv(messages, message, sizeof number, 0, IPC_NOWAIT), expect(message[1], number, "a turn in a System V queue");
  mq_receive(mailbox, (char *)message, sizeof number, 0), expect(message[0], number, "a turn in a POSIX queue");
  struct signalfd_siginfo info;
  must(read(signals, &info, sizeof info), "signalfd"), expect(info.ssi_ptr, number, "the turn of a pending signal");
  struct { struct inotify_event head; char name[16]; } event = {};
  must(read(watcher, &event, sizeof(struct inotify_event) + 16), "inotify"), expect(atol(event.name), number, "the turn in an inotify event");
}

static void lock_turn(int fd, int set) {
  must(fcntl(fd, set, &(struct flock){.l_type = F_UNLCK}), "unlock");
  must(fcntl(fd, set, &(struct flock){.l_type = F_WRLCK, .l_start = turn, .l_len = 1}), "lock");
}

// Each kind of lock shows only to a test for the other kind.
static long locked_at(int fd, int get) {
  struct flock lock = {.l_type = F_WRLCK};
  must(fcntl(fd, get, &lock), "lock");
  return lock.l_type == F_WRLCK ? lock.l_start : -1;
}

// note leaves the turn wherever the kernel keeps one value.
static void note(void) {
  *segment = *anonymous = turn;
  must(eventfd_write(events, turn + 1), "eventfd");
  must(semctl(semaphore, 0, SETVAL, turn % 1000), "semctl");
  must(fsetxattr(locked, "user.turn", &turn, sizeof turn, 0), "xattr");
  must(lseek(deleted, turn, SEEK_SET), "lseek");
  must(epoll_ctl(poller, EPOLL_CTL_MOD, events, &(struct epoll_event){EPOLLIN, {.u64 = turn}}), "epoll");
  must(timerfd_settime(timer, 0, &(struct itimerspec){{turn + 1}, {1000000}}, 0), "timerfd");
  must(setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){100000 + turn % 1000, 200000}), "setrlimit");
  lock_turn(locked, F_OFD_SETLK), lock_turn(memory, F_SETLK);
}

static void check_notes(long was) {
  long seen = -1;
  struct epoll_event ready = {};
  struct itimerspec left;
  struct rlimit limit;
  siginfo_t ended = {};
  expect(*segment, was, "the turn in a System V segment"), expect(*anonymous, was, "the turn in a memfd");
  epoll_wait(poller, &ready, 1, 0), expect(ready.data.u64, was, "the turn in an epoll entry");
  eventfd_read(events, (eventfd_t *)&seen), expect(seen - 1, was, "the turn in an eventfd");
  expect(semctl(semaphore, 0, GETVAL), was % 1000, "the turn in a semaphore");
  fgetxattr(locked, "user.turn", &seen, sizeof seen), expect(seen, was, "the turn in an extended attribute");
  expect(lseek(twin, 0, SEEK_CUR), was, "the shared offset in a deleted file");
  must(timerfd_gettime(timer, &left), "timerfd"), expect(left.it_interval.tv_sec - 1, was, "the turn in a timerfd");
  must(getrlimit(RLIMIT_MSGQUEUE, &limit), "getrlimit"), expect(limit.rlim_cur % 1000, was % 1000, "the turn in a limit");
  expect(locked_at(locked, F_GETLK), was, "the place of a description's lock"), expect(locked_at(memory, F_OFD_GETLK), was, "the place of a POSIX lock");
  waitid(P_PID, zombie, &ended, WEXITED | WNOWAIT), expect(ended.si_status, ZOMBIE, "the status of a zombie");
}

static void turn_held(void) {
  check_notes(turn - 1), note(), put(turn);
  if (turn > LAG) take(turn - LAG);
}

// hold must come before any thread, since each has to block the signal.
static void hold(void) {
  if (!(zombie = must(fork(), "fork"))) _exit(ZOMBIE);
  sigset_t queued;
  sigemptyset(&queued), sigaddset(&queued, SIGRTMIN), sigprocmask(SIG_BLOCK, &queued, 0);
  signals = must(signalfd(-1, &queued, SFD_NONBLOCK), "signalfd");
  struct channel tcp = loopback("a turn in a TCP connection", SOCK_STREAM);
  must(mkfifo("fifo", 0600) | mkdir("watched", 0700), "fifo");
  int fifo = must(open("fifo", O_RDWR), "fifo");
  struct channel all[] = {
      tcp, {"a turn on a TCP connection's way back", tcp.to, tcp.from}, loopback("a turn in a UDP socket", SOCK_DGRAM),
      pair("a turn in a Unix stream", SOCK_STREAM), pair("a turn in a Unix datagram", SOCK_DGRAM), pair("a turn in a Unix packet", SOCK_SEQPACKET),
      pair("a turn in a pipe", 0), {"a turn in a FIFO", fifo, fifo}, terminal(),
  };
  memcpy(channels, all, sizeof all), channel_count = sizeof all / sizeof *all;
  backlog = must(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), "backlog");
  must(bind(backlog, (void *)&backlog_at, sizeof backlog_at) | listen(backlog, 2 * LAG), "backlog");
  messages = must(msgget(IPC_PRIVATE, 0600), "msgget"), semaphore = must(semget(IPC_PRIVATE, 1, 0600), "semget");
  segment = (long *)must((long)shmat(must(shmget(IPC_PRIVATE, PAGE, 0600), "shmget"), 0, 0), "shmat");
  mailbox = must(mq_open("/held", O_RDWR | O_CREAT | O_NONBLOCK, 0600, &(struct mq_attr){.mq_maxmsg = 2 * LAG, .mq_msgsize = sizeof(long)}), "mq_open");
  memory = must(memfd_create("held", 0), "memfd");
  must(ftruncate(memory, PAGE), "memfd"), anonymous = (long *)must((long)mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0), "memfd");
  watcher = must(inotify_init1(IN_NONBLOCK), "inotify"), must(inotify_add_watch(watcher, "watched", IN_CREATE), "inotify");
  events = must(eventfd(0, EFD_NONBLOCK), "eventfd"), timer = must(timerfd_create(CLOCK_MONOTONIC, 0), "timerfd");
  poller = must(epoll_create1(0), "epoll"), must(epoll_ctl(poller, EPOLL_CTL_ADD, events, &(struct epoll_event){EPOLLIN}), "epoll");
  deleted = must(open(".", O_TMPFILE | O_RDWR, 0600), "deleted"), twin = must(dup(deleted), "dup");
  locked = must(open("locked", O_RDWR | O_CREAT, 0600), "locked");
  if (getenv("LOCKING")) must(dup2(must(open("posix", O_RDWR | O_CREAT, 0600), "posix"), memory), "dup2");
  note();
  transfers[0] = pair("a byte through a pipe", 0), transfers[1] = pair("a byte through a Unix stream", SOCK_STREAM);
  transfers[2] = loopback("a byte through a TCP connection", SOCK_STREAM);
  pthread_t thread;
  for (int i = 0; i < 3; i++) must(-(pthread_create(&thread, 0, send_long, transfers + i) | pthread_create(&thread, 0, receive_long, transfers + i)), "thread");
}
