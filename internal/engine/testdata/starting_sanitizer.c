// A restore maps nothing where ThreadSanitizer, if it has yet to start, would find it and end the process.
int main(void) {
	while (clock() < 200000) {}
	checkpoint();
	CHECK(clock() >= 200000);
	FILE *maps = fopen("/proc/self/maps", "r");
	for (unsigned long start; fscanf(maps, "%lx%*[^\n]", &start) == 1;) CHECK(start < 0x008000000000 || start >= 0x550000000000);
}
