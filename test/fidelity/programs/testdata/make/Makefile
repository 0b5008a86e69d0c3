objects := $(patsubst %.c,%.o,$(sort $(wildcard *.c)))
all: all.a all.so
all.a: $(objects)
	ar rcsD $@ $^
all.so: $(objects)
	cc -shared -o $@ $^
%.o: %.c
	cc -fPIC -O2 -c $<
