// It takes the place of a static program's times, and begins with instructions that are shorter than any jump.
__asm__(".globl times\n.type times, @function\ntimes: push %rbx; mov $100, %eax; syscall; pop %rbx; nop; nop; nop; ret\n.size times, . - times");
