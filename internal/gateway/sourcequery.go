package gateway

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
)

// A gateway cannot tell which of several sources is a controller's own, but a replica can.
// So it copies the datagram of a contending source into a query:
// sourceQueryPrefix, the length of a token as one byte, the token, and the datagram.
// If that is authentic, the replica returns the query without the datagram. The token is a tag, the controller's
// address and the source. Only replicas see tokens, and only this process can make one, so no other host can answer.

const (
	sourceQueryPrefix = "\x00\x03"
	tokenTagBytes     = 8
	tokenAddressBytes = 4
)

// SplitSourceQuery returns the answer that confirms a query's source, and the datagram that must be authentic.
func SplitSourceQuery(data []byte) (answer, datagram []byte, isQuery bool) {
	rest, isQuery := bytes.CutPrefix(data, []byte(sourceQueryPrefix))
	if !isQuery || len(rest) == 0 || len(rest) <= int(rest[0]) {
		return nil, data, false
	}
	answerBytes := len(sourceQueryPrefix) + 1 + int(rest[0])
	return data[:answerBytes], data[answerBytes:], true
}

// tokenKey is random for each run of a gateway.
type tokenKey [sha256.Size]byte

func (k *tokenKey) computeTag(claim []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(claim)
	return mac.Sum(nil)[:tokenTagBytes]
}

func (k *tokenKey) buildQuery(controller fieldlink.Address, source netip.AddrPort, datagram []byte) []byte {
	claim, _ := source.AppendBinary(binary.BigEndian.AppendUint32(nil, uint32(controller))) // It cannot fail.
	return slices.Concat([]byte(sourceQueryPrefix), []byte{byte(tokenTagBytes + len(claim))}, k.computeTag(claim),
		claim, datagram)
}

// parseAnswer takes a result of SplitSourceQuery.
func (k *tokenKey) parseAnswer(answer []byte) (controller fieldlink.Address, source netip.AddrPort, isValid bool) {
	token := answer[len(sourceQueryPrefix)+1:]
	if len(token) < tokenTagBytes+tokenAddressBytes ||
		!hmac.Equal(token[:tokenTagBytes], k.computeTag(token[tokenTagBytes:])) {
		return 0, source, false
	}
	claim := token[tokenTagBytes:]
	err := source.UnmarshalBinary(claim[tokenAddressBytes:])
	return fieldlink.Address(binary.BigEndian.Uint32(claim)), source, err == nil
}
