# Prints the path of each HTTP request, and replies with the next line of input.
use strict;
use warnings;
use IO::Select;
use IO::Socket::INET;

$| = 1;
$SIG{PIPE} = 'IGNORE';
my $listener = IO::Socket::INET->new(LocalAddr => '127.0.0.1:8080', Listen => 64) or die "listen: $!";
my $open = IO::Select->new($listener);
while (1) {
    for my $ready ($open->can_read) {
        if ($ready == $listener) {
            $open->add($listener->accept // next);
            next;
        }
        $open->remove($ready);
        my $request = '';
        sysread($ready, $request, 4096);
        if ($request =~ m{^GET (\S+)}) {
            print "$1\n";
            print {$ready} "HTTP/1.0 200 OK\r\n\r\n", scalar <STDIN>;
        }
        close $ready;
    }
}
