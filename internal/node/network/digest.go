package network

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// The library hides a table's handle, by which alone a copy that was saved and loaded differs from its original.

// askNftables returns the attributes of each answer to a question, about a table unless that is "".
func askNftables(kind netlink.HeaderType, flags netlink.HeaderFlags, table string) (answers [][]byte, _ error) {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	header, attributes := []byte{unix.NFPROTO_INET, unix.NFNETLINK_V0, 0, 0}, netlink.NewAttributeEncoder()
	if table != "" {
		attributes.String(unix.NFTA_TABLE_NAME, table) // NFTA_RULE_TABLE has the same number.
	}
	data, _ := attributes.Encode() // A name is short enough.
	messages, err := conn.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | kind, Flags: netlink.Request | flags}, Data: append(header, data...),
	})
	for _, m := range messages {
		answers = append(answers, m.Data[min(len(header), len(m.Data)):])
	}
	return answers, err
}

// rulesetVersion returns a number that changes with any table in the calling thread's namespace.
func rulesetVersion() (uint32, error) {
	answers, err := askNftables(unix.NFT_MSG_GETGEN, 0, "")
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint32(answers[0][unix.NLA_HDRLEN:]), nil
}

// A digest stands for a table with its flags and its rules. It is zero for one that is missing.
type digest [sha256.Size]byte

func digestOf(table string) (digest, error) {
	own, err := askNftables(unix.NFT_MSG_GETTABLE, 0, table)
	if errors.Is(err, unix.ENOENT) {
		return digest{}, nil
	}
	rules, errRules := askNftables(unix.NFT_MSG_GETRULE, netlink.Dump, table)
	sum := sha256.New()
	for _, part := range append(own, rules...) {
		sum.Write(part)
	}
	return digest(sum.Sum(nil)), errors.Join(err, errRules)
}
