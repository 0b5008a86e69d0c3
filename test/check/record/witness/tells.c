// Runs beside a witness. As soon as it finds itself in a new instance, it tells that instance's word in every way that it has:
// in a datagram, on a connection, in a look-up, in its log and in two files. The word is told.NUMBER.EPOCH.GENERATION.test.
// A connection or look-up that fails while the instance is the same is told in a datagram too.
//
// usage: tells NUMBER OUTSIDE_IP OUTSIDE_PORT
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { WORD = 96, REST_US = 10000 };

static const char *number;
static struct sockaddr_in outside;

static void read_word(char word[WORD]) {
  char status[256] = "";
  int fd = open("/run/stet/status.json", O_RDONLY);
  if (read(fd, status, sizeof status - 1) <= 0) perror("status"), exit(1);
  close(fd);
  snprintf(word, WORD, "told.%s.%ld.%ld.test", number, atol(strstr(status, "\"epoch\":") + 8), atol(strstr(status, "\"generation\":") + 13));
}

static void send_datagram(const char *word, const char *failed) {
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (!connect(fd, (void *)&outside, sizeof outside)) dprintf(fd, "%s %s", word, failed);
  close(fd);
}

static void *finish(char *word, const char *failed) {
  char now[WORD];
  read_word(now);
  if (failed && !strcmp(now, word)) send_datagram(word, failed);
  free(word);
  return 0;
}

static void *call(void *word) {
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  int failed = connect(fd, (void *)&outside, sizeof outside) || dprintf(fd, "%s\n", (char *)word) < 0;
  close(fd);
  return finish(word, failed ? "connection" : 0);
}

static void *look_up(void *word) {
  struct addrinfo *found;
  int failed = getaddrinfo(word, 0, &(struct addrinfo){.ai_family = AF_INET}, &found);
  if (!failed) freeaddrinfo(found);
  return finish(word, failed ? "look-up" : 0);
}

static void beside(void *(*tell)(void *), const char *word) {
  pthread_t thread;
  if (pthread_create(&thread, 0, tell, strdup(word)) || pthread_detach(thread)) exit(1);
}

static void write_line(const char *path, int flags, const char *word) {
  int fd = open(path, O_WRONLY | O_CREAT | flags, 0600);
  dprintf(fd, "%s\n", word);
  close(fd);
}

int main(int argc, char **argv) {
  if (argc != 4) return 2;
  number = argv[1], outside = (struct sockaddr_in){AF_INET, htons(atoi(argv[3])), {inet_addr(argv[2])}};
  setenv("RES_OPTIONS", "timeout:5 attempts:1", 1), setenv("LOCALDOMAIN", "", 1); // A look-up gives up after five seconds.
  signal(SIGPIPE, SIG_IGN), srandom(atoi(number));
  for (char word[WORD], told[WORD] = "";; usleep(REST_US)) {
    read_word(word);
    if (!strcmp(word, told)) continue;
    int asks = !told[0] || random() % 2; // An unheard instance is soon frozen if it waits for an answer.
    strcpy(told, word);
    send_datagram(word, "");
    if (asks) beside(call, word), beside(look_up, word);
    dprintf(2, "%s\n", word);
    write_line("told", 0, word), write_line("all-told", O_APPEND, word);
  }
}
