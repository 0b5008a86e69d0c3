// It makes a C program look like a Go program that has been linked with the C library.
__attribute__((section(".gopclntab"), used)) static const char table[] = "Go";
