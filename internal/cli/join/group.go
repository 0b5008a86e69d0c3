package join

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
)

const (
	// nameSuffix is how many random characters follow a group's name in those of its workers.
	nameSuffix = 10
	// maxGroupToken is the longest that a group's token may stay valid.
	maxGroupToken = 366 * 24 * time.Hour
)

// GroupToken returns the word with which any number of workers join, through the issuers on those hosts. It holds no key of the store.
func GroupToken(c *config.Cluster, group string, hosts []string, valid time.Duration) (string, error) {
	if err := pki.CheckNode(group); err != nil {
		return "", err
	}
	switch {
	case valid <= 0 || valid > maxGroupToken:
		return "", fmt.Errorf("a group's token cannot last %v: give a time of up to %v", valid, maxGroupToken)
	case len(hosts) == 0:
		return "", errors.New("a group needs an issuer: give the hosts that run 'stet issuer'")
	case pki.CheckNode(group+"-"+strings.Repeat("x", nameSuffix)) != nil:
		return "", fmt.Errorf("the name %q leaves no room for those of its workers: shorten it by up to %d characters", group, nameSuffix+1)
	}
	id, err := c.Authority().IssueUntil(pki.Group, group, time.Now().Add(valid))
	if err != nil {
		return "", err
	}
	token := config.File{Identity: string(id.PEM())}
	for _, host := range hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(host, strconv.Itoa(config.IssuerPort))
		}
		token.Issuers = append(token.Issuers, host)
	}
	return token.Token(), token.CheckIssuers()
}
