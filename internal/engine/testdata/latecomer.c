// Asks for the size of a pipe, its descriptor 9, again and again. While another holds that pipe's lock, it cannot be stopped.
int main(void) {
	int ends[2];
	CHECK(pipe(ends) == 0 && dup2(ends[1], 9) == 9);
	for (dprintf(1, "running\n");; usleep(1000)) CHECK(fcntl(9, F_GETPIPE_SZ) > 0);
}
