package grid

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/util/input"
)

const (
	// maxAddressCount bounds the controller addresses that a cluster ever gives out.
	maxAddressCount = 1 << 24
	// A model may skip to an address of at most skippedAddressLimit, plus skippedAddressesPerSwitch for
	// each of its switches. Replicas and gateways keep tables with an element for every address.
	skippedAddressLimit       = 100_000
	skippedAddressesPerSwitch = 4
)

// GetAddress returns the radio address of the controller of sw, from which its key
// is derived. It equals sw unless SetAddresses was called.
func (m *Model) GetAddress(sw SwitchIndex) int {
	if m.switchByAddress == nil {
		return int(sw)
	}
	return int(m.addresses[sw])
}

// FindSwitchAt returns the switch whose controller has that address, or None.
func (m *Model) FindSwitchAt(address int) SwitchIndex {
	switch {
	case address < 0 || address >= m.GetAddressCount():
		return None
	case m.switchByAddress == nil:
		return SwitchIndex(address)
	}
	return m.switchByAddress[address]
}

// GetAddressCount returns the number of addresses given out, those of removed switches included.
func (m *Model) GetAddressCount() int {
	if m.switchByAddress == nil {
		return len(m.Switches)
	}
	return len(m.switchByAddress)
}

// ListAddresses returns the address of each switch.
func (m *Model) ListAddresses() []uint32 {
	addresses := make([]uint32, len(m.Switches))
	for sw := range addresses {
		addresses[sw] = uint32(m.GetAddress(SwitchIndex(sw)))
	}
	return addresses
}

// SetAddresses gives each switch an address below addressCount. Call it before the model is shared.
func (m *Model) SetAddresses(addresses []uint32, addressCount int) error {
	if len(addresses) != len(m.Switches) || addressCount < 0 || addressCount > maxAddressCount {
		return fmt.Errorf("%d addresses below %d, expected %d addresses below at most %d", len(addresses), addressCount, len(m.Switches), maxAddressCount)
	}
	switchByAddress := slices.Repeat([]SwitchIndex{None}, addressCount)
	for sw, address := range addresses {
		if int(address) >= addressCount || switchByAddress[address] != None {
			return fmt.Errorf("switch %q has address %d, expected an unused one below %d", m.Switches[sw].ID, address, addressCount)
		}
		switchByAddress[address] = SwitchIndex(sw)
	}
	m.addresses, m.switchByAddress = addresses, switchByAddress
	return nil
}

// InheritAddresses keeps the address of each switch whose id is in previous. The
// others get addresses that were never used, and none below firstFree.
func (m *Model) InheritAddresses(previous *Model, firstFree int) error {
	if limit := max(previous.GetAddressCount(), skippedAddressLimit+skippedAddressesPerSwitch*len(m.Switches)); firstFree > limit {
		return fmt.Errorf("first_free_address is %d, expected at most %d for a network of %d switches", firstFree, limit, len(m.Switches))
	}
	addresses, addressCount := make([]uint32, len(m.Switches)), max(firstFree, previous.GetAddressCount())
	for sw := range m.Switches {
		if earlier, exists := previous.SwitchByID[m.Switches[sw].ID]; exists {
			addresses[sw] = uint32(previous.GetAddress(earlier))
		} else {
			addresses[sw] = uint32(addressCount)
			addressCount++
		}
	}
	return m.SetAddresses(addresses, addressCount)
}

// GetDigest identifies the network's content and element order, but not its
// addresses. The first call takes time proportional to the model.
func (m *Model) GetDigest() uint64 {
	m.digestOnce.Do(func() {
		hash := sha256.New()
		input.WriteJSON(hash, m.Network())
		m.digest = binary.BigEndian.Uint64(hash.Sum(nil))
	})
	return m.digest
}
