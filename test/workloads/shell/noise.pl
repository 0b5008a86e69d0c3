# Prints so many lines of 64 KiB that compress as workloads.go says.
use strict;
use warnings;

my $kinds = $ENV{DENSE} ? 224 : 16;
for (1 .. $ARGV[0]) {
    print pack('C*', map { 32 + rand $kinds } 1 .. 34), 'abcdefghijklmnopqrstuvwxyz0123' for 1 .. 1024;
    print "\n";
}
