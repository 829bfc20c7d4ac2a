package host

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/fieldlink"
)

// Identity is one controller: the index of its switch in the network file, and its key.
type Identity struct {
	Switch int
	Key    fieldlink.ControllerKey
}

// FormatKeyFile returns a key file: for each controller, a line with its switch index and key.
func FormatKeyFile(identities []Identity) ([]byte, error) {
	var content []byte
	for _, identity := range identities {
		key, err := identity.Key.MarshalText()
		if err != nil {
			return nil, err
		}
		content = fmt.Appendf(content, "%d %s\n", identity.Switch, key)
	}
	return content, nil
}

// LoadKeyFile reads a key file. Blank lines and comments from `#` on are ignored.
func LoadKeyFile(path string) ([]Identity, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var identities []Identity
	var problems []error
	listed := map[int]bool{}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		identity, err := parseIdentity(fields)
		if err == nil && listed[identity.Switch] {
			err = fmt.Errorf("switch index %d is already listed", identity.Switch)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s:%d: %w", path, index+1, err))
			continue
		}
		listed[identity.Switch], identities = true, append(identities, identity)
	}
	if len(identities)+len(problems) == 0 {
		return nil, fmt.Errorf("%s lists no controller", path)
	}
	return identities, errors.Join(problems...)
}

func parseIdentity(fields []string) (identity Identity, err error) {
	if len(fields) != 2 {
		return identity, fmt.Errorf("line has %d fields, expected a switch index and a key", len(fields))
	}
	index, err := strconv.ParseUint(fields[0], 10, 30)
	if err != nil {
		return identity, fmt.Errorf("switch index is %.12q, expected an integer from 0", fields[0])
	}
	identity.Switch = int(index)
	return identity, identity.Key.UnmarshalText([]byte(fields[1]))
}
