// A hot witness keeps rewriting pages that do not compress, and the first eighth of them in a file too.
// A bursty one has as many as BURSTY says, and does so in bursts of up to LONGEST_BURST_US, with rests of as much between them.
enum { CHURN = 16384, CHURN_PER_TURN = 256, LONGEST_BURST_US = 16000000 };

static unsigned long (*churn)[WORDS];
static long churn_pages, churn_turn[CHURN];
static int churn_file;

static void fill_churn(unsigned long *page, long place) {
  unsigned long x = salt + place * 0x9e3779b97f4a7c15 + churn_turn[place];
  for (int i = 0; i < WORDS; i++) page[i] = x = x * 6364136223846793005 + 1442695040888963407;
}

static void write_churn(long i) {
  churn_turn[i] = turn, fill_churn(churn[i], i);
  if (i < churn_pages / 8) expect(pwrite(churn_file, churn[i], PAGE, i * PAGE), PAGE, "a write");
}

static void start_churn(long count) {
  churn_pages = count, churn = malloc((size_t)count * PAGE), churn_file = (int)must(open("churn", O_RDWR | O_CREAT, 0600), "churn");
  srandom(salt);
  for (long i = 0; i < count; i++) write_churn(i);
}

static void check_churn(long i) {
  unsigned long want[WORDS], block[WORDS];
  fill_churn(want, i);
  expect(memcmp(churn[i], want, PAGE) != 0, 0, "the damage in a page that churns");
  if (i < churn_pages / 8) expect(pread(churn_file, block, PAGE, i * PAGE) != PAGE || memcmp(block, want, PAGE) != 0, 0, "the damage in a block that churns");
}

static int bursts(long now) {
  static long until, bursting;
  if (now >= until) bursting = !bursting, until = now + random() % LONGEST_BURST_US;
  return bursting;
}

static void turn_churn(long now) {
  if (churn_pages < CHURN && !bursts(now)) return;
  for (long n = 0; n < CHURN_PER_TURN * churn_pages / CHURN; n++) {
    long i = random() % churn_pages;
    check_churn(i), write_churn(i);
  }
}
