// It makes a static program's code end so near the end of a page that no jump fits behind it.
__asm__(".pushsection .fini, \"ax\"\n.p2align 12\n.fill 4080, 1, 0x90\n.popsection");
