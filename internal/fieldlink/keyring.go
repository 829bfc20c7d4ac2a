package fieldlink

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// SecretBytes is the length of a master secret that Validate requires.
const SecretBytes = 32

// Keyring holds the master secrets from which replicas derive every field key.
// It is never given to a controller. Its JSON form is its file format. Do not
// modify a Keyring that an endpoint uses: modify a Clone and call SetKeys.
type Keyring struct {
	// Secrets maps each accepted generation, from 1, to its master secret.
	Secrets map[uint32][]byte `json:"secrets"`
	// RevokedThrough maps a controller to its highest revoked generation.
	RevokedThrough map[Address]uint32 `json:"revoked_through,omitempty"`
	// AddressSalts is in ascending order. The last that covers a controller's address goes into all of its keys.
	AddressSalts []AddressSalt `json:"address_salts,omitempty"`
	// ReplacedSalts are those that a restore has removed from AddressSalts.
	ReplacedSalts []AddressSalt `json:"replaced_salts,omitempty"`
	// Pepper, unless it is empty, goes into every key. It is stored apart, so the JSON form alone then yields no key.
	Pepper []byte `json:"-"`
}

// AddressSalt gives new keys to the controller addresses from FirstAddress on. After a restore, those
// that were free in the backup may belong to controllers that the restored cluster knows nothing of.
type AddressSalt struct {
	FirstAddress uint32 `json:"first_address"`
	Salt         []byte `json:"salt"`
}

// NewKeyring returns a keyring whose generation 1 is secret.
func NewKeyring(secret []byte) *Keyring {
	return &Keyring{Secrets: map[uint32][]byte{1: slices.Clone(secret)}}
}

// Validate checks a keyring that was read from a file.
func (k *Keyring) Validate() error {
	if len(k.Secrets) == 0 {
		return errors.New("keyring has no secret")
	}
	for _, generation := range k.ListGenerations() {
		if size := len(k.Secrets[generation]); generation == 0 || size < SecretBytes {
			return fmt.Errorf("keyring generation %d has a %d-byte secret; expected a generation from 1 and at least %d bytes", generation, size, SecretBytes)
		}
	}
	return nil
}

// ListGenerations returns the accepted generations in ascending order.
func (k *Keyring) ListGenerations() []uint32 { return slices.Sorted(maps.Keys(k.Secrets)) }

// AddGeneration starts a rotation and returns the new generation. Older
// generations stay valid until RetireGeneration.
func (k *Keyring) AddGeneration(secret []byte) uint32 {
	generation := slices.Max(k.ListGenerations()) + 1
	k.Secrets[generation] = slices.Clone(secret)
	return generation
}

// RetireGeneration ends a rotation. The newest generation cannot be retired.
func (k *Keyring) RetireGeneration(generation uint32) error {
	generations := k.ListGenerations()
	if !slices.Contains(generations[:len(generations)-1], generation) {
		return fmt.Errorf("cannot retire generation %d: the keyring holds %v and must keep the newest", generation, generations)
	}
	delete(k.Secrets, generation)
	return nil
}

// RevokeController invalidates every key issued to the controller so far. Its
// replacement needs a key of a generation that is added afterwards.
func (k *Keyring) RevokeController(controller Address) {
	if k.RevokedThrough == nil {
		k.RevokedThrough = map[Address]uint32{}
	}
	k.RevokedThrough[controller] = slices.Max(k.ListGenerations())
}

// ControllerKey returns all that a controller is provisioned with: its own key
// in each generation that is valid for it. It is empty for a revoked controller.
func (k *Keyring) ControllerKey(controller Address) ControllerKey {
	var key ControllerKey
	for _, generation := range k.ListGenerations() {
		if k.isValid(controller, generation) {
			key = append(key, GenerationKey{generation, k.deriveControllerSecret(controller, generation)})
		}
	}
	return key
}

func (k *Keyring) isValid(controller Address, generation uint32) bool {
	return k.Secrets[generation] != nil && generation > k.RevokedThrough[controller]
}

// IsRevoked reports that the controller's key of that generation has been revoked or retired. Generation 0 is unknown, and is not.
func (k *Keyring) IsRevoked(controller Address, generation uint32) bool {
	return generation != 0 && !k.isValid(controller, generation) && generation <= slices.Max(k.ListGenerations())
}

// findOldestGeneration returns the oldest generation valid for both controllers, or 0.
func (k *Keyring) findOldestGeneration(a, b Address) uint32 {
	var oldest uint32
	for generation := range k.Secrets {
		if k.isValid(a, generation) && k.isValid(b, generation) && (oldest == 0 || generation < oldest) {
			oldest = generation
		}
	}
	return oldest
}

func (k *Keyring) deriveControllerSecret(controller Address, generation uint32) [sha256.Size]byte {
	return deriveKey(k.getSaltedSecret(controller, generation), "controller", uint32(controller), 0)
}

// getSaltedSecret returns the secret from which the keys of controller derive.
func (k *Keyring) getSaltedSecret(controller Address, generation uint32) []byte {
	secret := k.Secrets[generation]
	if len(k.Pepper) > 0 {
		peppered := deriveKey(k.Pepper, "pepper "+string(secret), 0, 0)
		secret = peppered[:]
	}
	for _, salt := range slices.Backward(k.AddressSalts) {
		if uint32(controller.Index()) >= salt.FirstAddress {
			salted := deriveKey(secret, "salt "+string(salt.Salt), 0, 0)
			return salted[:]
		}
	}
	return secret
}

// deriveKey is HMAC-SHA256 used as a pseudorandom function, as in HKDF-Expand.
func deriveKey(secret []byte, label string, a, b uint32) [sha256.Size]byte {
	info := append(append(make([]byte, 0, sha256.BlockSize), "fenmark-field/1 "...), label...)
	key := newHMACKey(secret)
	return key.computeSum(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(info, a), b))
}

// GenerationKey is one controller's secret in one generation.
type GenerationKey struct {
	Generation uint32
	Secret     [sha256.Size]byte
}

// ControllerKey is one controller's secrets, in ascending order of generation.
// The controller seals with the last, and takes a replica's message under any other only as a poll.
type ControllerKey []GenerationKey

// MarshalText returns comma-separated GENERATION:HEX pairs.
func (k ControllerKey) MarshalText() ([]byte, error) {
	parts := make([]string, len(k))
	for i, key := range k {
		parts[i] = strconv.FormatUint(uint64(key.Generation), 10) + ":" + hex.EncodeToString(key.Secret[:])
	}
	return []byte(strings.Join(parts, ",")), nil
}

// UnmarshalText parses the output of MarshalText. Surrounding white space is ignored.
func (k *ControllerKey) UnmarshalText(text []byte) error {
	var parsed ControllerKey
	for i, part := range strings.Split(string(text), ",") {
		number, digits, _ := strings.Cut(strings.TrimSpace(part), ":")
		generation, numberErr := strconv.ParseUint(number, 10, 31)
		secret, secretErr := hex.DecodeString(digits)
		if numberErr != nil || secretErr != nil || generation == 0 || len(secret) != sha256.Size {
			return fmt.Errorf("controller key %d is invalid: expected a generation from 1, a colon and 64 hexadecimal digits", i)
		}
		if i > 0 && uint32(generation) <= parsed[i-1].Generation {
			return fmt.Errorf("controller key %d has generation %d: expected ascending generations", i, generation)
		}
		parsed = append(parsed, GenerationKey{uint32(generation), [sha256.Size]byte(secret)})
	}
	*k = parsed
	return nil
}
