package fieldlink

import "slices"

// ReplaceSalts sets AddressSalts, and keeps the earlier ones in ReplacedSalts.
func (k *Keyring) ReplaceSalts(salts []AddressSalt) {
	for _, earlier := range k.AddressSalts {
		if !slices.ContainsFunc(slices.Concat(salts, k.ReplacedSalts), func(salt AddressSalt) bool { return slices.Equal(salt.Salt, earlier.Salt) }) {
			k.ReplacedSalts = append(k.ReplacedSalts, earlier)
		}
	}
	k.AddressSalts = salts
}

// SealForReplacedKey returns m for the sender of data, if a key from before a restore authenticates data, and otherwise nil.
// That key identifies no switch, so its only use is to end its holder's grant.
func (k *Keyring) SealForReplacedKey(self Address, data []byte, m *Downlink) []byte {
	h, _, err := splitDatagram(data)
	if err != nil || h.to != self || h.from.IsReplica() || !k.isValid(h.from, h.generation) {
		return nil
	}
	candidates := slices.Collect(slices.Chunk(slices.Concat(k.AddressSalts, k.ReplacedSalts), 1))
	for _, salts := range append(candidates, nil) {
		endpoint := NewReplicaEndpoint(self, &Keyring{Secrets: k.Secrets, AddressSalts: salts, Pepper: k.Pepper})
		if key := endpoint.deriveLinkKey(h.from, h.generation); key.verifyTag(data) {
			return key.seal(kindPlain, self, h.from, m.Append(nil)).Data
		}
	}
	return nil
}

// SealInEachGeneration returns m under each valid key of a controller, which obeys only the newest that it holds.
func (e *ReplicaEndpoint) SealInEachGeneration(to Address, m *Downlink) (datagrams []Datagram) {
	for _, generation := range e.keys.ListGenerations() {
		if e.keys.isValid(to, generation) {
			key := e.deriveLinkKey(to, generation)
			datagrams = append(datagrams, key.seal(kindPlain, e.self, to, m.Append(nil)))
		}
	}
	return datagrams
}
