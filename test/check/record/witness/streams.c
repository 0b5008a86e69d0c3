// Runs beside a witness. It echoes on port 8081 after an HTTP upgrade, and calls an outside service again and again.
// In a call it sends LINES numbered lines, each of which is answered by a numbered block, and then ends its side.
// With PATIENT in its environment it waits for longer than the service does, so that a stall is not taken for a reset.
//
// usage: streams NAME [OUTSIDE_IP OUTSIDE_PORT]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { LINES = 300, LINE = 128, EPOCH = 20, WORDS = 512, REST_US = 10000, PATIENCE_MS = 10000 };

// Each line tells the service of the first thing that ever went wrong, and of the time in the last block.
static const char *bad = "-", *mapped_epoch;
static long heard;

static void echo(int fd) {
  static const char reply[] = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n";
  char data[1 << 14] = "";
  for (long got = 0; !strstr(data, "\r\n\r\n"); got++)
    if (got == sizeof data - 1 || read(fd, data + got, 1) != 1) return;
  if (write(fd, reply, sizeof reply - 1) < 0) return;
  for (long n; (n = read(fd, data, sizeof data)) > 0 && write(fd, data, n) == n;) {}
}

static void serve(void) {
  int server = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(8081)};
  if (bind(server, (void *)&at, sizeof at) || listen(server, 16)) perror("listen"), exit(1);
  for (int fd;; close(fd))
    if ((fd = accept(server, 0, 0)) >= 0 && !fork()) echo(fd), exit(0);
}

// The kernel copies the epoch out of the mapped file as it sends. Each line also names the last epoch that the program has noticed, and its first line since.
static int send_line(int fd, const char *name, long number) {
  static long noticed, from;
  long epoch = atol(mapped_epoch);
  __sync_synchronize();
  if (epoch != atol(mapped_epoch)) epoch = noticed; // A cut fell between two digits.
  if (epoch != noticed || number == 0) noticed = epoch, from = number;
  char text[LINE];
  memset(text, ' ', LINE);
  text[snprintf(text, LINE - EPOCH, "%s %ld %ld %s %ld %ld", name, number, heard, bad, noticed, from)] = ' ';
  struct iovec parts[] = {{text, LINE - EPOCH}, {(void *)mapped_epoch, EPOCH}};
  return sendmsg(fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, 0) == LINE;
}

// call lets a few blocks wait unread, so that every cut finds bytes in its queues.
static void call(int fd, const char *name) {
  long block[WORDS], got = 0;
  for (long sent = 0, taken = 0;;) {
    if (sent < LINES && sent - taken < 8) {
      if (!send_line(fd, name, sent++)) return;
      if (sent == LINES) shutdown(fd, SHUT_WR);
      usleep(REST_US);
      continue;
    }
    if (poll(&(struct pollfd){.fd = fd, .events = POLLIN}, 1, PATIENCE_MS * (getenv("PATIENT") ? 6 : 1)) != 1) return;
    long n = read(fd, (char *)block + got, sizeof block - got);
    if (n == 0 && taken < LINES) bad = "early-end";
    if (n <= 0) return;
    if ((got += n) < (long)sizeof block) continue;
    for (int i = 1; i < WORDS; i++)
      if (block[i] != taken * WORDS + i) bad = "wrong-byte";
    heard = block[0], got = 0, taken++;
  }
}

int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN), signal(SIGCHLD, SIG_IGN);
  if (argc != 4 || fork()) serve();
  mapped_epoch = mmap(0, EPOCH, PROT_READ, MAP_SHARED, open("/run/stet/epoch", O_RDONLY), 0);
  struct sockaddr_in at = {AF_INET, htons(atoi(argv[3])), {inet_addr(argv[2])}};
  for (;; usleep(REST_US)) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)); // Giving up is no orderly end.
    if (!connect(fd, (void *)&at, sizeof at)) call(fd, argv[1]);
    close(fd);
  }
}
