// The programs of the errands. Each leaves what it has seen in a file.
//
// usage: errand serve|tasks
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { TABLE = 400 << 20, STRIDE = 64 };

static char data[1 << 16];

// The file appears whole.
static void tell(const char *name, const char *text) {
  char draft[32];
  sprintf(draft, "draft-%d", getpid());
  FILE *f = fopen(draft, "w");
  if (!f || fputs(text, f) < 0 || fclose(f) || rename(draft, name)) perror(name), exit(1);
}

// Keeps sending, and says how the client's stream ends. With one thread, no call takes another's error.
static const char *ending(int fd) {
  for (struct pollfd p = {fd, POLLIN | POLLOUT}; poll(&p, 1, -1) > 0;) {
    long n = p.revents & ~POLLOUT ? recv(fd, data, sizeof data, MSG_DONTWAIT) : send(fd, data, sizeof data, MSG_DONTWAIT);
    if (n == 0) return "orderly";
    if (n < 0 && errno != EAGAIN) break;
  }
  return "reset";
}

// The path is /VERB/FILE. A request has no header that matters.
static void answer(int fd) {
  static const char upgraded[] = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: errand\r\n\r\n";
  char verb[16], name[32], text[32];
  for (long got = 0; !strstr(data, "\r\n\r\n"); got++)
    if (got == sizeof data - 1 || read(fd, data + got, 1) != 1) return;
  if (sscanf(data, "%*s /%15[a-z]/%31[a-z0-9-]", verb, name) != 2) return;
  if (!strcmp(verb, "upload")) {
    long length = strtol(strcasestr(data, "content-length:") + strlen("content-length:"), 0, 10), got = 0;
    dprintf(fd, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n");
    for (long n; got < length && (n = read(fd, data, sizeof data)) > 0;) got += n;
    sprintf(text, "%ld", got), tell(name, text);
    return;
  }
  if (!strcmp(verb, "forge")) {
    dprintf(fd, "HTTP/1.1 203 Forged\r\nStet-Delivered: no\r\nConnection: Content-Security-Policy\r\nContent-Length: 0\r\n\r\n");
    return;
  }
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  if (dprintf(fd, upgraded) < 0) return;
  if (!strcmp(verb, "watch")) tell(name, ending(fd));
  else if (read(fd, data, 1) == 1 && dprintf(fd, "half of it") > 0) usleep(400000); // The client's bytes back up meanwhile.
}

static void serve(void) {
  int server = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(8080)};
  if (bind(server, (void *)&at, sizeof at) || listen(server, 16)) perror("listen"), exit(1);
  signal(SIGCHLD, SIG_IGN), signal(SIGPIPE, SIG_IGN), tell("ready", "yes");
  for (int fd;; close(fd))
    if ((fd = accept(server, 0, 0)) >= 0 && !fork()) answer(fd), exit(0);
}

// Two children at a time each look at a part of the table that they have inherited.
static void tasks(void) {
  volatile long *table = malloc(TABLE);
  for (long i = 0; i < TABLE / 8; i += STRIDE) table[i] = i + 1;
  tell("ready", "yes");
  for (long task = 0, live = 0;; task++) {
    if (!fork()) {
      usleep(100000);
      for (long i = task % 997 * STRIDE; i < TABLE / 8; i += 997 * STRIDE)
        if (table[i] != i + 1) tell("torn", "yes");
      tell("worked", "yes"), _exit(0);
    }
    if (++live == 2) wait(0), live--;
  }
}

int main(int argc, char **argv) {
  if (argc != 2) return 2;
  strcmp(argv[1], "serve") ? tasks() : serve();
}
