package access

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// AnyOrigin allows the pages of every origin.
const AnyOrigin = "*"

// Origins lists the web origins whose pages may call a node. The zero value allows none.
type Origins []string

// Validate refuses an entry that no browser would send as its Origin header.
func (o Origins) Validate() error {
	for index, origin := range o {
		if origin != AnyOrigin && !isSerializedOrigin(origin) {
			return fmt.Errorf(`field allowed_origins[%d] is %q, expected "*" or an origin such as `+
				`"https://pay.example.com": in lower case, without a path, a wildcard or a default port`, index, origin)
		}
	}
	return nil
}

func isSerializedOrigin(origin string) bool {
	parsed, err := url.Parse(origin)
	if err != nil || parsed.Host == "" || strings.Contains(origin, "*") {
		return false
	}
	defaultPort, hasDefaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	if hasDefaultPort && parsed.Port() == defaultPort {
		return false
	}
	return origin == parsed.Scheme+"://"+strings.ToLower(parsed.Host)
}

// Allows reports whether a page of origin may call the node.
func (o Origins) Allows(origin string) bool {
	return slices.Contains(o, AnyOrigin) || slices.Contains(o, origin)
}
