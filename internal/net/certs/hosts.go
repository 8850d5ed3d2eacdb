package certs

import (
	"crypto/x509"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	loopback = []string{"localhost", "127.0.0.1", "::1"}
	hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)
	fileName = regexp.MustCompile(`\.(crt|key|pem)$`)
)

// ParseHost returns the name or IP address in a text, which may also have a port.
func ParseHost(text string) (string, error) {
	host := text
	if bare, port, err := net.SplitHostPort(text); err == nil {
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			host = bare
		}
	}
	if ip := net.ParseIP(strings.Trim(host, "[]")); ip != nil {
		return ip.String(), nil
	}
	if host = strings.TrimSuffix(host, "."); !hostName.MatchString(host) || fileName.MatchString(host) {
		return "", fmt.Errorf("%q is neither a host's name nor an IP address", text)
	}
	return host, nil
}

// Hosts returns those that the folder's node certificate is valid for, besides loopback.
func Hosts(dir string) (hosts []string) {
	certs, _ := readFile(certPath(dir, string(Node))).certificates() // a renewal may be the mending of that file
	if len(certs) > 0 {
		hosts = certs[0].DNSNames
		for _, ip := range certs[0].IPAddresses {
			hosts = append(hosts, ip.String())
		}
	}
	return slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(loopback, host) })
}

func addHosts(template *x509.Certificate, hosts []string) error {
	for _, text := range slices.Concat(loopback, hosts) {
		host, err := ParseHost(text)
		if err != nil {
			return err
		}
		if ip := net.ParseIP(host); ip != nil && !slices.ContainsFunc(template.IPAddresses, ip.Equal) {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if ip == nil && !slices.Contains(template.DNSNames, host) {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return nil
}
