package spec

import "hash/crc32"

// Slots is how many sets of device numbers there are for actors' files. No machine can give one set to two actors.
const Slots = 2048

// Slot returns the set that the actor with an ID takes, unless it has inherited one.
func Slot(id string) int { return int(crc32.ChecksumIEEE([]byte(id)) % Slots) }
