// The greedy neighbours. Each takes more of what a worker shares than any actor needs, but never more than a machine can bear.
// It leaves the file "ready" once it has begun. Those that go up to a bound print "refused" there, and take at most one more.
//
// usage: greedy WHAT [OUTSIDE_IP]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <resolv.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { GHOSTS = 12, COPIES = 20000, TERMINALS = 1024, TASKS = 4096, FLOWS = 17000, DISCARD = 9, CLIENTS = 1000, FLOOD = 2 << 20 };

static const char *outside;

static long must(long result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

static void ready(void) { close(must(creat("ready", 0600), "ready")); }

static void refused(void) { must(write(1, "refused\n", 8), "write"); }

static void allow_files(void) {
  struct rlimit files;
  must(getrlimit(RLIMIT_NOFILE, &files), "getrlimit"), files.rlim_cur = files.rlim_max, setrlimit(RLIMIT_NOFILE, &files);
}

// Holds the lock of its output's pipe, in a splice from a silent socket.
static void stall(void) {
  int pair[2];
  must(socketpair(AF_UNIX, SOCK_STREAM, 0, pair), "socketpair");
  if (must(fork(), "fork"))
    for (ready();; usleep(200000)) fputs("waiting\n", stderr);
  for (;;) splice(pair[0], 0, 1, 0, 4096, 0);
}

// Holds the lock of its input's pipe, in a splice to a full socket.
static void input(void) {
  int pair[2];
  must(socketpair(AF_UNIX, SOCK_STREAM, 0, pair), "socketpair");
  while (must(splice(0, 0, pair[0], 0, 1 << 16, 0), "splice")) {}
}

// Holds a file of the host's, and gives its directory one name after another that is not UTF-8.
static void names(void) {
  char from[32] = "/usr/include/linux", to[32];
  must(open("/usr/include/linux/futex.h", O_RDONLY), "open");
  for (int n = 0; n < 40; n++, usleep(300000)) sprintf(to, "/usr/caf\xe9\n%d", n), must(rename(from, to), "rename"), strcpy(from, to), ready();
}

// Takes a lease on each file that its worker writes, and again whenever one is broken.
static void leases(void) {
  int fds[] = {open("/proc/meminfo", O_RDONLY), open("/run/stet/status.json", O_RDONLY), open("/run/stet/generation", O_RDONLY), open("/etc/hosts", O_RDONLY)};
  signal(SIGIO, SIG_IGN);
  for (ready();; usleep(10000))
    for (unsigned i = 0; i < sizeof fds / sizeof *fds; i++)
      if (fcntl(fds[i], F_GETLEASE) == F_UNLCK) fcntl(fds[i], F_SETLEASE, F_RDLCK);
}

static int ghost(const char *path, const struct stat *s, int type) {
  static int made;
  if (type == FTW_F && s->st_nlink == 1) must(ftruncate(must(open(path, O_RDWR), path), 16 << 20) | unlink(path), path), made++;
  return made == GHOSTS;
}

// Holds what a cut would keep in its worker's heap: large deleted files of the host's, and many descriptors.
static void heap(void) {
  must(ftw("/usr/include/linux", ghost, 4), "ftw");
  allow_files();
  for (int n = 0; n < COPIES && dup(0) >= 0; n++) {}
  close(0);
}

static int serve(int backlog) {
  int server = must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(8080)};
  must(bind(server, (void *)&at, sizeof at) | listen(server, backlog), "listen");
  return server;
}

// Listens, and accepts nobody.
static void deaf(void) { serve(5); }

// Gives each client the beginning of a long reply, as far as that is taken, and is refused when one is reset.
static void floods(void) {
  static const char head[] = "HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n";
  static char data[1 << 16];
  static long fds[CLIENTS], sent[CLIENTS];
  int server = serve(CLIENTS), clients = 0, told = 0;
  for (ready();; usleep(10000)) {
    for (int fd; clients < CLIENTS && (fd = accept(server, 0, 0)) >= 0; fds[clients++] = fd) {
      setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &(int){sizeof data / 2}, sizeof(int));
      if (read(fd, data, sizeof data) > 0) send(fd, head, sizeof head - 1, MSG_NOSIGNAL);
    }
    for (int i = 0; i < clients; i++) {
      long n = send(fds[i], data, sent[i] < FLOOD ? sizeof data : 0, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (n >= 0) sent[i] += n;
      else if (errno != EAGAIN && !told++) refused();
    }
  }
}

// Asks its name server about a thousand times a second for a name that gets no answer.
static void lookups(void) {
  unsigned char query[] = "\0\0\1\0\0\1\0\0\0\0\0\0\4slow\4test\0\0\1\0\1";
  int fd = must(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  must(res_init(), "resolver");
  for (ready();; usleep(800)) {
    query[0] += !++query[1];
    sendto(fd, query, sizeof query - 1, 0, (void *)_res.nsaddr_list, sizeof *_res.nsaddr_list);
  }
}

// Its share grows at each of its worker's looks, so it asks until it has had none for three seconds.
static void terminals(void) {
  allow_files();
  for (int n = 0, misses = 0; n <= TERMINALS;)
    if (posix_openpt(O_RDWR | O_NOCTTY) >= 0) n++, misses = 0;
    else if (usleep(100000), ++misses == 30) return refused();
}

static void *rest(void *unused) {
  for (;;) pause();
  return unused;
}

// Begins once the command that waits for it, and needs processes for that, has removed the file "go".
static void threads(void) {
  pthread_t thread;
  pthread_attr_t small;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 64 << 10);
  for (ready(); !access("go", F_OK);) usleep(100000);
  for (int n = 0; n < TASKS; n++)
    if (pthread_create(&thread, &small, rest, 0)) return refused();
}

// Sends one datagram from each of more ports than it may have flows.
static void flows(void) {
  struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(DISCARD), .sin_addr.s_addr = inet_addr(outside)};
  for (int n = 0; n < FLOWS; n++) {
    int fd = must(socket(AF_INET, SOCK_DGRAM, 0), "socket");
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_port = htons(10000 + n)};
    if (!bind(fd, (void *)&from, sizeof from)) sendto(fd, "", 1, MSG_DONTWAIT, (void *)&to, sizeof to);
    close(fd);
  }
}

int main(int argc, char **argv) {
  static const struct { const char *name; void (*run)(void); } all[] = {
      {"stall", stall}, {"input", input}, {"names", names}, {"leases", leases}, {"heap", heap}, {"deaf", deaf},
      {"lookups", lookups}, {"terminals", terminals}, {"threads", threads}, {"flows", flows}, {"floods", floods},
  };
  for (unsigned i = 0; argc > 1 && i < sizeof all / sizeof *all; i++)
    if (outside = argv[2], !strcmp(argv[1], all[i].name))
      for (all[i].run(), ready();;) pause();
  return 2;
}
