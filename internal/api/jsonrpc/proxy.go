package jsonrpc

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/valyala/fasthttp"
)

// maxForwardedHopCount bounds the trusted proxies in front of each other.
const maxForwardedHopCount = 8

// TrustedProxies lists the networks of the proxies that append their client's address to X-Forwarded-For.
type TrustedProxies []netip.Prefix

// ParseTrustedProxies parses IP addresses and networks in CIDR notation.
func ParseTrustedProxies(texts []string) (TrustedProxies, error) {
	var proxies TrustedProxies
	for index, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, addressError := netip.ParseAddr(text); addressError == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		switch {
		case err != nil || network.Addr().Is4In6():
			return nil, fmt.Errorf("field trusted_proxies[%d] is %q, expected an IP address or a network such as 10.0.0.0/24", index, text)
		case network.Bits() == 0:
			return nil, fmt.Errorf("field trusted_proxies[%d] is %q, which would let every client choose its address", index, text)
		case network != network.Masked():
			return nil, fmt.Errorf("field trusted_proxies[%d] is %q, expected the address %s or the network %s", index, text, network.Addr(), network.Masked())
		}
		proxies = append(proxies, network)
	}
	return proxies, nil
}

func (p TrustedProxies) contains(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(address) })
}

// findClient returns the address that the request's rates count against. It reads X-Forwarded-For from the right for
// as long as a trusted proxy wrote the entry, because the client wrote everything further left.
func (p TrustedProxies) findClient(request *fasthttp.RequestCtx) netip.Addr {
	client, _ := netip.AddrFromSlice(request.RemoteIP())
	client = client.Unmap()
	if isFromLightGateway(request.Conn()) {
		named, _ := parseForwardedAddress(string(request.Request.Header.Peek(fasthttp.HeaderXForwardedFor)))
		return cmp.Or(named, client)
	}
	if !p.contains(client) {
		return client
	}
	entries := bytes.Join(request.Request.Header.PeekAll(fasthttp.HeaderXForwardedFor), []byte(","))
	for hopCount := 0; hopCount < maxForwardedHopCount && p.contains(client); hopCount++ {
		comma := bytes.LastIndexByte(entries, ',')
		previous, isValid := parseForwardedAddress(string(bytes.TrimSpace(entries[comma+1:])))
		if !isValid {
			break
		}
		client, entries = previous, entries[:max(comma, 0)]
	}
	return client
}

// parseForwardedAddress accepts a port too, which some load balancers add.
func parseForwardedAddress(text string) (_ netip.Addr, isValid bool) {
	address, err := netip.ParseAddr(text)
	if err != nil {
		endpoint, _ := netip.ParseAddrPort(text)
		address = endpoint.Addr()
	}
	return address.Unmap().WithZone(""), address.IsValid()
}
