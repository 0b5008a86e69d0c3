// Threads that each start the next and exit are all caught, and none is lost or doubled.
enum { RELAYS = 16 };
static atomic_int stop, home;
static atomic_long legs[RELAYS];
static pthread_attr_t detached;

static void *leg(void *arg) {
	long relay = (long)arg % RELAYS;
	CHECK(legs[relay]++ == (long)arg / RELAYS);
	if (stop) home++;
	else CHECK(pthread_create(&(pthread_t){0}, &detached, leg, (char *)arg + RELAYS) == 0);
	return 0;
}

int main(void) {
	pthread_attr_init(&detached);
	pthread_attr_setdetachstate(&detached, PTHREAD_CREATE_DETACHED);
	pthread_attr_setstacksize(&detached, 65536);
	for (long i = 0; i < RELAYS; i++) leg((void *)i);
	for (int i = 0; i < 3; i++) checkpoint();
	stop = 1;
	while (home < RELAYS) usleep(1000);
}
