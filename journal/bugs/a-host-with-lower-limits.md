# A restore failed on a host with lower settings

**Found by** models, by reading. An actor with more mappings, a larger pipe or a higher pid than a new node image allows could run on none of its hosts.

**Fix.** A restore first raises `vm.max_map_count`, `fs.pipe-max-size` or `kernel.pid_max` if the generation holds more, as the worker does for its table of flows.
The second binds only a worker without `CAP_SYS_RESOURCE`. The third binds only before Linux 6.14, since which each pid namespace has its own.

**Cost.** The raised setting holds for the whole host, until its reboot.

**Test.** `TestARestoreRaisesOnlyTheSettingsThatAreTooLowForIt` fails without it. It uses files in place of the settings, as the test machine is shared. So the failure itself was never shown on a real host.

**Left.** Yama's stricter modes and a kernel without IPv6 are an operator's choice, which a restore should not undo. An actor with a debugger, or with such a socket, needs a host that allows it.
`TestKnownAnActorWithAnIPv6SocketNeedsAHostWithIPv6` shows the second.
