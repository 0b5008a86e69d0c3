// Opens a database, and then checks that its connections exclude each other, and that its own copies of the numbers are unchanged.
// The test renumbers the database somewhere in the open that follows getppid.

typedef struct sqlite3 sqlite3;
enum { SQLITE_OK, SQLITE_BUSY = 5 };
int sqlite3_open(const char *, sqlite3 **), sqlite3_close(sqlite3 *), sqlite3_exec(sqlite3 *, const char *, void *, void *, char **);

static sqlite3 *connect_to(const char *path) {
	sqlite3 *db;
	CHECK(sqlite3_open(path, &db) == SQLITE_OK);
	return db;
}

int main(int argc, char **argv) {
	CHECK(argc == 3);
	const char *path = argv[1];
	struct stat on_stack;
	CHECK(stat(path, &on_stack) == 0);
	volatile unsigned long inverse = ~on_stack.st_dev, *in_heap = calloc(10, sizeof *in_heap);
	in_heap[0] = on_stack.st_dev, in_heap[1] = on_stack.st_ino, in_heap[6] = 1; // So begins SQLite's own record.

	sqlite3 *other = strcmp(argv[2], "second") == 0 ? connect_to(path) : NULL;
	for (int i = 0; i < 3 && strcmp(argv[2], "first") != 0; i++) sqlite3_close(connect_to(path));
	getppid();
	sqlite3 *db = connect_to(path);
	CHECK(sqlite3_exec(db, "begin immediate", NULL, NULL, NULL) == SQLITE_OK);
	CHECK(sqlite3_exec(connect_to(path), "begin immediate", NULL, NULL, NULL) == SQLITE_BUSY);
	CHECK(!other || sqlite3_exec(other, "begin immediate", NULL, NULL, NULL) == SQLITE_BUSY);
	CHECK(on_stack.st_dev == ~inverse && in_heap[0] == ~inverse);
}
