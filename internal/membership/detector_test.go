package membership

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport"
)

// These begin memberlist's messages.
const (
	pingType, aliveType, pushPullType, compoundType, encryptedType = 0, 4, 6, 7, 10
)

// A holder of a node's certificate can join, and so has the key.
func TestMalformedGossipFromAMemberStopsNoNode(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 2))
	sender, target := hosts[0], hosts[1]
	block, _ := aes.NewCipher(sender.identity.Load().packetKey())
	gcm, _ := cipher.NewGCM(block)
	encrypt := func(version byte, plain, header []byte) []byte {
		nonce := make([]byte, gcm.NonceSize())
		return gcm.Seal(append([]byte{version}, nonce...), nonce, plain, header)
	}
	stream := func(version byte, plain []byte) []byte {
		header := binary.BigEndian.AppendUint32([]byte{encryptedType}, uint32(len(encrypt(version, plain, nil))))
		return append(header, encrypt(version, plain, header)...)
	}
	overpadded := bytes.Repeat([]byte{255}, 32)
	nested := slices.Concat([]byte{0x81, 0xa1, 'x'}, bytes.Repeat([]byte{0x91}, 1<<16)) // an unknown field, of lists within lists
	for _, message := range [][]byte{
		encrypt(0, overpadded, nil), stream(0, overpadded), stream(1, nil),
		{pingType}, {compoundType, 255}, append([]byte{aliveType}, nested...), append([]byte{pushPullType}, nested...),
	} {
		sender.detector.Load().links.Send(target.store, frame.Bytes(message))
		eventually(t, "a stream", func() bool {
			c, err := sender.cfg.Endpoint.Dial(t.Context(), transport.Lane_GOSSIP_STREAM, target.store, target.addr)
			if err != nil {
				return false
			}
			defer c.Close()
			c.Write(slices.Concat(message, overpadded)) // so that none is waited on for its end
			io.Copy(io.Discard, c)
			return true
		})
	}
	allLive(hosts)
}
