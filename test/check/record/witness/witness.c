// The checker's actor. Turn after turn it changes its heap, its files and a child
// process together, and checks first that they still agree. It counts requests on
// port 8080, notes each new epoch, and sends datagrams to an outside service.
// POST /N is the client's Nth request, and GET only looks.
//
// usage: witness NAME PAGES PAGES_PER_TURN TURN_MS TICK_MS ASK_MS [OUTSIDE_IP OUTSIDE_PORT]
//
// It reads the clock every TICK_MS, and asks for a checkpoint every ASK_MS unless that is 0.
// With a TURN_MS of 0 it has no timer, and takes a turn for each request.
// CRAMPED in its environment has it live at its limits, HUGE gives a large heap files to match, and CONSTANT names a file of its image.
// THREADED adds threads that count their naps, HOLDING all that is in held.h, and HOT or BURSTY all in churn.h. It prints the count of each request,
// unless TICK_MS is 0: output alone would show that a resting one has changed.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, PARTS = 16, LINEAGE = 8, CLIENTS = 64, BEAT_US = 50000, IDLE_US = 30000000 };
// A heap of over SMALL pages is compared a piece at a time, so that it writes and answers while its memory loads.
// It mostly changes parts of its first BUSY pages, which are then stored as patches.
enum { SMALL = 2048, BUSY = 256, REQUESTS = 1024, NAPPERS = 64 };

static long pages, blocks, turn, writes, epoch, instances, unchecked, tick_us, requests[REQUESTS], twice;
static unsigned long salt, nonce, (*heap)[WORDS];
static long (*page_turn)[PARTS], (*block_turn)[PARTS], *shared;
static int data, counter, journal, naps, to_child[2], from_child[2];
static char bad[200], status[256], lineage[LINEAGE][400], claim[128] = "null";
static const char *mapped_epoch;
static atomic_long gap, interrupted, shortened;

// A cramped witness has SHARERS more processes, all with one copy of its ballast, and a deleted file that fills its disk.
enum { BALLAST = 56 << 20, SHARERS = 2 };
static long *ballast, filler_pages;
static int filler;

static void expect(long got, long want, const char *what) {
  if (got != want && !bad[0]) snprintf(bad, sizeof bad, "%s is %ld and not %ld, in turn %ld of epoch %ld", what, got, want, turn, epoch);
}

static long must(long result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

#include "churn.h"
#include "held.h"

static long now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

// Each part of a page is its turn, then bytes that follow from that turn and its place.
static void fill(unsigned long *page, long place, const long at[PARTS]) {
  for (int part = 0; part < PARTS; part++, page += WORDS / PARTS) {
    unsigned long x = salt + (place * PARTS + part) * 0x9e3779b97f4a7c15 + at[part];
    page[0] = at[part];
    for (int i = 1; i < WORDS / PARTS; i++) page[i] = i % 4 ? page[i - 1] : (x = x * 6364136223846793005 + 1442695040888963407);
  }
}

static const long *touch(long at[PARTS]) {
  if (pages > SMALL) at[random() % PARTS] = turn;
  else for (int part = 0; part < PARTS; part++) at[part] = turn;
  return at;
}

static void compare(const unsigned long *page, long place, const long at[PARTS], const char *what) {
  unsigned long want[WORDS];
  fill(want, place, at);
  for (int part = 0; part < PARTS; part++) expect(page[part * WORDS / PARTS], at[part], what);
  expect(memcmp(page, want, PAGE) != 0, 0, "the damage in a page");
}

static void check_page(long i) { compare(heap[i], i, page_turn[i], "the turn of a heap page"); }

static void check_block(long i) {
  unsigned long block[WORDS];
  expect(pread(data, block, PAGE, i * PAGE), PAGE, "a read");
  compare(block, ~i, block_turn[i], "the turn of a file block");
}

static void check_more(long most) {
  for (; most && unchecked; most--) --unchecked < blocks ? check_block(unchecked) : check_page(unchecked - blocks);
}

static void write_block(long i) {
  unsigned long block[WORDS];
  fill(block, ~i, touch(block_turn[i]));
  expect(pwrite(data, block, PAGE, i * PAGE), PAGE, "a write");
}

static void change_block(long i) { check_block(i), write_block(i); }

static void change_page(long i) {
  check_page(i);
  fill(heap[i], i, touch(page_turn[i]));
}

static void take_turn(long rate) {
  long seen = 0;
  char from[32], to[32];
  expect(pread(counter, &seen, sizeof seen, 0), sizeof seen, "a read");
  expect(seen, turn, "the turn in a file");
  expect(*shared, turn, "the turn in shared memory");
  sprintf(from, "turn-%ld", turn), sprintf(to, "turn-%ld", turn + 1);
  turn++;
  expect(pwrite(counter, &turn, sizeof turn, 0), sizeof turn, "a write");
  expect(rename(from, to) ? errno : 0, 0, "the error of a rename");
  if (channel_count) turn_held();
  if (churn) turn_churn(now_us());
  expect(write(to_child[1], "", 1), 1, "a write to the child");
  for (long n = 0; n < rate; n++) {
    long i = random() % (pages > SMALL ? BUSY : pages);
    change_page(i);
    if (n % 4 == 0) change_block(i % blocks);
  }
  expect(read(from_child[0], &seen, sizeof seen), sizeof seen, "a read from the child");
  expect(seen, turn, "the child's turn");
}

static void child(void) {
  char c;
  for (long own = 1; read(to_child[0], &c, 1) == 1; own++) {
    *shared = own;
    long place = random() % (BALLAST / PAGE);
    if (ballast && ballast[place * WORDS] != place + 1) own = -1;
    must(write(from_child[1], &own, sizeof own), "child");
  }
  exit(1);
}

static void check_filler(void) {
  for (long place = 0, seen; place < filler_pages; place += 1 + random() % 512) {
    expect(pread(filler, &seen, sizeof seen, place * PAGE), sizeof seen, "a read of the deleted file");
    expect(seen, place, "a page of the deleted file");
  }
}

static void check_constant(const char *path) {
  unsigned char part[PAGE];
  int fd = must(open(path, O_RDONLY), path);
  for (long at = 0, n; (n = must(read(fd, part, PAGE), path)); at += n)
    for (long i = 0; i < n; i++) expect(part[i], (at + i) % 251, "a byte of the image");
  close(fd);
}

// notice notes a new epoch, and then compares everything.
static void notice(void) {
  char text[sizeof status] = "";
  int fd = must(open("/run/stet/status.json", O_RDONLY), "status");
  must(read(fd, text, sizeof text - 1), "status");
  close(fd);
  if (!strcmp(text, status)) return;
  strcpy(status, text);
  must(getrandom(&nonce, sizeof nonce, 0), "getrandom");
  snprintf(lineage[instances++ % LINEAGE], sizeof *lineage, "\"parent\":%ld,\"writes\":%ld,\"nonce\":%lu,%s", epoch, writes, nonce, text + 1);
  epoch = atol(strstr(text, "\"epoch\":") + 8);
  expect(atol(mapped_epoch) < epoch, 0, "the staleness of a mapped /run/stet/epoch");
  struct stat s;
  must(fstat(journal, &s), "journal");
  expect(s.st_size, writes, "the count of requests in a file");
  check_filler();
  for (long i = 0; churn_pages < CHURN && i < churn_pages; i++) check_churn(i);
  if (getenv("CONSTANT")) check_constant(getenv("CONSTANT"));
  unchecked = pages + blocks;
  if (pages <= SMALL) check_more(unchecked);
}

static void *watch_gaps(void *unused) {
  for (long last = now_us(), now;; last = now) {
    usleep(tick_us);
    if ((now = now_us()) < last) atomic_store(&gap, -1);
    long old = gap, late = now - last - tick_us;
    while (old >= 0 && late > old && !atomic_compare_exchange_weak(&gap, &old, late)) {}
  }
  return unused;
}

// A napper counts in a register, in memory and in a file, and sleeps in a call of its own between the counts.
static void *nap(void *argument) {
  static volatile long counts[NAPPERS];
  long me = (long)argument;
  unsigned seed = me;
  for (long own = 0, seen = 0, word = 0;;) {
    int ms = 1 + rand_r(&seed) % (me % 8 ? 2000 : 50);
    struct timespec rest = {ms / 1000, ms % 1000 * 1000000};
    if (me % 3 == 0) nanosleep(&rest, 0);
    else if (me % 3 == 1) poll(0, 0, ms);
    else syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &rest);
    must(pread(naps, &seen, sizeof seen, me * sizeof seen), "naps");
    expect(counts[me], own, "a thread's count in memory");
    expect(seen, own, "a thread's count in a file");
    counts[me] = seen = ++own;
    must(pwrite(naps, &seen, sizeof seen, me * sizeof seen), "naps");
  }
  return 0;
}

// ask takes one step in asking for a checkpoint. An acknowledgment becomes its claim that so many writes are saved.
static void ask(long now, long rest_us) {
  static const char request[] = "POST /checkpoint HTTP/1.0\r\n\r\n";
  static char reply[1024];
  static long fd = -1, got, next, asked_epoch, asked_writes;
  if (fd < 0 && now >= next) {
    asked_epoch = epoch, asked_writes = writes, got = 0;
    fd = must(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
    struct sockaddr_un at = {AF_UNIX, "/run/stet/socket"};
    if (!connect(fd, (void *)&at, sizeof at)) send(fd, request, sizeof request - 1, 0); // The read shows any failure.
  }
  if (fd < 0) return;
  long n, in, generation;
  while ((n = read(fd, reply + got, sizeof reply - 1 - got)) > 0) got += n;
  if (n < 0 && errno == EAGAIN) return;
  reply[got] = 0;
  char *body = strchr(reply, '{');
  if (body && sscanf(body, "{\"epoch\":%ld,\"generation\":%ld", &in, &generation) == 2 && in == asked_epoch)
    sprintf(claim, "{\"epoch\":%ld,\"generation\":%ld,\"writes\":%ld}", in, generation, asked_writes);
  close(fd);
  fd = -1, next = now + rest_us;
}

static int answer(int fd) {
  char request[4096] = "", body[4096];
  if (read(fd, request, sizeof request - 1) <= 0) return 0;
  notice();
  long id = 0, took = 0;
  if (sscanf(request, "POST /%ld", &id) == 1) {
    if (requests[id % REQUESTS] == id) twice = id;
    requests[id % REQUESTS] = id, writes++;
    expect(write(journal, "w", 1), 1, "a write");
    if (tick_us) must(dprintf(1, "%ld\n", writes), "output");
  }
  if (!id) check_more(unchecked);
  for (long ago = 0; ago < 32 && ago < id; ago++) took |= (long)(requests[(id - ago) % REQUESTS] == id - ago) << ago;
  long longest = atomic_exchange(&gap, 0);
  expect(longest < 0, 0, "the count of backward steps of the clock");
  int n = sprintf(body, "{\"epoch\":%ld,\"nonce\":%lu,\"writes\":%ld,\"gap\":%ld,\"bad\":\"%s\",", epoch, nonce, writes, longest * 1000, bad);
  n += sprintf(body + n, "\"took\":%ld,\"twice\":%ld,\"interrupted\":%ld,\"shortened\":%ld,", took, twice, (long)interrupted, (long)shortened);
  n += sprintf(body + n, "\"claim\":%s,\"lineage\":[", claim);
  for (int i = 0; i < LINEAGE && i < instances; i++) n += sprintf(body + n, "%s{%s", i ? "," : "", lineage[i]);
  return dprintf(fd, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s]}", n + 2, body) > 0;
}

// The kernel copies the epoch out of the mapped file as it sends, so a beat
// cannot carry an old epoch just because a cut fell between a read and the send.
static void beat(int fd, const char *name) {
  static long heard;
  char text[128] = "";
  for (long at; recv(fd, &at, sizeof at, 0) == sizeof at;) heard = at;
  struct iovec parts[] = {{text, snprintf(text, sizeof text, "%s %ld ", name, heard)}, {(void *)mapped_epoch, 20}};
  sendmsg(fd, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, 0);
}

static void *map(long size, int prot, int flags, int fd) { return (void *)must((long)mmap(0, size, prot, flags, fd, 0), "mmap"); }

static void share_ballast(void) {
  ballast = map(BALLAST, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  for (long place = 0; place < BALLAST / PAGE; place++) ballast[place * WORDS] = place + 1;
  for (int i = 0; i < SHARERS; i++)
    if (!must(fork(), "fork"))
      for (;;) pause();
}

static void fill_disk(void) {
  must(fallocate(journal, FALLOC_FL_KEEP_SIZE, 0, 1 << 20), "journal");
  must(chmod("run", 0), "program");
  filler = must(open(".", O_TMPFILE | O_RDWR, 0600), "filler");
  for (long page[WORDS] = {}; write(filler, page, PAGE) == PAGE;) page[0] = ++filler_pages;
}

static void prepare(void) {
  if (getenv("CRAMPED")) share_ballast();
  must(getrandom(&salt, sizeof salt, 0), "getrandom");
  mapped_epoch = map(PAGE, PROT_READ, MAP_SHARED, must(open("/run/stet/epoch", O_RDONLY), "epoch"));
  shared = map(PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1);
  must(pipe(to_child) | pipe(from_child), "pipe");
  if (!must(fork(), "fork")) child();
  if (getenv("HOT") || getenv("BURSTY")) start_churn(getenv("HOT") ? CHURN : atol(getenv("BURSTY")));
  heap = map(pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  page_turn = calloc(pages, sizeof *page_turn), block_turn = calloc(blocks, sizeof *block_turn);
  data = must(open("data", O_RDWR | O_CREAT, 0600), "data");
  counter = must(open("counter", O_RDWR | O_CREAT, 0600), "counter");
  close(must(creat("turn-0", 0600), "marker"));
  journal = must(open("/tmp/journal", O_WRONLY | O_CREAT | O_APPEND, 0600), "journal");
  must(write(counter, &turn, sizeof turn), "counter");
  for (long i = 0; i < pages; i++) fill(heap[i], i, page_turn[i]);
  for (long i = 0; i < blocks; i++) write_block(i);
  if (ballast) fill_disk();
  if (getenv("HOLDING")) hold();
  pthread_t thread;
  if (tick_us) must(-pthread_create(&thread, 0, watch_gaps, 0), "thread");
  if (getenv("THREADED")) naps = must(open("naps", O_RDWR | O_CREAT, 0600), "naps");
  for (long i = 0; naps && i < NAPPERS; i++) must(-pthread_create(&thread, 0, nap, (void *)i), "thread");
  signal(SIGPIPE, SIG_IGN);
}

int main(int argc, char **argv) {
  if (argc != 7 && argc != 9) return 2;
  pages = atol(argv[2]), blocks = (pages < SMALL || getenv("HUGE") ? pages : SMALL) / 2, tick_us = atol(argv[5]) * 1000;
  long rate = atol(argv[3]), turn_us = atol(argv[4]) * 1000, ask_us = atol(argv[6]) * 1000, next_turn = 0, next_beat = 0, used[CLIENTS];
  prepare();
  int outside = -1, open_fds = 1;
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(8080)};
  struct pollfd fds[CLIENTS] = {{.fd = must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"), .events = POLLIN}};
  must(bind(fds[0].fd, (void *)&at, sizeof at) | listen(fds[0].fd, CLIENTS), "listen");
  if (argc == 9) {
    at.sin_addr.s_addr = inet_addr(argv[7]), at.sin_port = htons(atoi(argv[8]));
    must(connect(outside = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), (void *)&at, sizeof at), "outside");
  }
  for (;;) {
    long now = now_us();
    if (pages > SMALL) change_page(random() % pages); // Before any file, which can take longer to come than all its memory.
    if (blocks > SMALL && now >= next_turn) change_block(random() % blocks);
    if (now >= next_turn) notice(), take_turn(rate), check_more(SMALL / 4), next_turn = now + turn_us;
    if (ask_us) ask(now, ask_us);
    if (now >= next_beat) beat(outside, argv[1]), next_beat = now + BEAT_US;
    long ready = poll(fds, open_fds, !turn_us ? -1 : ((next_turn < next_beat ? next_turn : next_beat) - now) / 1000 + 1);
    if (ready < 0) {
      expect(errno, EINTR, "the error of poll");
      interrupted++;
      continue;
    }
    for (int i = open_fds - 1; i > 0; i--) {
      if (fds[i].revents) used[i] = now;
      if (fds[i].revents ? answer(fds[i].fd) : now - used[i] < IDLE_US) continue;
      close(fds[i].fd);
      fds[i] = fds[--open_fds], used[i] = used[open_fds];
    }
    int fd = fds[0].revents && open_fds < CLIENTS ? accept(fds[0].fd, 0, 0) : -1;
    if (fd >= 0) used[open_fds] = now, fds[open_fds++] = (struct pollfd){.fd = fd, .events = POLLIN};
  }
}
