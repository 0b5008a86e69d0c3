// A thread that a cut finds inside a restartable sequence aborts it, and stays registered.
#include <sys/rseq.h>

static atomic_int begun, stop;
static atomic_long aborts;

static void *spin(void *arg) {
	struct rseq *area = (void *)((char *)__builtin_thread_pointer() + __rseq_offset);
	CHECK(__rseq_size > 0);
	for (; !stop; aborts++) {
		begun = 1;
		// The kernel clears rseq_cs when it interrupts the thread elsewhere, so inside the loop it is never 0.
		int escaped = 0;
		__asm__ volatile(".pushsection .data; .balign 32; 9: .long 0, 0; .quad 1f, 2f - 1f, 3f; .popsection\n"
			"lea 9b(%%rip), %%rax; mov %%rax, %[cs]\n"
			"1: cmpq $0, %[cs]; jne 1b\n"
			"2: movl $1, %[escaped]; jmp 3f\n"
			".long %c[signature]\n3:"
			: [cs] "+m"(area->rseq_cs), [escaped] "+m"(escaped) : [signature] "i"(RSEQ_SIG) : "rax", "cc");
		CHECK(!escaped);
	}
	return 0;
}

int main(void) {
	pthread_t t;
	pthread_create(&t, 0, spin, 0);
	while (!begun) usleep(1000);
	for (int i = 0; i < 6; i++) {
		usleep(2000);
		i % 3 == 2 ? checkpoint() : cut();
	}
	stop = 1;
	cut(); // Only a registered thread leaves its loop.
	pthread_join(t, 0);
	CHECK(aborts > 0);
}
