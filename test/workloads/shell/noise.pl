# Makes new blocks of 64 KiB, which compress as workloads.go says. With a number, it prints that many.
# Otherwise it answers the line "new" with a checksum and its block, and "sum" and a block with the checksum.
use strict;
use warnings;

$| = 1;
my $mask = ((($ENV{DENSE} ? "\xff" : "\x0f") x 34) . ("\0" x 30)) x 1024;
my $text = ((' ' x 34) . 'abcdefghijklmnopqrstuvwxyz0123') x 1024;
open my $random, '<:raw', '/dev/urandom' or die "open: $!";

sub block_of {
    read($_[0], my $block, 65536) == 65536 or die "read: $!";
    return $block;
}
sub fresh { return block_of($random) & $mask | $text }
# A sum for each page, as one for all would not show that two have changed places.
sub sum { return join(',', map { unpack '%32N*' } unpack '(a4096)*', $_[0]) . "\n" }

if (@ARGV) {
    print fresh() for 1 .. $ARGV[0];
    exit;
}
while (<STDIN>) {
    my $block = $_ eq "new\n" ? fresh() : '';
    print sum($block || block_of(\*STDIN)), $block;
}
