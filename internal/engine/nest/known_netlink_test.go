//go:build known

package nest_test

import "testing"

func TestKnownASignalFailsANetlinkSocket(t *testing.T) {
	newActor(t).Start("python3", "-c", `import signal, socket
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(100000): socket.socket(socket.AF_NETLINK, socket.SOCK_RAW).close()
signal.setitimer(signal.ITIMER_REAL, 0)`).Succeed()
}
