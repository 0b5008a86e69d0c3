// A hot witness keeps rewriting CHURN pages that do not compress, and the first eighth of them in a file too.
enum { CHURN = 16384, CHURN_PER_TURN = 256 };

static unsigned long (*churn)[WORDS];
static long churn_turn[CHURN];
static int churn_file;

static void fill_churn(unsigned long *page, long place) {
  unsigned long x = salt + place * 0x9e3779b97f4a7c15 + churn_turn[place];
  for (int i = 0; i < WORDS; i++) page[i] = x = x * 6364136223846793005 + 1442695040888963407;
}

static void write_churn(long i) {
  churn_turn[i] = turn, fill_churn(churn[i], i);
  if (i < CHURN / 8) expect(pwrite(churn_file, churn[i], PAGE, i * PAGE), PAGE, "a write");
}

static void start_churn(void) {
  churn = malloc((size_t)CHURN * PAGE), churn_file = (int)must(open("churn", O_RDWR | O_CREAT, 0600), "churn");
  for (long i = 0; i < CHURN; i++) write_churn(i);
}

static void turn_churn(void) {
  unsigned long want[WORDS], block[WORDS];
  for (long n = 0; n < CHURN_PER_TURN; n++) {
    long i = random() % CHURN;
    fill_churn(want, i);
    expect(memcmp(churn[i], want, PAGE) != 0, 0, "the damage in a page that churns");
    if (i < CHURN / 8) expect(pread(churn_file, block, PAGE, i * PAGE) != PAGE || memcmp(block, want, PAGE) != 0, 0, "the damage in a block that churns");
    write_churn(i);
  }
}
