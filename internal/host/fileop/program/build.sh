#!/bin/bash
# Compiles the program to the path given. Its last line is the hash of its sources, by which a test tells that it is up to date.
set -euo pipefail
export LC_ALL=C
out=$(realpath "$1")
cd "$(dirname "$0")"
gcc -Os -march=x86-64 -Wall -Wextra -Werror -ffreestanding -nostdlib -static -no-pie -fno-pie -fno-stack-protector -fcf-protection=none \
  -fno-asynchronous-unwind-tables -s -Wl,--build-id=none,-z,noseparate-code,-z,noexecstack,-z,norelro -o "$out" ./*.c
cat ./* | sha256sum | cut -c-64 >>"$out"
chmod 644 "$out"
