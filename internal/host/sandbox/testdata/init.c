// An init for tests. It runs /app/script into /app/output, and then waits for ever.
// With an argument it tries calls that the filter must decide, and prints each result.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fscrypt.h>
#include <linux/netlink.h>
#include <netinet/in.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void report(const char *name, long result) {
	printf("%s %s\n", name, result < 0 ? strerrorname_np(errno) : "ok");
}

static long getpid32(void) {
	int result = 20;
	__asm__ volatile("int $0x80" : "+a"(result) : : "r8", "r9", "r10", "r11");
	errno = -result;
	return result;
}

static void try_calls(void) {
	report("io_uring", syscall(SYS_io_uring_setup, 1, NULL));
	report("aio", syscall(SYS_io_setup, 1, NULL));
	report("userfaultfd", syscall(SYS_userfaultfd, 1));
	report("keyctl", syscall(SYS_keyctl, 0, 0, 0));
	report("clone3", syscall(SYS_clone3, NULL, 0));
	report("i386", getpid32());
	report("x32", syscall(0x40000000 | SYS_getpid));
	report("unshare-user", unshare(CLONE_NEWUSER));
	report("clone-user", syscall(SYS_clone, CLONE_NEWUSER | SIGCHLD, 0, 0, 0, 0));
	report("unshare-files", unshare(CLONE_FILES));
	report("umount", syscall(SYS_umount2, "/.stet", 0));
	report("dnotify", fcntl(0, F_NOTIFY, 0));
	report("fcntl", fcntl(0, F_GETFL));
	report("fscrypt", ioctl(0, FS_IOC_ADD_ENCRYPTION_KEY, NULL));
	report("ioctl", ioctl(0, FIOCLEX));
	report("mptcp", socket(AF_INET, SOCK_STREAM, 262));
	report("packet", socket(AF_PACKET, SOCK_RAW, 0));
	report("uevent", socket(AF_NETLINK, SOCK_RAW, NETLINK_KOBJECT_UEVENT));
	report("route", socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
	report("tcp", socket(AF_INET, SOCK_STREAM, IPPROTO_TCP));
	report("udp", socket(AF_INET, SOCK_DGRAM, 0));
	report("unix", socket(AF_UNIX, SOCK_SEQPACKET, 0));
}

int main(int argc, char **argv) {
	if (argc > 1) {
		try_calls();
		return 0;
	}
	if (access("/app/script", F_OK) == 0) {
		system("cd /app; export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin; sh script >output 2>&1");
		rename("/app/script", "/app/done");
	}
	for (;;) pause();
}
